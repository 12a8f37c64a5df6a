package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

const pageBytes = 4 << 10

var (
	errTruncated     = errors.New("a field is truncated")
	errMalformedPage = errors.New("a page is malformed")
)

// pageWriter appends ascending records to content as pages, each after its length.
type pageWriter struct {
	content    []byte
	builder    page.Builder
	pageBuffer []byte
}

func newPageWriter(buffer []byte) *pageWriter {
	w := &pageWriter{content: buffer[:0]}
	w.builder.Reset(pageBytes)
	return w
}

// addRecord takes a nil value for a deletion.
func (w *pageWriter) addRecord(key, value []byte) {
	if !w.builder.Add(key, value, value == nil) {
		w.finishPage()
		w.builder.Add(key, value, value == nil)
	}
}

func (w *pageWriter) addPage(encoded []byte) {
	w.finishPage()
	w.content = protowire.AppendBytes(w.content, encoded)
}

func (w *pageWriter) finishPage() {
	if w.builder.Len() > 0 {
		w.pageBuffer = w.builder.Finish(w.pageBuffer[:0])
		w.builder.Reset(pageBytes)
		w.content = protowire.AppendBytes(w.content, w.pageBuffer)
	}
}

// pageCursor reads the output of a pageWriter.
type pageCursor struct {
	remaining []byte
	reader    page.Reader
	// key is nil before the first record and after the last, and value is nil for a deletion. Both are valid until advance.
	key, value  []byte
	valueBuffer []byte
	// removedIndexes has the ascending indexes of the remaining records that the cursor skips.
	removedIndexes []uint64
	nextIndex      uint64
	err            error
}

func (c *pageCursor) advance() {
	for c.readRecord(); c.key != nil && len(c.removedIndexes) > 0 && c.removedIndexes[0] == c.nextIndex-1; c.readRecord() {
		c.removedIndexes = c.removedIndexes[1:]
	}
}

func (c *pageCursor) readRecord() {
	hasRecord := c.key != nil && c.reader.Next()
	for !hasRecord {
		if c.key, c.err = nil, c.reader.Err(); c.err != nil || len(c.remaining) == 0 {
			return
		}
		encoded, length := protowire.ConsumeBytes(c.remaining)
		if length < 0 {
			c.err = errTruncated
			return
		}
		if c.remaining, c.err = c.remaining[length:], c.reader.Reset(encoded); c.err != nil {
			return
		}
		hasRecord = c.reader.Next()
	}
	c.nextIndex++
	if c.key, c.value = c.reader.Key(), nil; !c.reader.IsDelete() {
		c.valueBuffer = c.reader.AppendValue(slices.Grow(c.valueBuffer[:0], 1)) // An empty value must not be nil.
		c.value = c.valueBuffer
	}
}

// mergeRecords calls visit for each key of cursors, which are oldest first, with its newest value, until visit fails.
func mergeRecords(cursors []*pageCursor, visit func(key, value []byte) error) error {
	for _, c := range cursors {
		c.advance()
	}
	for {
		var next *pageCursor
		for _, c := range slices.Backward(cursors) {
			if next != nil && bytes.Equal(c.key, next.key) {
				c.advance()
			}
			if c.err != nil {
				return fmt.Errorf("%w: %w", errMalformedPage, c.err)
			}
			if c.key != nil && (next == nil || bytes.Compare(c.key, next.key) < 0) {
				next = c
			}
		}
		if next == nil {
			return nil
		}
		if err := visit(next.key, next.value); err != nil {
			return err
		}
		next.advance()
	}
}
