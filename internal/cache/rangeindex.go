package cache

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// maxIndexedRanges bounds the cost of an insertion. Further ranges are found in the routing table.
const maxIndexedRanges = 2048

// rangeIndex remembers the results of searches in one version of a routing table. It is one array, so
// a search costs a fraction of the cache misses of the table's tree.
type rangeIndex struct {
	tableVersion uint64
	entries      []rangeIndexEntry // in key order, without overlaps
	// endPrefixes has one element per entry. It decides most steps of a search, from a few cache lines.
	endPrefixes []keyPrefix
	bounds      []byte // holds the keys of entries, next to each other
}

// rangeIndexEntry says that state has the route of the keys from start up to, and not including, end.
type rangeIndexEntry struct {
	start, end []byte
	state      *rangeState
	// isAdjacent means that the previous entry ends at start, so a search has already compared it.
	isAdjacent bool
}

// keyPrefix is the first 16 bytes of a key, padded with zeros. Keys with different prefixes have the same order.
type keyPrefix struct{ high, low uint64 }

func getKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (p keyPrefix) isLess(other keyPrefix) bool {
	return p.high < other.high || p.high == other.high && p.low < other.low
}

func (x *rangeIndex) reset(tableVersion uint64) {
	x.tableVersion, x.entries, x.bounds = tableVersion, resetSlice(x.entries), x.bounds[:0]
	x.endPrefixes = x.endPrefixes[:0]
}

// findEntry returns the index of the first entry that ends after key.
func (x *rangeIndex) findEntry(key []byte) int {
	low, high, prefix := 0, len(x.entries), getKeyPrefix(key)
	for low < high {
		middle := (low + high) / 2
		if end := x.endPrefixes[middle]; end.isLess(prefix) || end == prefix && bytes.Compare(x.entries[middle].end, key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// findRange returns the state that was added for key, or nil.
func (x *rangeIndex) findRange(key []byte) *rangeState {
	if index := x.findEntry(key); index < len(x.entries) && (x.entries[index].isAdjacent || bytes.Compare(x.entries[index].start, key) <= 0) {
		prefetch.ForWrite(x.entries[index].state)
		return x.entries[index].state
	}
	return nil
}

// addRange requires that the index has none of the keys from start to end.
func (x *rangeIndex) addRange(start, end []byte, state *rangeState) {
	if len(x.entries) < maxIndexedRanges {
		index := x.findEntry(start)
		x.endPrefixes = slices.Insert(x.endPrefixes, index, getKeyPrefix(end))
		x.entries = slices.Insert(x.entries, index, rangeIndexEntry{start: x.copyBound(start), end: x.copyBound(end), state: state})
		for i := max(index, 1); i <= min(index+1, len(x.entries)-1); i++ {
			x.entries[i].isAdjacent = bytes.Equal(x.entries[i-1].end, x.entries[i].start)
		}
	}
}

func (x *rangeIndex) copyBound(key []byte) []byte {
	x.bounds = append(x.bounds, key...)
	return x.bounds[len(x.bounds)-len(key):]
}
