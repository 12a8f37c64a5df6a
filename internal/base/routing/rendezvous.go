package routing

import (
	"math"

	"github.com/zeebo/xxh3"
)

// PickCache returns the index in addresses of the cache with the given rank for keyHash, by
// rendezvous hashing. Rank 0 is the key's preferred cache, and ranks wrap around. The result does
// not depend on the order of addresses, which must be distinct and not empty.
func PickCache(keyHash uint64, addresses []string, rank int) int {
	best, ceiling := 0, uint64(math.MaxUint64)
	for range rank%len(addresses) + 1 {
		var bestScore uint64
		for index, address := range addresses {
			if score := mixBits(keyHash ^ xxh3.HashString(address)); score <= ceiling && score >= bestScore {
				best, bestScore = index, score
			}
		}
		ceiling = bestScore - 1
	}
	return best
}

// mixBits is the finalizer of SplitMix64, a bijection in which each input bit affects all others.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
