package raftlog

import (
	"encoding/binary"
	"hash/crc32"
)

// A frame holds one batch:
//
//	salt(8) checksum(4) payload length(4) sequence(8) payload
//
// The salt and the checksum tie the frame to its segment, so that the former content of a
// recycled file is never valid. The salt is random, so that no client can construct a frame
// inside an entry.
const (
	checksumOffset   = 8
	lengthOffset     = 12
	sequenceOffset   = 16
	frameHeaderBytes = 24
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type frame struct {
	sequence uint64
	payload  []byte
}

// appendFrame appends a frame whose payload is the concatenation of parts.
func appendFrame(buffer []byte, id segmentID, sequence uint64, parts ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderBytes)...)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	encoded := buffer[start:]
	binary.LittleEndian.PutUint64(encoded, id.salt)
	binary.LittleEndian.PutUint32(encoded[lengthOffset:], uint32(len(encoded)-frameHeaderBytes))
	binary.LittleEndian.PutUint64(encoded[sequenceOffset:], sequence)
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], computeChecksum(id, encoded))
	return buffer
}

func computeChecksum(id segmentID, encodedFrame []byte) uint32 {
	return crc32.Update(uint32(id.number), castagnoliTable, encodedFrame[lengthOffset:])
}

// getFrameBytes returns the size that header announces, or 0 if it is no header of the segment.
func getFrameBytes(header []byte, id segmentID) int64 {
	if len(header) < frameHeaderBytes || binary.LittleEndian.Uint64(header) != id.salt {
		return 0
	}
	return frameHeaderBytes + int64(binary.LittleEndian.Uint32(header[lengthOffset:]))
}

// decodeFrame reports whether data, whose size is from getFrameBytes, is a valid frame.
func decodeFrame(data []byte, id segmentID) (frame, bool) {
	if binary.LittleEndian.Uint32(data[checksumOffset:]) != computeChecksum(id, data) {
		return frame{}, false
	}
	return frame{sequence: binary.LittleEndian.Uint64(data[sequenceOffset:]), payload: data[frameHeaderBytes:]}, true
}
