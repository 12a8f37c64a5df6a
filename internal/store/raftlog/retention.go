package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Retention bounds the recovered entries that the state machine has already applied. They only spare
// a lagging replica a snapshot. The zero value keeps all entries.
type Retention struct {
	AppliedIndexes map[GroupID]uint64
	MaxBytes       int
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
	id    GroupID
	entry *raftpb.Entry
}

func (t *trimmer) addEntry(id GroupID, entry *raftpb.Entry) {
	if entry.GetIndex() > t.AppliedIndexes[id] {
		return
	}
	t.retained = append(t.retained, groupEntry{id, entry})
	for t.retainedBytes += len(entry.Data); t.retainedBytes > t.MaxBytes; t.retained = t.retained[1:] {
		oldest := t.retained[0]
		t.trimmedIndexes[oldest.id] = max(t.trimmedIndexes[oldest.id], oldest.entry.GetIndex())
		t.retainedBytes -= len(oldest.entry.Data)
		oldest.entry.Data = nil
	}
}

func (t *trimmer) removeTrimmedEntries(groups map[GroupID]*Recovered) {
	for id, index := range t.trimmedIndexes {
		group := groups[id]
		if count := min(index-min(index, group.Base.Index()), uint64(len(group.Entries))); count > 0 {
			last := group.Entries[count-1]
			clear(group.Entries[:count])
			group.Base, group.Entries = routing.NewPosition(last.GetTerm(), last.GetIndex()), group.Entries[count:]
		}
	}
}
