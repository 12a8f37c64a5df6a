package raft

import (
	"sort"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// EntryOverheadBytes approximates the memory of an entry apart from its data.
	EntryOverheadBytes = 64
	// maxIdleCapacity is the number of entries for which an empty log keeps memory.
	maxIdleCapacity = 4
)

// Entry is an element of a log. The first entry of a term has no data.
type Entry struct {
	Position routing.Position
	Data     []byte
	// UnloadedBytes, unless it is 0, is the size of committed data that the host has left on its disk at boot.
	// Data then holds only its location, and the host must neither send nor save the entry.
	UnloadedBytes int
	// endOffset is the size of all entries that the log has held up to and including this one.
	endOffset int
}

// IsUnloaded reports whether Data is only a location. See UnloadedBytes.
func (e Entry) IsUnloaded() bool { return e.UnloadedBytes != 0 }

// GetDataBytes returns the size of the data, loaded or not.
func (e Entry) GetDataBytes() int {
	if e.IsUnloaded() {
		return e.UnloadedBytes
	}
	return len(e.Data)
}

// HardState is what a node must remember apart from its entries. Commit may be written lazily.
type HardState struct {
	Term   uint64
	Vote   uint32
	Commit uint64
}

// Log is the persistent state of a node, in memory. It holds every entry, synced or not, until the
// host truncates it. The zero value is an empty log at position 0.
type Log struct {
	HardState
	// base is the position before the first entry, and last that of the last entry or else base.
	base, last routing.Position
	// baseOffset and lastOffset are the endOffset at those positions.
	baseOffset, lastOffset int
	entries                []Entry
	// syncedIndex ends the prefix that is durable.
	syncedIndex uint64
	// overwriteCount tells a MsgSynced for replaced entries from one for their replacements.
	overwriteCount uint64
}

// NewLog returns a log with durable entries that follow base.
func NewLog(state HardState, base routing.Position, entries []Entry) Log {
	log := Log{HardState: state, base: base, last: base}
	log.append(entries)
	log.syncedIndex = log.GetLastIndex()
	return log
}

// GetBase returns the position before the first entry.
func (l *Log) GetBase() routing.Position { return l.base }

// GetLastPosition returns the position of the last entry, or the base.
func (l *Log) GetLastPosition() routing.Position { return l.last }

// GetLastIndex returns the index of GetLastPosition.
func (l *Log) GetLastIndex() uint64 { return l.last.Index() }

// GetApplicableIndex returns the highest index that is both committed and durable in this log.
func (l *Log) GetApplicableIndex() uint64 { return min(l.Commit, l.syncedIndex) }

// CountBytes returns the memory that the entries hold.
func (l *Log) CountBytes() int { return l.lastOffset - l.baseOffset }

// CountCommittedBytes returns the part of CountBytes that the committed entries above index take.
func (l *Log) CountCommittedBytes(afterIndex uint64) int {
	return l.getOffset(l.Commit) - l.getOffset(min(afterIndex, l.Commit))
}

// GetPosition returns the position at index, or 0 if index is below the base or above the last entry.
func (l *Log) GetPosition(index uint64) routing.Position {
	switch {
	case index == l.last.Index():
		return l.last
	case index == l.base.Index():
		return l.base
	case index < l.base.Index() || index > l.last.Index():
		return 0
	}
	return l.entries[index-l.base.Index()-1].Position
}

// Contains reports whether position is that of an entry or the base.
func (l *Log) Contains(position routing.Position) bool {
	return position != 0 && l.GetPosition(position.Index()) == position
}

// GetEntriesAfter returns the entries above index, which must not be below the base. The slice is
// valid until the log changes.
func (l *Log) GetEntriesAfter(index uint64) []Entry { return l.entries[index-l.base.Index():] }

// GetEntries is like GetEntriesAfter, but ends at lastIndex.
func (l *Log) GetEntries(afterIndex, lastIndex uint64) []Entry {
	return l.GetEntriesAfter(afterIndex)[:lastIndex-afterIndex]
}

// Prefetch starts loading the end of the log into the CPU's cache.
func (l *Log) Prefetch() {
	if cap(l.entries) > 0 {
		prefetch.ForWrite(&l.entries[:cap(l.entries)][max(len(l.entries)-1, 0)])
	}
}

// Truncate forgets the entries up to index, which must be committed.
func (l *Log) Truncate(index uint64) {
	if index <= l.base.Index() {
		return
	}
	droppedCount := int(index - l.base.Index())
	l.base, l.baseOffset = l.entries[droppedCount-1].Position, l.entries[droppedCount-1].endOffset
	switch kept := l.entries[droppedCount:]; {
	case len(kept) == 0 && cap(l.entries) > maxIdleCapacity:
		l.entries = nil
	case len(kept) <= max(droppedCount, maxIdleCapacity): // The copy keeps the capacity.
		clear(l.entries[copy(l.entries, kept):])
		l.entries = l.entries[:len(kept)]
	default:
		clear(l.entries[:droppedCount])
		l.entries = kept
	}
}

// SetLoadedData gives the data of loaded to the unloaded entry with its position, if there is one.
func (l *Log) SetLoadedData(loaded Entry) {
	if index := loaded.Position.Index(); index > l.base.Index() && l.Contains(loaded.Position) {
		entry := &l.entries[index-l.base.Index()-1]
		entry.Data, entry.UnloadedBytes = loaded.Data, 0
	}
}

// append adds entries, and replaces those at their indexes and above.
func (l *Log) append(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	if keptIndex := entries[0].Position.Index() - 1; keptIndex < l.GetLastIndex() {
		l.lastOffset = l.getOffset(keptIndex)
		clear(l.entries[keptIndex-l.base.Index():])
		l.entries = l.entries[:keptIndex-l.base.Index()]
		l.syncedIndex = min(l.syncedIndex, keptIndex)
		l.overwriteCount++
	}
	for _, entry := range entries {
		l.lastOffset += entry.GetDataBytes() + EntryOverheadBytes
		entry.endOffset = l.lastOffset
		l.entries, l.last = append(l.entries, entry), entry.Position
	}
}

// getOffset returns the endOffset at index, or at the base if index is below it.
func (l *Log) getOffset(index uint64) int {
	switch {
	case index == l.last.Index():
		return l.lastOffset
	case index <= l.base.Index():
		return l.baseOffset
	}
	return l.entries[index-l.base.Index()-1].endOffset
}

// getBatch returns the first entry above afterIndex, if there is one, and as many more as fit into maxBytes.
func (l *Log) getBatch(afterIndex uint64, maxBytes int) []Entry {
	entries, maxOffset := l.GetEntriesAfter(afterIndex), l.getOffset(afterIndex)+maxBytes
	if l.lastOffset <= maxOffset {
		return entries
	}
	return entries[:max(1, sort.Search(len(entries), func(index int) bool { return entries[index].endOffset > maxOffset }))]
}

// findPossibleMatch returns the highest index at which this log may match one that contains other.
// Terms never decrease along a log, so it skips the entries of later terms. The result may be below the base.
func (l *Log) findPossibleMatch(other routing.Position) uint64 {
	index := min(other.Index(), l.GetLastIndex())
	for l.GetPosition(index).Term() > other.Term() {
		index--
	}
	return index
}
