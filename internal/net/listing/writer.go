// Package listing encodes the items of a LIST on their way from a store to a client.
//
// Items are a zephyr.v1.ListResponse without a token, with one more repeated field: a page of
// objects in the storage engine's encoding, with storage keys. So a store can copy a page from its
// files, and a cache can concatenate the items of several ranges without decoding them.
package listing

import (
	"bytes"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

// PagesField is the number of the field with a page. zephyr.v1.ListResponse reserves it.
const PagesField = 15

// Field numbers of zephyr.v1.ListResponse and of zephyr.v1.Object.
const (
	objectsField        = 1
	commonPrefixesField = 2

	keyField          = 1
	locationField     = 5
	userMetadataField = 7
)

// A page ends at targetPageBytes before encoding. That spreads its header over many objects, and keeps
// its builder in the CPU's cache. With a limit on the encoded size, the builder would measure after each object.
const targetPageBytes = 32 << 10

// A value of minPlainValueBytes is not put in a page. Few such values share one, so it saves little,
// and encoding them costs more CPU than sending them. journal/http-interfaces.md has the measurements.
const minPlainValueBytes = 2 << 10

// Writer encodes items. Call Reset before each use. A Writer keeps its buffers, so reuse it.
type Writer struct {
	items []byte
	// records has the objects that follow those in items, as keys and values after their lengths.
	records     []byte
	recordCount int
	builder     page.Builder
	encodedPage []byte
	// unchangedEnd is scratch memory of a PageCache.
	unchangedEnd []byte
}

// Reset starts an empty list of items, which overwrites buffer if it fits.
func (w *Writer) Reset(buffer []byte) {
	w.items, w.records, w.recordCount = buffer[:0], w.records[:0], 0
}

// AddObject adds a stored record, whose key is above those of all earlier objects.
func (w *Writer) AddObject(storageKey, value []byte) {
	if len(value) >= minPlainValueBytes {
		w.Flush()
		_, key, _ := bytes.Cut(storageKey, []byte{0})
		w.items = appendObjectField(w.items, key, value)
		return
	}
	w.records = protowire.AppendBytes(protowire.AppendBytes(w.records, storageKey), value)
	if w.recordCount++; len(w.records) >= targetPageBytes || w.recordCount == page.MaxRecords {
		w.Flush()
	}
}

// AddPage is like AddObject for each record of encodedPage, which has no deletion.
func (w *Writer) AddPage(encodedPage []byte) {
	w.Flush()
	w.items = appendBytesField(w.items, PagesField, encodedPage)
}

// AddCommonPrefix adds a common prefix, which has no bucket.
func (w *Writer) AddCommonPrefix(prefix []byte) {
	w.items = appendBytesField(w.items, commonPrefixesField, prefix)
}

// Finish returns the items, to which the writer keeps no reference.
func (w *Writer) Finish() []byte {
	w.Flush()
	items := w.items
	w.items = nil
	return items
}

// Flush encodes the objects that have been added.
func (w *Writer) Flush() {
	if w.recordCount > 0 {
		w.items = appendBytesField(w.items, PagesField, w.encodeRecords())
		w.records, w.recordCount = w.records[:0], 0
	}
}

func (w *Writer) encodeRecords() []byte {
	w.builder.Reset(math.MaxInt)
	for rest := w.records; len(rest) > 0; {
		key, keyBytes := protowire.ConsumeBytes(rest)
		value, valueBytes := protowire.ConsumeBytes(rest[keyBytes:])
		w.builder.Add(key, value, false)
		rest = rest[keyBytes+valueBytes:]
	}
	w.encodedPage = w.builder.Finish(w.encodedPage[:0])
	return w.encodedPage
}

func appendObjectField(buffer, key, value []byte) []byte {
	buffer = protowire.AppendTag(buffer, objectsField, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(protowire.SizeTag(keyField)+protowire.SizeBytes(len(key))+len(value)))
	return append(appendBytesField(buffer, keyField, key), value...)
}

func appendBytesField(buffer []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), data)
}

// AppendSummary appends a stored value to buffer, without its location and user metadata.
func AppendSummary(buffer, value []byte) []byte {
	for len(value) > 0 {
		number, _, length := protowire.ConsumeField(value)
		if length < 0 {
			return append(buffer, value...) // The client reports the malformed value, as it does for a Get.
		}
		if number != locationField && number != userMetadataField {
			buffer = append(buffer, value[:length]...)
		}
		value = value[length:]
	}
	return buffer
}
