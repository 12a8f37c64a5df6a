package lsm

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
)

// keyPrefix is the first 16 bytes of a key, padded with zeros. Stored beside the pointer to a bound, it
// decides most comparisons of a binary search without another miss of the CPU's caches.
type keyPrefix struct{ high, low uint64 }

func getKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

func (p keyPrefix) isBelow(other keyPrefix) bool {
	_, borrow := bits.Sub64(p.low, other.low, 0)
	_, borrow = bits.Sub64(p.high, other.high, borrow)
	return borrow != 0
}

// findEqualPrefixes returns the indexes [first, last) of target in sorted.
func findEqualPrefixes(sorted []keyPrefix, target keyPrefix) (first, last int) {
	first = sort.Search(len(sorted), func(index int) bool { return !sorted[index].isBelow(target) })
	if first == len(sorted) || sorted[first] != target {
		return first, first
	}
	return first, sort.Search(len(sorted), func(index int) bool { return target.isBelow(sorted[index]) })
}

// searchKey is a key that is compared with many bounds.
type searchKey struct {
	key    []byte
	prefix keyPrefix
}

func newSearchKey(key []byte) searchKey { return searchKey{key, getKeyPrefix(key)} }

func (k *searchKey) isBelow(bound []byte, boundPrefix keyPrefix) bool {
	if k.prefix == boundPrefix {
		return bytes.Compare(k.key, bound) < 0
	}
	return k.prefix.isBelow(boundPrefix)
}
