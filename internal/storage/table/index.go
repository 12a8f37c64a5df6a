package table

import (
	"encoding/binary"
)

// groupSize is the number of entries between two restarts.
const groupSize = 16

// index is an encoded list of ascending separators, each with the number of data blocks from it to the
// next. An index block has an entry per page, and the root has one per index block.
//
// The entries form groups. The first separator of each group is repeated in a list of restarts, so a
// search reads that list and one group: about ten cache lines. No separator is stored whole. Each is
// front-coded against its predecessor in its list, and compared without being rebuilt.
//
// The layout is the number of groups, the end offset of the restarts and of each group, the restarts
// and the groups. Only verified bytes become an index, so its methods do not check them.
type index []byte

// indexPosition is the result of a search.
type indexPosition struct {
	ordinal uint32
	// extent is relative to the first entry.
	extent
}

// getList returns the restarts for 0, and the groups from 1.
func (x index) getList(number uint32) []byte {
	start := 4 * (binary.LittleEndian.Uint32(x) + 2)
	if number > 0 {
		start = binary.LittleEndian.Uint32(x[4*number:])
	}
	return x[start:binary.LittleEndian.Uint32(x[4*number+4:])]
}

// findKey returns the last entry whose separator is not above key. The first separator must not be.
func (x index) findKey(key []byte) indexPosition {
	group, matchedBytes := searchList(x.getList(0), key, 0)
	entry, _ := searchList(x.getList(group.ordinal+1), key, matchedBytes)
	return group.descend(entry)
}

// findBlock returns the entry that covers block.
func (x index) findBlock(block uint32) indexPosition {
	group := searchListForBlock(x.getList(0), block)
	return group.descend(searchListForBlock(x.getList(group.ordinal+1), block-group.start))
}

func (p indexPosition) descend(entry indexPosition) indexPosition {
	return indexPosition{p.ordinal*groupSize + entry.ordinal, extent{p.start + entry.start, entry.count}}
}

// searchList returns the last entry that is not above key, and the length of their common prefix.
// matchedBytes is that length for the separator against which the first entry is coded.
func searchList(list, key []byte, matchedBytes int) (indexPosition, int) {
	position := indexPosition{ordinal: ^uint32(0)}
	for len(list) > 0 {
		var entry indexEntry
		entry, list = decodeEntry(list)
		// An entry that shares more with its predecessor than key does is below key, like the
		// predecessor. One that shares less is above key.
		if entry.sharedBytes < matchedBytes {
			break
		}
		if entry.sharedBytes == matchedBytes {
			rest := key[matchedBytes:]
			count := countCommonBytes(entry.suffix, rest)
			if count < len(entry.suffix) && (count == len(rest) || entry.suffix[count] > rest[count]) {
				break
			}
			matchedBytes += count
		}
		position = position.advance(entry.blockCount)
	}
	return position, matchedBytes
}

func searchListForBlock(list []byte, block uint32) indexPosition {
	position := indexPosition{ordinal: ^uint32(0)}
	for len(list) > 0 && position.start+position.count <= block {
		var entry indexEntry
		entry, list = decodeEntry(list)
		position = position.advance(entry.blockCount)
	}
	return position
}

func (p indexPosition) advance(blockCount uint32) indexPosition {
	return indexPosition{p.ordinal + 1, extent{p.start + p.count, blockCount}}
}

func countCommonBytes(a, b []byte) int {
	count := 0
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

type indexEntry struct {
	sharedBytes int
	suffix      []byte
	blockCount  uint32
}

func appendEntry(list []byte, entry indexEntry) []byte {
	list = binary.AppendUvarint(list, uint64(entry.sharedBytes))
	if entry.blockCount == 1 {
		list = binary.AppendUvarint(list, uint64(len(entry.suffix))<<1)
	} else {
		list = binary.AppendUvarint(list, uint64(len(entry.suffix))<<1|1)
		list = binary.AppendUvarint(list, uint64(entry.blockCount))
	}
	return append(list, entry.suffix...)
}

func decodeEntry(list []byte) (indexEntry, []byte) {
	sharedBytes, list := decodeVarint(list)
	lengthAndFlag, list := decodeVarint(list)
	blockCount := 1
	if lengthAndFlag&1 != 0 {
		blockCount, list = decodeVarint(list)
	}
	return indexEntry{sharedBytes, list[:lengthAndFlag>>1], uint32(blockCount)}, list[lengthAndFlag>>1:]
}

func decodeVarint(data []byte) (value int, rest []byte) {
	for shift := 0; ; shift += 7 {
		current := data[0]
		value, data = value|int(current&0x7f)<<(shift&63), data[1:]
		if current < 0x80 {
			return value, data
		}
	}
}
