package raftlog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestReader(id segmentID, content []byte) *segmentReader {
	return &segmentReader{id: id, file: bytes.NewReader(content), fileBytes: int64(len(content))}
}

func TestReaderKeepsOneWindowOfALargeFile(t *testing.T) {
	id := segmentID{number: 1, salt: 0x0102030405060708}
	var content []byte
	for sequence := range uint64(50) {
		content = appendFrame(content, id, sequence, bytes.Repeat([]byte{byte(sequence)}, 100_000))
	}
	reader := newTestReader(id, append(content, make([]byte, 8*readWindowBytes)...))
	for sequence := range uint64(51) {
		next, isValid, err := reader.readNextFrame()
		require.NoError(t, err)
		if require.Equal(t, sequence < 50, isValid); isValid {
			require.Equal(t, frame{sequence, bytes.Repeat([]byte{byte(sequence)}, 100_000)}, next)
		}
	}
	hasLaterFrame, err := reader.containsLaterFrame()
	require.NoError(t, err)
	require.False(t, hasLaterFrame)
	tail, err := reader.readTail()
	require.NoError(t, err)
	require.Equal(t, content[len(content)/50*49/blockBytes*blockBytes:], tail)
	require.Equal(t, readWindowBytes, cap(reader.window))
}

func TestLaterFrameIsFoundAcrossWindows(t *testing.T) {
	id := segmentID{number: 1, salt: 0x0102030405060708}
	for offset := readWindowBytes - 2*frameHeaderBytes; offset < readWindowBytes+frameHeaderBytes; offset++ {
		hasLaterFrame, err := newTestReader(id, appendFrame(make([]byte, offset), id, 1)).containsLaterFrame()
		require.NoError(t, err)
		require.True(t, hasLaterFrame, "offset %d", offset)
	}
}
