package table

import (
	"encoding/binary"
	"sort"
)

const (
	// groupSize is the number of entries from one restart to the next. Their words fill a cache line.
	groupSize = 16
	// lengthBits holds any length of a key.
	lengthBits = 12
	lengthMask = 1<<lengthBits - 1
	// An index starts with the number of entries, the offset of the block starts, and the offset of each group.
	startsField, firstGroupField = 1, 2
)

// index is an encoded list of ascending separators, each with the data blocks from it to the next. An
// index block has an entry per page, and the root has one per index block.
//
// The entries form groups, whose first separators are the restarts. A search reads the list of
// restarts and then one group: about seven cache lines. Each separator is front-coded against its
// predecessor in its list, and compared without being rebuilt. A list omits its first separator, which
// the level above has compared. The first separator of a file is empty.
//
// Only verified bytes become an index, so its methods do not check them.
type index []byte

// match is the last separator of a list that is not above a key.
type match struct {
	ordinal uint32
	// matchedBytes is the length of the common prefix of the separator and the key.
	matchedBytes int
}

func (x index) getField(number uint32) uint32 { return binary.LittleEndian.Uint32(x[4*number:]) }

func (x index) getEntryCount() uint32 { return x.getField(0) }

// findKey returns the entry of key. matchedBytes is that of key and the first separator.
func (x index) findKey(key []byte, matchedBytes int) match {
	return x.searchGroup(key, x.findGroup(key, matchedBytes))
}

// findGroup is the first half of findKey.
func (x index) findGroup(key []byte, matchedBytes int) match {
	groupCount := (x.getEntryCount() + groupSize - 1) / groupSize
	return searchList(x[4*(firstGroupField+groupCount):], groupCount, key, matchedBytes)
}

func (x index) getGroup(ordinal uint32) []byte { return x[x.getField(firstGroupField+ordinal):] }

// searchGroup is the second half of findKey.
func (x index) searchGroup(key []byte, group match) match {
	first := group.ordinal * groupSize
	entry := searchList(x.getGroup(group.ordinal), min(x.getEntryCount()-first, groupSize), key, group.matchedBytes)
	return match{first + entry.ordinal, entry.matchedBytes}
}

// getExtent returns the data blocks of an entry, relative to those of the first.
func (x index) getExtent(ordinal uint32) extent {
	offset := x.getField(startsField)
	if offset == 0 {
		return extent{ordinal, 1}
	}
	start := x[offset:].getField(ordinal)
	return extent{start, x[offset:].getField(ordinal+1) - start}
}

// findBlock returns the ordinal of the entry that has block.
func (x index) findBlock(block uint32) uint32 {
	return uint32(sort.Search(int(x.getEntryCount()), func(ordinal int) bool { return x.getExtent(uint32(ordinal)).start > block }) - 1)
}

// getRank orders the strings that are above a separator, by the length of the prefix that they share
// with it and by their next byte. The lower rank has the lower string.
func getRank(sharedBytes int, nextByte byte) uint32 {
	return uint32(lengthMask-sharedBytes)<<8 | uint32(nextByte)
}

// searchList searches a list of count separators. The list has a word for each but the first, with
// its rank relative to its predecessor and the length of its remaining bytes, followed by those bytes.
func searchList(list []byte, count uint32, key []byte, matchedBytes int) match {
	words := list[:4*(count-1)]
	tailEnd := len(words)
	// A key that ends within the matched bytes equals the current separator.
	for matchedBytes < len(key) {
		// A separator that shares more with its predecessor than key does has a lower rank, and leaves
		// matchedBytes as it is.
		rank := getRank(matchedBytes, key[matchedBytes])
		var word uint32
		for ; len(words) >= 4; words = words[4:] {
			word = binary.LittleEndian.Uint32(words)
			if tailEnd += int(word & lengthMask); word>>lengthBits >= rank {
				break
			}
		}
		if word>>lengthBits != rank {
			break
		}
		tail, rest := list[tailEnd-int(word&lengthMask):tailEnd], key[matchedBytes+1:]
		commonBytes := countCommonBytes(tail, rest)
		if commonBytes < len(tail) && (commonBytes == len(rest) || tail[commonBytes] > rest[commonBytes]) {
			break
		}
		words, matchedBytes = words[4:], matchedBytes+1+commonBytes
	}
	return match{count - 1 - uint32(len(words)/4), matchedBytes}
}

func countCommonBytes(a, b []byte) int {
	count := 0
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}
