package lsm

import (
	"bytes"
	"encoding/binary"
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
	return k.prefix.high < boundPrefix.high || k.prefix.high == boundPrefix.high && k.prefix.low < boundPrefix.low
}
