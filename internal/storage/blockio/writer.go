package blockio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Writer writes a new file sequentially. Its writes are direct, so they leave no dirty pages that an
// fsync of another file would wait for. After an error, only Close may follow.
type Writer struct {
	handle        vfs.File
	buffer        *Buffer
	bufferedBytes int
}

// CreateFile creates or replaces the file at path.
func CreateFile(fs vfs.FS, path string) (*Writer, error) {
	handle, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	enableDirectIO(handle.Fd())
	return &Writer{handle: handle, buffer: AcquireBuffer(BufferBytes / BlockBytes)}, nil
}

// WriteBlocks appends data, whose length is a multiple of BlockBytes.
func (w *Writer) WriteBlocks(data []byte) error {
	for len(data) > 0 {
		count := copy(w.buffer.Bytes[w.bufferedBytes:], data)
		data, w.bufferedBytes = data[count:], w.bufferedBytes+count
		if w.bufferedBytes == BufferBytes {
			if err := w.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) flushBuffer() error {
	_, err := w.handle.Write(w.buffer.Bytes[:w.bufferedBytes])
	w.bufferedBytes = 0
	return err
}

// Finish makes the content of the file durable, but not its name, and closes it.
func (w *Writer) Finish() error {
	err := w.flushBuffer()
	if err == nil {
		err = w.handle.SyncData()
	}
	return errors.Join(err, w.Close())
}

// Close discards the buffered blocks. It is idempotent.
func (w *Writer) Close() error {
	if w.buffer == nil {
		return nil
	}
	w.buffer.Release()
	w.buffer = nil
	return w.handle.Close()
}
