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

	"github.com/zephyrline/zephyr/internal/base/keys"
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

// The first maxPlainBytes of a page's other objects are not put in a page either. Encoding an object costs three times
// as much as sending the bytes that it saves, and more in a short batch. A PageCache encodes those that it sends repeatedly.
const maxPlainBytes = 32 << 10

// Writer encodes items. Call Reset before each use. A Writer keeps its buffers, so reuse it.
type Writer struct {
	items []byte
	// plainBytes is the size of the objects in items that count against maxPlainBytes.
	plainBytes int
	// records has the objects that follow those in items, as keys and values after their lengths.
	records     []byte
	recordCount int
	builder     page.Builder
	encodedPage []byte
	// unchangedEnd and cachedItems are scratch memory of a PageCache.
	unchangedEnd, cachedItems []byte
}

// Reset starts an empty list of items, which overwrites buffer if it fits.
func (w *Writer) Reset(buffer []byte) {
	w.items, w.plainBytes, w.records, w.recordCount = buffer[:0], 0, w.records[:0], 0
}

// AddObject adds a stored record, whose key is above those of all earlier objects.
func (w *Writer) AddObject(storageKey, value []byte) {
	key := storageKey[bytes.IndexByte(storageKey, 0)+1:]
	switch {
	case len(value) >= minPlainValueBytes:
		w.Flush()
		w.items = appendObjectField(w.items, key, value)
	case w.plainBytes < maxPlainBytes:
		start := len(w.items)
		w.items = appendObjectField(w.items, key, value)
		w.plainBytes += len(w.items) - start
	default:
		w.addRecord(key, value)
	}
}

// addRecord adds an object to the next page. Its storage key there has an empty bucket, which no reader needs.
func (w *Writer) addRecord(key, value []byte) {
	w.records = append(append(protowire.AppendVarint(w.records, uint64(1+len(key))), 0), key...)
	w.records = protowire.AppendBytes(w.records, value)
	if w.recordCount++; len(w.records) >= targetPageBytes || w.recordCount == page.MaxRecords {
		w.Flush()
	}
}

// addCompacted adds items, which a Writer has produced, with their small objects in pages.
func (w *Writer) addCompacted(items []byte) {
	for reader := (keys.FieldReader{Rest: items}); reader.ReadNext(); {
		if object := (keys.FieldReader{Rest: reader.Data}); reader.Number == objectsField && object.ReadNext() && len(object.Rest) < minPlainValueBytes {
			w.addRecord(object.Data, object.Rest)
		} else {
			w.Flush()
			w.items = appendBytesField(w.items, reader.Number, reader.Data)
		}
	}
	w.Flush()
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
