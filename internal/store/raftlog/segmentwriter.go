package raftlog

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/storage/blockio"
)

const (
	blockBytes = blockio.BlockBytes
	// maxPreallocationBytes bounds the zeros that one write adds to the end of a file.
	maxPreallocationBytes = 512 << 10
)

// segmentWriter appends frames to a segment.
//
// It writes whole blocks directly, because only a boot reads them, and the kernel's cache costs CPU.
// It extends the file with zeros ahead of the frames, so that most calls of fdatasync
// overwrite allocated blocks and need no file system journal commit.
type segmentWriter struct {
	id        segmentID
	file      vfs.File
	output    blockio.Overwriter
	fileBytes int64
	// buffer holds the written part of the last block, which starts at bufferOffset.
	buffer       []byte
	bufferOffset int64
}

// segmentEnd is where the valid frames of a segment end.
type segmentEnd struct {
	offset int64
	// tail has the bytes before offset, from the block in which the last frame starts.
	tail []byte
}

// newSegmentWriter continues the segment at end. It takes ownership of file and of end.tail.
func newSegmentWriter(id segmentID, file vfs.File, end segmentEnd) (*segmentWriter, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segmentWriter{
		id: id, file: file, fileBytes: info.Size(), buffer: end.tail, bufferOffset: end.offset - int64(len(end.tail)),
	}, nil
}

// rewriteTail makes the disk agree with what recovery has read from the page cache.
//
// Only the last frame can be missing from the disk, because each is synced before the next is
// written. A sync alone would not do: after a failed one, Linux keeps the pages and marks them clean.
//
// It also zeroes the header of a torn frame after the valid ones. Otherwise a torn write of the next
// frame could supply its missing blocks, and revive a batch that recovery dropped.
func (w *segmentWriter) rewriteTail() error {
	blocks := make([]byte, min(roundUpToBlock(int64(len(w.buffer)+frameHeaderBytes)), w.fileBytes-w.bufferOffset))
	copy(blocks, w.buffer)
	if _, err := w.file.WriteAt(blocks, w.bufferOffset); err != nil {
		return err
	}
	w.retainLastBlock(w.buffer)
	return w.file.SyncData()
}

// writeFrame appends one frame, without syncing it. After an error the next frame has the same offset.
func (w *segmentWriter) writeFrame(sequence uint64, parts ...[]byte) error {
	retainedBytes, maxAddedBytes := len(w.buffer), frameHeaderBytes+blockBytes+maxPreallocationBytes
	for _, part := range parts {
		maxAddedBytes += len(part)
	}
	w.buffer = appendFrame(slices.Grow(w.buffer, maxAddedBytes), w.id, sequence, parts...)
	frameBytes := len(w.buffer)
	end := roundUpToBlock(w.bufferOffset + int64(frameBytes))
	if end > w.fileBytes {
		end += min(roundUpToBlock(w.fileBytes/4), maxPreallocationBytes)
	}
	w.buffer = append(w.buffer, make([]byte, int(end-w.bufferOffset)-frameBytes)...)
	if err := w.output.WriteAt(w.file, w.buffer, w.bufferOffset); err != nil {
		w.buffer = w.buffer[:retainedBytes]
		return err
	}
	w.fileBytes = max(w.fileBytes, end)
	w.retainLastBlock(w.buffer[:frameBytes])
	return nil
}

var paddingRecord = [blockBytes]byte{byte(recordPadding)}

// getPadding returns the record that makes the next frame end a block, if its other records have payloadBytes. It may be empty.
func (w *segmentWriter) getPadding(payloadBytes int) []byte {
	end := int64(len(w.buffer) + frameHeaderBytes + payloadBytes)
	return paddingRecord[:roundUpToBlock(end)-end]
}

// retainLastBlock advances past the whole blocks of frames, which start at bufferOffset.
func (w *segmentWriter) retainLastBlock(frames []byte) {
	wholeBlockBytes := len(frames) / blockBytes * blockBytes
	w.buffer = append(resetBuffer(w.buffer), frames[wholeBlockBytes:]...)
	w.bufferOffset += int64(wholeBlockBytes)
}

func roundUpToBlock(size int64) int64 { return (size + blockBytes - 1) / blockBytes * blockBytes }
