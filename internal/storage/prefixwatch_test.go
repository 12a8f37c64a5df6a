package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindSeparatorReturnsTheFirstSlashOrZero(t *testing.T) {
	const symbols = "/\x00\x01\x01..00\x80\x80\xaf\xaf\xff\xffaa"
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		key := make([]byte, random.IntN(40))
		for index := range key {
			key[index] = symbols[random.IntN(len(symbols))]
		}
		offset := random.IntN(len(key) + 1)
		expected := offset + slices.IndexFunc(append(slices.Clone(key[offset:]), 0), func(symbol byte) bool { return symbol == '/' || symbol == 0 })
		require.Equal(t, expected, findSeparator(key, offset), "key %q from %d", key, offset)
	}
}
