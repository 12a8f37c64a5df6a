package transport

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// decodeStream feeds stream to a decoder in chunks, through a buffer that it overwrites.
func decodeStream(stream []byte, chunkBytes int) (messages []*wire.Message, err error) {
	var decoder frameDecoder
	for chunk := range slices.Chunk(stream, chunkBytes) {
		buffer := slices.Clone(chunk)
		for data := buffer; len(data) > 0; {
			var message *wire.Message
			if message, data, err = decoder.decode(data, &bufferPool{}, &rpc.Decoder{}); err != nil {
				return messages, err
			} else if message != nil {
				messages = append(messages, message)
			}
		}
		clear(buffer)
	}
	return messages, nil
}

func TestFramesSurviveAnyChunking(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		expected := []*wire.Message{{}} // Its frame has no payload.
		for index, size := range rapid.SliceOf(rapid.IntRange(0, 300)).Draw(r, "sizes") {
			expected = append(expected, newMessage(uint64(index), size), &wire.Message{})
		}
		var stream []byte
		for _, message := range expected {
			stream = append(stream, encodeFrame(t, message)...)
		}
		actual, err := decodeStream(stream, rapid.IntRange(1, 1000).Draw(r, "chunkBytes"))
		require.NoError(r, err)
		require.True(r, slices.EqualFunc(expected, actual, (*wire.Message).EqualVT))
	})
}

func TestDecoderDoesNotAllocateAheadOfInput(t *testing.T) {
	var decoder frameDecoder
	message, _, err := decoder.decode(append(binary.BigEndian.AppendUint32(nil, MaxMessageBytes), make([]byte, 100)...), &bufferPool{}, &rpc.Decoder{})
	require.NoError(t, err)
	require.Nil(t, message)
	require.LessOrEqual(t, cap(decoder.payload), 100*growthFactor)
}

// FuzzFrameDecoder checks that no input panics, and that the result does not depend on chunking.
func FuzzFrameDecoder(f *testing.F) {
	f.Add(slices.Concat(encodeFrame(f, newMessage(1, 20)), encodeFrame(f, &wire.Message{})), uint8(3))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff}, uint8(0))
	f.Add([]byte{0, 0, 0, 2, 0x22, 0x7f}, uint8(1))
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint8) {
		expected, expectedError := decodeStream(stream, len(stream)+1)
		actual, actualError := decodeStream(stream, int(chunkBytes)+1)
		require.Equal(t, expectedError, actualError)
		require.Len(t, actual, len(expected))
		for index, message := range actual {
			require.Equal(t, expected[index].SizeVT(), message.SizeVT())
			require.Equal(t, expected[index].CallId, message.CallId)
		}
	})
}

func TestSplitFrameReusesRecycledBuffer(t *testing.T) {
	request := &wire.CheckRequest{KeyHashes: make([]uint64, minPooledBytes/4)}
	frame := encodeFrame(t, &wire.Message{Body: &wire.Message_CheckRequest{CheckRequest: request}})
	decoder, pool, messages := &frameDecoder{}, &bufferPool{}, &rpc.Decoder{}
	require.Zero(t, testing.AllocsPerRun(3, func() {
		_, _, _ = decoder.decode(frame[:100], pool, messages)
		message, _, _ := decoder.decode(frame[100:], pool, messages)
		if !message.GetCheckRequest().EqualVT(request) {
			t.Errorf("decoded %d key hashes; expected %d", len(message.GetCheckRequest().GetKeyHashes()), len(request.KeyHashes))
		}
		messages.Recycle(message)
	}))
}
