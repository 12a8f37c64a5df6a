package lsm

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage/page"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// A chunk is a sequence of pages, each after its length, and then a checksum.
const chunkChecksumBytes = 8

var errMalformedChunk = errors.New("the chunk of an export is truncated or altered")

// chunkWriter is the recordSink of an export.
type chunkWriter struct {
	targetBytes int
	chunk       []byte
	builder     page.Builder
	pageBuffer  []byte
}

func newChunkWriter(targetBytes int) *chunkWriter {
	w := &chunkWriter{targetBytes: max(targetBytes, 1)}
	w.builder.Reset(table.MaxPageBytes)
	return w
}

func (w *chunkWriter) isFull() bool { return len(w.chunk) >= w.targetBytes }

func (w *chunkWriter) addRecord(key, value []byte) error {
	if !w.builder.Add(key, value, false) {
		w.finishPage()
		w.builder.Add(key, value, false)
	}
	return nil
}

func (w *chunkWriter) addPage(_, encoded []byte) error {
	w.finishPage()
	w.appendPage(encoded)
	return nil
}

func (w *chunkWriter) finishPage() {
	if w.builder.Len() > 0 {
		w.pageBuffer = w.builder.Finish(w.pageBuffer[:0])
		w.builder.Reset(table.MaxPageBytes)
		w.appendPage(w.pageBuffer)
	}
}

// appendPage allocates the whole chunk only once there is a second page, because many spans are small.
func (w *chunkWriter) appendPage(encoded []byte) {
	if len(w.chunk) > 0 && cap(w.chunk) < w.targetBytes {
		w.chunk = append(make([]byte, 0, w.targetBytes+3*pageBytes), w.chunk...)
	}
	w.chunk = protowire.AppendBytes(w.chunk, encoded)
}

func (w *chunkWriter) finish() []byte {
	if w.finishPage(); len(w.chunk) == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(w.chunk, xxh3.Hash(w.chunk))
}

// visitPages calls visit for each page of chunk, until that fails.
func visitPages(chunk []byte, visit func(encoded []byte) error) error {
	if len(chunk) == 0 {
		return nil
	}
	end := len(chunk) - chunkChecksumBytes
	if end < 0 || xxh3.Hash(chunk[:end]) != binary.BigEndian.Uint64(chunk[end:]) {
		return errMalformedChunk
	}
	for pages := chunk[:end]; len(pages) > 0; {
		encoded, length := protowire.ConsumeBytes(pages)
		if length < 0 {
			return errMalformedChunk
		}
		if err := visit(encoded); err != nil {
			return err
		}
		pages = pages[length:]
	}
	return nil
}
