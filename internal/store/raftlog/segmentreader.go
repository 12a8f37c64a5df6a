package raftlog

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// readWindowBytes is how much of a segment is in memory at once, unless a frame is larger. A
// recycled file keeps its size, which may exceed the memory of the store that opens it.
const readWindowBytes = 1 << 20

// segmentReader reads the frames of a segment in order.
type segmentReader struct {
	id        segmentID
	file      io.ReaderAt
	fileBytes int64
	// offset is that of the next frame.
	offset int64
	// lastFrame is a copy of the frame before offset, as it was verified.
	lastFrame []byte
	// window holds the file from windowOffset on.
	window       []byte
	windowOffset int64
}

// readBytes returns count bytes from offset, or fewer at the end of the file. They are valid until
// the next call.
func (r *segmentReader) readBytes(offset, count int64) ([]byte, error) {
	count = min(count, r.fileBytes-offset)
	if offset < r.windowOffset || offset+count > r.windowOffset+int64(len(r.window)) {
		windowBytes := min(max(count, readWindowBytes), r.fileBytes-offset)
		if windowBytes > int64(cap(r.window)) {
			r.window = make([]byte, windowBytes)
		}
		r.window, r.windowOffset = r.window[:windowBytes], offset
		if readBytes, err := r.file.ReadAt(r.window, offset); readBytes < len(r.window) {
			r.window = nil
			return nil, err
		}
	}
	return r.window[offset-r.windowOffset:][:count], nil
}

// readFrameAt returns the frame at offset, if there is a valid one. It is valid until the next read.
func (r *segmentReader) readFrameAt(offset int64) (_ frame, isValid bool, err error) {
	data, err := r.readBytes(offset, frameHeaderBytes)
	size := getFrameBytes(data, r.id)
	if err != nil || size == 0 || size > r.fileBytes-offset {
		return frame{}, false, err
	}
	if data, err = r.readBytes(offset, size); err != nil {
		return frame{}, false, err
	}
	result, isValid := decodeFrame(data, r.id)
	return result, isValid, nil
}

// readNextFrame advances offset past the frame, if it is valid.
func (r *segmentReader) readNextFrame() (next frame, isValid bool, err error) {
	if next, isValid, err = r.readFrameAt(r.offset); isValid {
		r.lastFrame = append(r.lastFrame[:0], r.window[r.offset-r.windowOffset:][:frameHeaderBytes+len(next.payload)]...)
		r.offset += int64(len(r.lastFrame))
	}
	return next, isValid, err
}

// containsLaterFrame reports whether a valid frame starts anywhere after offset.
func (r *segmentReader) containsLaterFrame() (bool, error) {
	defer func(offset int64) { r.offset = offset }(r.offset)
	return r.seekLaterFrame()
}

// seekLaterFrame advances offset to the next valid frame, if there is one.
func (r *segmentReader) seekLaterFrame() (bool, error) {
	salt := binary.LittleEndian.AppendUint64(nil, r.id.salt)
	for offset := r.offset; offset+frameHeaderBytes <= r.fileBytes; offset++ {
		data, err := r.readBytes(offset, readWindowBytes)
		if err != nil {
			return false, err
		}
		index := bytes.Index(data, salt)
		if index < 0 {
			offset += int64(len(data) - len(salt)) // The end of data may be the start of the salt.
			continue
		}
		offset += int64(index)
		if _, isValid, err := r.readFrameAt(offset); isValid || err != nil {
			r.offset = offset
			return isValid, err
		}
	}
	return false, nil
}

// readTail returns a copy of the bytes before offset, from the block in which the last frame starts.
func (r *segmentReader) readTail() ([]byte, error) {
	frameOffset := r.offset - int64(len(r.lastFrame))
	earlierFrames, err := r.readBytes(frameOffset/blockBytes*blockBytes, frameOffset%blockBytes)
	return slices.Concat(earlierFrames, r.lastFrame), err
}
