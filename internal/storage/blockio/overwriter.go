package blockio

import "github.com/cockroachdb/pebble/v2/vfs"

// Overwriter writes blocks directly, at any position of one file. The zero value is ready.
type Overwriter struct{ buffer []byte }

// WriteAt takes an offset and a length that are multiples of BlockBytes. From the first call on, so
// must those of all other reads and writes of file be.
func (w *Overwriter) WriteAt(file vfs.File, data []byte, offset int64) error {
	if w.buffer == nil {
		enableDirectIO(file.Fd())
	}
	if len(data) > len(w.buffer) {
		w.buffer = allocateAligned(len(data))
	}
	_, err := file.WriteAt(w.buffer[:copy(w.buffer, data)], offset)
	return err
}
