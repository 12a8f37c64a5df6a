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
	return w.takeChunk()
}

// takeChunk returns the finished pages as a chunk, and starts the next one.
func (w *chunkWriter) takeChunk() (chunk []byte) {
	chunk, w.chunk = binary.BigEndian.AppendUint64(w.chunk, xxh3.Hash(w.chunk)), nil
	return chunk
}

// ChunkEncoder encodes ascending records for storage.Ingestion.AddChunk, without an engine. Its
// chunks end at page boundaries, so only the last page of the last chunk has unused space.
type ChunkEncoder struct{ writer *chunkWriter }

// NewChunkEncoder returns an encoder whose chunks exceed targetBytes by at most a page.
func NewChunkEncoder(targetBytes int) ChunkEncoder { return ChunkEncoder{newChunkWriter(targetBytes)} }

// Add copies a record. If the earlier records fill a chunk, it returns that.
func (e ChunkEncoder) Add(key, value []byte) (chunk []byte) {
	if _ = e.writer.addRecord(key, value); e.writer.isFull() { // A chunkWriter cannot fail.
		return e.writer.takeChunk()
	}
	return nil
}

// Finish returns the last chunk.
func (e ChunkEncoder) Finish() []byte { return e.writer.finish() }

// trimChecksum returns data without the checksum at its end, and whether that matches.
func trimChecksum(data []byte) (content []byte, isValid bool) {
	end := len(data) - chunkChecksumBytes
	if end < 0 || xxh3.Hash(data[:end]) != binary.BigEndian.Uint64(data[end:]) {
		return nil, false
	}
	return data[:end], true
}

// visitPages calls visit for each page of chunk, until that fails.
func visitPages(chunk []byte, visit func(encoded []byte) error) error {
	if len(chunk) == 0 {
		return nil
	}
	pages, isValid := trimChecksum(chunk)
	if !isValid {
		return errMalformedChunk
	}
	for len(pages) > 0 {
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
