// Package page encodes a few sorted records in a form that is searched without decompression.
//
// A Builder writes a page and a Reader reads it. Keys and values are arbitrary bytes and come back
// exactly. The package adds neither padding nor a checksum, and a Reader ignores bytes after the end
// of a page. docs/formats.md describes the encoding.
package page

import "errors"

// ErrCorrupt reports bytes that no Builder writes.
var ErrCorrupt = errors.New("page: invalid encoding")

// MaxRecords is the most records that a page holds.
const MaxRecords = 1 << 12
