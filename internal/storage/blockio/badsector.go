package blockio

import (
	"errors"

	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

// badSectorRoundCount makes it unlikely that a device which fails at random passes for a bad sector.
const badSectorRoundCount = 3

// ErrBadSector means that the device works, but cannot read some of the requested blocks.
var ErrBadSector = errors.New("the block has a persistent input/output error, and other blocks of its file have none")

// hasBadSector reports whether failed keeps ending in a medium error, between successful reads of the same file. A single one
// says nothing about the data, because a device that is detached for a moment returns it too.
func hasBadSector(failed *Read) bool {
	return isFailureLocal(func() error { return readSynchronously(failed) }, func() bool { return canReadFirstOrLastBlock(failed.File) })
}

// isFailureLocal reports whether repeatRead keeps ending in a medium error, between successful uses of the same device.
func isFailureLocal(repeatRead func() error, canReadDevice func() bool) bool {
	for range badSectorRoundCount {
		if !canReadDevice() || !diskerror.IsMediumError(repeatRead()) {
			return false
		}
	}
	return canReadDevice()
}

func canReadFirstOrLastBlock(file *File) bool {
	info, err := file.handle.Stat()
	if err != nil || info.Size() < BlockBytes {
		return false
	}
	buffer := AcquireBuffer(1)
	defer buffer.Release()
	return readSynchronously(&Read{File: file, Data: buffer.Bytes}) == nil ||
		readSynchronously(&Read{File: file, Offset: (info.Size()/BlockBytes - 1) * BlockBytes, Data: buffer.Bytes}) == nil
}
