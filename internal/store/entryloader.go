package store

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// entryLoader tracks the committed entries that did not fit into memory at boot. The applier reads each when
// it applies it. Those of a replica that cannot apply are loaded here, because it may have to send them,
// and a checkpoint has to save them. So are those of a log that has no replica.
type entryLoader struct {
	*resources
	log *raftlog.Log

	isLoading bool
	// hasEnded means that no entry is unloaded. Until then no segment may be released.
	hasEnded bool
}

func (l *entryLoader) tick() {
	if l.hasEnded || l.isLoading {
		return
	}
	l.hasEnded = !l.replicas.mayClaimRecoveredLog()
	for _, r := range l.replicas.list() {
		entries := r.GetLog().GetEntriesAfter(r.GetApplied().Index())
		if !slices.ContainsFunc(entries, raft.Entry.IsUnloaded) {
			continue
		}
		if l.hasEnded = false; r.IsStopped() || r.NeedsSnapshot() {
			l.loadEntries(entries, func(loaded []raft.Entry) {
				for _, entry := range loaded {
					r.GetLog().SetLoadedData(entry)
				}
			})
			return
		}
	}
	if l.replicas.mayClaimRecoveredLog() {
		return
	}
	l.replicas.dropDeadLogs()
	for _, id := range l.replicas.listUnclaimedLogs() {
		if log := l.replicas.recoveredLogs[id]; slices.ContainsFunc(log.Entries, raft.Entry.IsUnloaded) {
			l.hasEnded = false
			l.loadEntries(log.Entries, func(loaded []raft.Entry) { log.Entries = loaded })
			return
		}
	}
}

// loadEntries passes a loaded copy of entries to done.
func (l *entryLoader) loadEntries(entries []raft.Entry, done func(loaded []raft.Entry)) {
	l.isLoading, entries = true, slices.Clone(entries)
	l.workers.MustRun("load committed entries", func() error {
		for index := range entries {
			if err := l.log.LoadEntry(&entries[index]); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		l.isLoading = false
		done(entries)
	})
}
