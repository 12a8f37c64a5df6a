package raftlog

import (
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Retention bounds the recovered entries that the state machine has already applied. They only spare
// a lagging replica a snapshot. The zero value keeps all entries.
type Retention struct {
	AppliedIndexes map[GroupID]uint64
	MaxBytes       int
	// IsPinned, unless it is nil, also bounds the data of the unapplied entries by MaxBytes. The oldest of
	// them are then left to Log.LoadEntry, unless they are pinned or uncommitted.
	IsPinned func(raft.Entry) bool
}

// trimmer enforces a Retention during recovery, oldest entries first.
//
// A later record may still replace an entry or refer to its term. So the trimmer first releases only
// the data, and removes those entries once all records have been replayed.
type trimmer struct {
	Retention
	retained      []groupEntry
	retainedBytes int
	// trimmedIndexes has the highest index of each group that lost its data.
	trimmedIndexes map[GroupID]uint64
}

type groupEntry struct {
	id        GroupID
	group     *Recovered
	position  routing.Position
	byteCount int
}

func (t *trimmer) addEntry(id GroupID, group *Recovered, entry raft.Entry) {
	if entry.Position.Index() > t.AppliedIndexes[id] {
		return
	}
	t.retained = append(t.retained, groupEntry{id, group, entry.Position, len(entry.Data)})
	for t.retainedBytes += len(entry.Data); t.retainedBytes > t.MaxBytes; t.retained = t.retained[1:] {
		oldest := t.retained[0]
		index, baseIndex := oldest.position.Index(), oldest.group.Base.Index()
		t.trimmedIndexes[oldest.id] = max(t.trimmedIndexes[oldest.id], index)
		t.retainedBytes -= oldest.byteCount
		if index > baseIndex && oldest.group.ContainsPosition(oldest.position) {
			oldest.group.Entries[index-baseIndex-1].Data = nil
		}
	}
}

func (t *trimmer) removeTrimmedEntries(groups map[GroupID]*Recovered) {
	for id, index := range t.trimmedIndexes {
		group := groups[id]
		if count := min(index-min(index, group.Base.Index()), uint64(len(group.Entries))); count > 0 {
			last := group.Entries[count-1]
			clear(group.Entries[:count])
			group.Base, group.Entries = last.Position, group.Entries[count:]
		}
	}
}
