package cache

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/collision"
)

func TestKeysWithOneXXH3AreDifferentRequests(t *testing.T) {
	first, second := &wire.Write{Key: collision.BuildInput(1)}, &wire.Write{Key: collision.BuildInput(2)}
	require.Equal(t, xxh3.Hash128(first.Key), xxh3.Hash128(second.Key))
	for _, write := range []*wire.Write{first, second} {
		keyStart := 1 + int(write.Key[0]) // The input starts with the length of the request ID.
		requestID := string(write.Key[1:keyStart])
		write.Key = write.Key[keyStart:]
		hashRequest(write, requestID)
	}
	require.NotEqual(t, first.RequestHashLow, second.RequestHashLow)
}

func TestBodiesWithOneXXH3AreDifferentPayloads(t *testing.T) {
	// This word makes XXH3 multiply the next one by 0.
	word := binary.LittleEndian.AppendUint64(nil, 0xbe4ba423396cfeb8+xxh3.Hash(make([]byte, 11)))
	first := &wire.Write{Body: []byte(string(word) + "volume-10123456789abcdef")}
	second := &wire.Write{Body: []byte(string(word) + "volume-20123456789abcdef")}
	hashPayload(first)
	hashPayload(second)
	seed := xxh3.Hash(make([]byte, 11))
	require.Equal(t, xxh3.HashSeed(first.Body, seed), xxh3.HashSeed(second.Body, seed))
	require.NotEqual(t, first.PayloadHash, second.PayloadHash)
	require.NotEqual(t, first.PayloadHashHigh, second.PayloadHashHigh)
}
