package blockio

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOverwriteBytes bounds one system call, and so the aligned copy that an Overwriter keeps.
const maxOverwriteBytes = 2 << 20

// Overwriter writes blocks directly, at any position of one file. The zero value is ready.
type Overwriter struct{ buffer []byte }

// WriteAt takes an offset and a length that are multiples of BlockBytes. From the first call on, so
// must those of all other reads and writes of file be.
func (w *Overwriter) WriteAt(file vfs.File, data []byte, offset int64) error {
	if w.buffer == nil {
		enableDirectIO(file.Fd())
	}
	for part := range slices.Chunk(data, maxOverwriteBytes) {
		if len(part) > len(w.buffer) {
			w.buffer = allocateAligned(len(part))
		}
		if _, err := file.WriteAt(w.buffer[:copy(w.buffer, part)], offset); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}
