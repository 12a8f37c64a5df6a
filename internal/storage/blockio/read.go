package blockio

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// Read is a request to fill Data from Offset of File. The offset, and the address and length of
// Data, are multiples of BlockBytes.
type Read struct {
	File   *File
	Offset int64
	Data   []byte
	// Err is the result. It is io.ErrUnexpectedEOF if the file ends too early.
	Err error

	isComplete bool
}

// ReadBatch performs reads, and overlaps them if their files have descriptors.
func (d *Disk) ReadBatch(reads []Read) {
	for batch := range slices.Chunk(reads, queueDepth) {
		var memory [queueDepth]*Read
		started, byteCount, hasDescriptors := memory[:0], 0, true
		for index := range batch {
			read := &batch[index]
			if read.Err, read.isComplete = d.acquireFile(read.File), false; read.Err == nil {
				started, byteCount = append(started, read), byteCount+len(read.Data)
				hasDescriptors = hasDescriptors && read.File.descriptor != vfs.InvalidFd
			}
		}
		if hasDescriptors && len(started) > 1 {
			readAsynchronously(started)
		}
		// This also repeats each asynchronous read that has failed, so all errors have one source.
		for _, read := range started {
			if !read.isComplete {
				read.Err = readSynchronously(read)
			}
			if diskerror.IsMediumError(read.Err) && hasBadSector(read) {
				read.Err = ErrBadSector
			}
		}
		d.releaseFiles(started)
		d.readCount.Add(int64(len(started)))
		d.readBytes.Add(int64(byteCount))
	}
}

func readSynchronously(read *Read) error {
	count, err := read.File.handle.ReadAt(read.Data, read.Offset)
	switch {
	case count == len(read.Data):
		return nil
	// After a partial block, ReadAt continues at an offset that direct I/O may refuse.
	case errors.Is(err, io.EOF), count%BlockBytes != 0:
		return io.ErrUnexpectedEOF
	}
	return err
}
