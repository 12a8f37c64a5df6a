package page_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/internal/storage/page"
)

const sparseFieldBytes = 40

// clearLongFields returns message with zeros as the content of each field of more than sparseFieldBytes.
func clearLongFields(t *testing.T, message []byte) []byte {
	message = bytes.Clone(message)
	for rest := message; len(rest) > 0; {
		_, wireType, tagBytes := protowire.ConsumeTag(rest)
		_, _, length := protowire.ConsumeField(rest)
		require.Positive(t, length)
		if content, _ := protowire.ConsumeBytes(rest[tagBytes:]); wireType == protowire.BytesType && len(content) > sparseFieldBytes {
			clear(content)
		}
		rest = rest[length:]
	}
	return message
}

// drawSparseMessage returns a message whose tags and lengths depend only on layout.
func drawSparseMessage(random *rand.Rand, layoutSeed uint64) (message []byte) {
	layout := rand.New(rand.NewPCG(layoutSeed, 0))
	for range 1 + layout.IntN(5) {
		number := protowire.Number(1 + layout.IntN(17)) // A tag of two bytes makes the value opaque.
		if layout.IntN(3) == 0 {
			message = protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), random.Uint64()>>random.IntN(64))
			continue
		}
		text := make([]byte, layout.IntN(200)+random.IntN(1+50*layout.IntN(2)))
		for index := range text {
			text[index] = "0123456789abcdef"[random.IntN(16)]
		}
		message = protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), text)
	}
	return message
}

func TestSparseValueDiffersOnlyInLongFields(t *testing.T) {
	random, omittedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		firstLayout, layoutCount := random.Uint64(), 1+random.Uint64N(12)
		var records []record
		for index := range 1 + random.IntN(30) {
			records = append(records, record{key: []byte{byte(index)}, value: drawSparseMessage(random, firstLayout+random.Uint64N(layoutCount))})
		}
		encodePages(new(page.Builder), records, 8<<10, func(encoded []byte, records []record) {
			var reader page.Reader
			require.NoError(t, reader.Reset(encoded))
			for _, expected := range records {
				require.True(t, reader.Next())
				actual := reader.AppendSparseValue([]byte("prefix"), sparseFieldBytes)[len("prefix"):]
				require.Equal(t, clearLongFields(t, expected.value), clearLongFields(t, actual))
				require.Equal(t, expected.value, reader.AppendValue(nil))
				if !bytes.Equal(expected.value, actual) {
					omittedCount++
				}
			}
		})
	}
	require.Greater(t, omittedCount, 1000)
}
