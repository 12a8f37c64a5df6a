package state

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestFlushesShareOneBufferUnlessAReaderPinsIt(t *testing.T) {
	s := newStore(t)
	require.NoError(t, s.Flush())
	flushPinned := func() (buffer *byte, reader *Reader) {
		s.writeSequence(100, false)
		reader, err := s.NewReader()
		require.NoError(t, err)
		require.NoError(t, s.Flush())
		return unsafe.SliceData(reader.pinned[0].flushBuffer), reader
	}
	firstBuffer, reader := flushPinned()
	reader.Close()
	secondBuffer, reader := flushPinned()
	defer reader.Close()
	require.Same(t, firstBuffer, secondBuffer)
	thirdBuffer, otherReader := flushPinned()
	defer otherReader.Close()
	require.NotSame(t, secondBuffer, thirdBuffer)
}
