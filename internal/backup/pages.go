package backup

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

const pageBytes = 4 << 10

var errTruncated = errors.New("a field is truncated")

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

func (w *pageWriter) addRecord(key, value []byte) {
	if !w.builder.Add(key, value, false) {
		w.finishPage()
		w.builder.Add(key, value, false)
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
	// key is nil before the first record and after the last. Both fields are valid until advance.
	key, value []byte
	err        error
}

func (c *pageCursor) advance() {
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
	c.key, c.value = c.reader.Key(), c.reader.AppendValue(c.value[:0])
}
