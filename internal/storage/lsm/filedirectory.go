package lsm

import (
	"bytes"
	"math/bits"
	"sort"

	"github.com/zephyrline/zephyr/internal/storage/table"
)

// fileDirectory finds the files of a key in all runs of a tree with one search. It is immutable.
//
// The bounds of all extents divide the keys into intervals. Interval i ends before bounds[i], and the last has no end.
type fileDirectory struct {
	bounds [][]byte
	// prefixes has those of bounds.
	prefixes []keyPrefix
	// files[offsets[i]:offsets[i+1]] have an extent that covers interval i. They are newest first.
	offsets []int32
	files   []*table.File
}

func newFileDirectory(t tree) *fileDirectory {
	// Each run has passed boundCounts[i] of its starts and ends. An odd number is within an extent.
	boundCounts, maxBoundCount := make([]int, len(t)), 0
	for _, r := range t {
		maxBoundCount += 2 * len(r.extents)
	}
	getNextBound := func(runIndex int) (bound searchKey, exists bool) {
		extents, count := t[runIndex].extents, boundCounts[runIndex]
		if count == 2*len(extents) {
			return searchKey{}, false
		}
		e := extents[count/2]
		if count%2 == 0 {
			return searchKey{e.Start, e.startPrefix}, true
		}
		return searchKey{e.End, e.endPrefix}, true
	}
	d := &fileDirectory{
		bounds: make([][]byte, 0, maxBoundCount), prefixes: make([]keyPrefix, 0, maxBoundCount),
		offsets: make([]int32, 2, maxBoundCount+2), files: make([]*table.File, 0, maxBoundCount*len(t)),
	}
	// Equal bounds leave empty intervals, which no search finds.
	for range maxBoundCount {
		lowest, lowestIndex := searchKey{}, -1
		for index := range t {
			if bound, exists := getNextBound(index); exists && (lowestIndex < 0 || bound.isBelow(lowest.key, lowest.prefix)) {
				lowest, lowestIndex = bound, index
			}
		}
		boundCounts[lowestIndex]++
		for index, count := range boundCounts {
			if count%2 == 1 {
				d.files = append(d.files, t[index].extents[count/2].file.File)
			}
		}
		d.bounds, d.prefixes, d.offsets = append(d.bounds, lowest.key), append(d.prefixes, lowest.prefix), append(d.offsets, int32(len(d.files)))
	}
	return d
}

// findFiles returns the files that have an extent with key, newest first. The caller must not modify them.
func (d *fileDirectory) findFiles(key []byte) []*table.File {
	target := getKeyPrefix(key)
	interval := countPrefixesUpTo(d.prefixes, target)
	if interval > 0 && d.prefixes[interval-1] == target {
		first := interval - 1
		for step := 1; first > 0 && d.prefixes[first-1] == target; step *= 2 {
			first = max(first-step, 0)
		}
		interval = first + sort.Search(interval-first, func(index int) bool { return bytes.Compare(key, d.bounds[first+index]) < 0 })
	}
	return d.files[d.offsets[interval]:d.offsets[interval+1]]
}

// countPrefixesUpTo returns how many of sorted are at most target. No jump depends on them, so
// the searches of a batch overlap.
func countPrefixesUpTo(sorted []keyPrefix, target keyPrefix) (count int) {
	for remaining := len(sorted); remaining > 0; remaining /= 2 {
		step := (remaining + 1) / 2
		middle := &sorted[count+step-1]
		_, borrow := bits.Sub64(target.low, middle.low, 0)
		_, borrow = bits.Sub64(target.high, middle.high, borrow)
		count += step & int(borrow-1)
	}
	return count
}
