package table

import "encoding/binary"

// indexBuilder encodes an index. The zero value is empty.
type indexBuilder struct {
	entryCount int
	// firstSeparator and blockCount are the index's own entry in the level above.
	firstSeparator []byte
	blockCount     uint32

	// restarts and groupEnds describe the complete groups. groups has the current one too.
	restarts, groups []byte
	groupEnds        []uint32
	// restart is the entry of the current group, and its suffix aliases restartSeparator.
	restart                         indexEntry
	restartSeparator, lastSeparator []byte
}

// getSizeWith returns an upper bound on the size of the index after an addEntry of separator.
func (b *indexBuilder) getSizeWith(separator []byte) int {
	// That covers the offsets, and the varints of two restarts and an entry.
	const maxOverheadBytes = 4*4 + 3*(2+2+binary.MaxVarintLen32)
	previous := b.lastSeparator
	if b.entryCount%groupSize == 0 {
		previous = b.restartSeparator
	}
	return 4*len(b.groupEnds) + len(b.restarts) + len(b.restart.suffix) + len(b.groups) +
		len(separator) - countCommonBytes(previous, separator) + maxOverheadBytes
}

func (b *indexBuilder) addEntry(separator []byte, blockCount uint32) {
	if b.entryCount == 0 {
		b.firstSeparator = append(b.firstSeparator[:0], separator...)
	}
	sharedBytes := countCommonBytes(b.lastSeparator, separator)
	if b.entryCount%groupSize == 0 {
		b.finishGroup()
		sharedBytes = countCommonBytes(b.restartSeparator, separator)
		b.restartSeparator = append(b.restartSeparator[:0], separator...)
		b.restart = indexEntry{sharedBytes: sharedBytes, suffix: b.restartSeparator[sharedBytes:]}
		sharedBytes = len(separator)
	}
	b.groups = appendEntry(b.groups, indexEntry{sharedBytes, separator[sharedBytes:], blockCount})
	b.lastSeparator = append(b.lastSeparator[:0], separator...)
	b.restart.blockCount += blockCount
	b.blockCount += blockCount
	b.entryCount++
}

func (b *indexBuilder) finishGroup() {
	if b.entryCount > 0 {
		b.restarts = appendEntry(b.restarts, b.restart)
		b.groupEnds = append(b.groupEnds, uint32(len(b.groups)))
	}
}

// finish appends the index to buffer, and empties the builder.
func (b *indexBuilder) finish(buffer []byte) []byte {
	b.finishGroup()
	groupsStart := uint32(4*(len(b.groupEnds)+2) + len(b.restarts))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(b.groupEnds)))
	buffer = binary.LittleEndian.AppendUint32(buffer, groupsStart)
	for _, end := range b.groupEnds {
		buffer = binary.LittleEndian.AppendUint32(buffer, groupsStart+end)
	}
	buffer = append(append(buffer, b.restarts...), b.groups...)
	*b = indexBuilder{restarts: b.restarts[:0], groups: b.groups[:0], groupEnds: b.groupEnds[:0]}
	return buffer
}
