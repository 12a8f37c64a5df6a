package table

import "encoding/binary"

// listBuilder encodes what searchList reads.
type listBuilder struct {
	words, tails []byte
	previous     []byte
}

// reset starts a list with its first separator.
func (l *listBuilder) reset(first []byte) {
	l.words, l.tails, l.previous = l.words[:0], l.tails[:0], append(l.previous[:0], first...)
}

func (l *listBuilder) addSeparator(separator []byte) {
	sharedBytes := countCommonBytes(l.previous, separator)
	tail := separator[sharedBytes+1:]
	l.words = binary.LittleEndian.AppendUint32(l.words, getRank(sharedBytes, separator[sharedBytes])<<lengthBits|uint32(len(tail)))
	l.tails, l.previous = append(l.tails, tail...), append(l.previous[:0], separator...)
}

func (l *listBuilder) getSize() int { return len(l.words) + len(l.tails) }

func (l *listBuilder) appendList(buffer []byte) []byte {
	return append(append(buffer, l.words...), l.tails...)
}

// indexBuilder encodes an index. The zero value is empty.
type indexBuilder struct {
	// firstSeparator and blockCount are the index's own entry in the level above.
	firstSeparator []byte
	blockCount     uint32
	// blockStarts has an element per entry.
	blockStarts []uint32

	restarts, group listBuilder
	// groups has the encoding of those before the current one, and groupStarts has the offsets of all.
	groups      []byte
	groupStarts []uint32
}

func (b *indexBuilder) isEmpty() bool { return len(b.blockStarts) == 0 }

// getSizeWith returns the size that an index which is not empty would have after addEntry.
func (b *indexBuilder) getSizeWith(separator []byte, blockCount uint32) int {
	entryCount, list := len(b.blockStarts)+1, &b.group
	size := 4*(firstGroupField+len(b.groupStarts)) + b.restarts.getSize() + len(b.groups) + b.group.getSize()
	if len(b.blockStarts)%groupSize == 0 {
		size, list = size+4, &b.restarts
	}
	if int(b.blockCount+blockCount) != entryCount {
		size += 4 * (entryCount + 1)
	}
	return size + 4 + len(separator) - countCommonBytes(list.previous, separator) - 1
}

func (b *indexBuilder) addEntry(separator []byte, blockCount uint32) {
	switch {
	case b.isEmpty():
		b.firstSeparator = append(b.firstSeparator[:0], separator...)
		b.restarts.reset(separator)
		b.startGroup(separator)
	case len(b.blockStarts)%groupSize == 0:
		b.restarts.addSeparator(separator)
		b.groups = b.group.appendList(b.groups)
		b.startGroup(separator)
	default:
		b.group.addSeparator(separator)
	}
	b.blockStarts = append(b.blockStarts, b.blockCount)
	b.blockCount += blockCount
}

func (b *indexBuilder) startGroup(separator []byte) {
	b.group.reset(separator)
	b.groupStarts = append(b.groupStarts, uint32(len(b.groups)))
}

// finish appends the index to buffer, and empties the builder.
func (b *indexBuilder) finish(buffer []byte) []byte {
	b.groups = b.group.appendList(b.groups)
	groupsOffset := uint32(4*(firstGroupField+len(b.groupStarts)) + b.restarts.getSize())
	// The starts are implied if each entry has one block.
	entryCount, startsOffset, starts := uint32(len(b.blockStarts)), uint32(0), []uint32(nil)
	if b.blockCount != entryCount {
		b.blockStarts = append(b.blockStarts, b.blockCount)
		startsOffset, starts = groupsOffset+uint32(len(b.groups)), b.blockStarts
	}
	buffer = appendFields(buffer, []uint32{entryCount, startsOffset}, 0)
	buffer = appendFields(buffer, b.groupStarts, groupsOffset)
	buffer = appendFields(append(b.restarts.appendList(buffer), b.groups...), starts, 0)
	b.blockCount, b.blockStarts, b.groups, b.groupStarts = 0, b.blockStarts[:0], b.groups[:0], b.groupStarts[:0]
	return buffer
}

func appendFields(buffer []byte, values []uint32, addend uint32) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint32(buffer, value+addend)
	}
	return buffer
}
