package writeop

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/reflect/protoreflect"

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
		HashRequest(write, requestID)
	}
	require.NotEqual(t, first.RequestHashLow, second.RequestHashLow)
}

func TestBodiesWithOneXXH3AreDifferentPayloads(t *testing.T) {
	// This word makes XXH3 multiply the next one by 0.
	word := binary.LittleEndian.AppendUint64(nil, 0xbe4ba423396cfeb8+xxh3.Hash(make([]byte, 11)))
	first := &wire.Write{Body: []byte(string(word) + "volume-10123456789abcdef")}
	second := &wire.Write{Body: []byte(string(word) + "volume-20123456789abcdef")}
	HashPayload(first)
	HashPayload(second)
	seed := xxh3.Hash(make([]byte, 11))
	require.Equal(t, xxh3.HashSeed(first.Body, seed), xxh3.HashSeed(second.Body, seed))
	require.NotEqual(t, first.PayloadHash, second.PayloadHash)
	require.NotEqual(t, first.PayloadHashHigh, second.PayloadHashHigh)
}

// The expected values are those of version 4. A retry must match its record across an upgrade and a rollback.
func TestHashesAreThoseOfVersion4(t *testing.T) {
	for write, expected := range map[*wire.Write][2]uint64{
		{}: {0x71b6c1d53832f789, 0xa7f2435a7c629245},
		{Body: []byte("body"), IfAbsent: true, EnqueuePrevious: true}: {0x81a13dcb883ab70d, 0xd14e78f654b372f7},
		{IsDelete: true, IfVersion: 1<<40 + 7, ReturnPrevious: true}:  {0xb634efcc2311aedd, 0x6cc5951ff01c2bf6},
	} {
		write.Key = []byte("b\x00k")
		HashRequest(write, "id")
		HashPayload(write)
		require.Equal(t, expected, [2]uint64{write.PayloadHashHigh, write.PayloadHash})
		require.Equal(t, [2]uint64{0xb76d5468e0868da4, 0x5fb089ee5df28db}, [2]uint64{write.RequestHashHigh, write.RequestHashLow})
	}
}

func TestPayloadHashSeparatesArgumentsFromTheBody(t *testing.T) {
	newArguments := func(encoded string) *wire.WriteArguments {
		arguments := &wire.WriteArguments{}
		arguments.ProtoReflect().SetUnknown([]byte(encoded))
		return arguments
	}
	variants := []*wire.Write{
		{}, {Body: []byte{0}}, {Arguments: newArguments("")}, {Arguments: newArguments("\x08\x01")},
		{Arguments: newArguments(""), Body: []byte("\x08\x01")}, {Body: []byte("\x02\x08\x01")},
	}
	hashes := map[uint64]bool{}
	for _, write := range variants {
		HashPayload(write)
		hashes[write.PayloadHash] = true
	}
	require.Len(t, hashes, len(variants))
}

// The generated encoder writes a map in random order.
func TestArgumentsHaveNoMap(t *testing.T) {
	for pending := []protoreflect.MessageDescriptor{(&wire.WriteArguments{}).ProtoReflect().Descriptor()}; len(pending) > 0; pending = pending[1:] {
		for index := range pending[0].Fields().Len() {
			field := pending[0].Fields().Get(index)
			require.False(t, field.IsMap(), field.FullName())
			if field.Message() != nil {
				pending = append(pending, field.Message())
			}
		}
	}
}
