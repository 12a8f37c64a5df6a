// Package page encodes a few sorted records in a form that is searched without decompression.
//
// A Builder writes a page and a Reader reads it. Keys and values are arbitrary bytes and come back
// exactly. The package adds neither padding nor a checksum, and a Reader ignores bytes after the end
// of a page. FORMAT.md describes the encoding.
//
// The central idea is the template: literals, which a page stores once, alternating with columns,
// which hold what differs between rows. A Reader only expands templates and knows nothing of
// protobuf. The Builder finds them. It splits values into protobuf fields (shape.go) and keys into
// a head and a tail (keys.go), and gives each piece to the encoder of a column (*column.go).
//
// Every encoder has the same three steps. update folds the rows added since its last call into its
// statistics. measure computes the encoded size from the statistics alone, so a page fills up
// without trial encodings. write runs once per page. The statistics depend only on the rows, not on
// how the rows were divided among the calls of update.
package page

import "errors"

// ErrCorrupt reports bytes that no Builder writes.
var ErrCorrupt = errors.New("page: invalid encoding")

// MaxRecords is the most records that a page holds.
const MaxRecords = 1 << 12
