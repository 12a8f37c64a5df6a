package store

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// entryOverheadBytes approximates the memory of an entry apart from its data.
const entryOverheadBytes = 160

// memoryLog is the log of one replica. It holds every entry that Raft has handed over, synced or
// not, until all replicas have it. The log on disk is read only at boot.
type memoryLog struct {
	term, vote, commit uint64
	// base is the position before the first entry. It is never above the applied position.
	base      routing.Position
	entries   []*raftpb.Entry
	byteCount int
	// changes holds the descriptor changes among entries.
	changes []loggedChange
}

type loggedChange struct {
	index uint64
	*wire.Change
}

// newMemoryLog reconciles a recovered log, which may be nil, with the applied position. It keeps
// the entries only if they continue the applied state, and reports whether it did.
func newMemoryLog(recovered *raftlog.Recovered, applied routing.Position) (log memoryLog, isContinued bool) {
	if recovered != nil {
		log = memoryLog{term: recovered.Term, vote: recovered.Vote, commit: recovered.Commit, base: recovered.Base}
		log.append(recovered.Entries)
	}
	isContinued = log.contains(applied)
	if !isContinued {
		log = memoryLog{term: log.term, vote: log.vote, base: applied}
	}
	if log.term < applied.Term() {
		log.term, log.vote = applied.Term(), raft.None
	}
	log.commit = max(log.commit, applied.Index())
	return log, isContinued
}

func getEntryPosition(entry *raftpb.Entry) routing.Position {
	return routing.NewPosition(entry.GetTerm(), entry.GetIndex())
}

func (l *memoryLog) getLastPosition() routing.Position {
	if len(l.entries) == 0 {
		return l.base
	}
	return getEntryPosition(l.entries[len(l.entries)-1])
}

func (l *memoryLog) getLastIndex() uint64 { return l.base.Index() + uint64(len(l.entries)) }

func (l *memoryLog) contains(position routing.Position) bool {
	term, err := l.Term(position.Index())
	return err == nil && term == position.Term()
}

// getEntriesAfter returns the entries above index, which must not be below the base.
func (l *memoryLog) getEntriesAfter(index uint64) []*raftpb.Entry {
	return l.entries[index-l.base.Index():]
}

// append adds entries, and replaces those at their indexes and above.
func (l *memoryLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if overwritten := l.getEntriesAfter(entries[0].GetIndex() - 1); len(overwritten) > 0 {
		l.byteCount -= countEntryBytes(overwritten)
		l.entries = l.entries[:len(l.entries)-len(overwritten)]
		l.changes = slices.DeleteFunc(l.changes, func(c loggedChange) bool { return c.index >= entries[0].GetIndex() })
	}
	for _, entry := range entries {
		if !isAdminEntry(entry) {
			continue
		}
		if change := mustDecodeCommand(entry).GetChange(); change != nil {
			l.changes = append(l.changes, loggedChange{entry.GetIndex(), change})
		}
	}
	l.entries = append(l.entries, entries...)
	l.byteCount += countEntryBytes(entries)
}

// listDescriptors yields applied, and then the descriptors that will replace it if the whole log
// commits. With each comes whether it is committed.
func (l *memoryLog) listDescriptors(applied *wire.Descriptor) iter.Seq2[*wire.Descriptor, bool] {
	return func(yield func(*wire.Descriptor, bool) bool) {
		current, isRunning := applied, yield(applied, true)
		for _, change := range l.changes {
			if isRunning && change.BaseGeneration == current.Generation {
				current = change.Range
				isRunning = yield(current, change.index <= l.commit)
			}
		}
	}
}

// isCommitContradicted reports whether an append has another entry than this log at a committed
// index. Raft rules that out, unless a quorum has lost entries.
func (l *memoryLog) isCommitContradicted(message *wire.RaftMessage) bool {
	if raftpb.MessageType(message.Type) != raftpb.MsgApp || message.Index > l.commit {
		return false
	}
	index, term := message.Index, message.LogTerm
	if count := min(uint64(len(message.Entries)), l.commit-index); count > 0 {
		index, term = index+count, message.Entries[count-1].Term
	}
	if index < l.base.Index() {
		return term > l.base.Term()
	}
	return !l.contains(routing.NewPosition(term, index))
}

// truncate forgets the entries up to index.
func (l *memoryLog) truncate(index uint64) {
	if index <= l.base.Index() {
		return
	}
	dropped := l.entries[:index-l.base.Index()]
	l.base = getEntryPosition(dropped[len(dropped)-1])
	l.byteCount -= countEntryBytes(dropped)
	clear(dropped)
	l.changes = slices.DeleteFunc(l.changes, func(c loggedChange) bool { return c.index <= index })
	if l.entries = l.entries[len(dropped):]; len(l.entries) == 0 {
		l.entries = nil
	}
}

func countEntryBytes(entries []*raftpb.Entry) int {
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.Data) + entryOverheadBytes
	}
	return byteCount
}

// Entries implements raft.Storage. It returns a copy, because truncate clears the slice.
func (l *memoryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index() {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	entries := l.getEntriesAfter(low - 1)[:high-low]
	byteCount := uint64(0)
	for index, entry := range entries {
		if byteCount += uint64(len(entry.Data) + entryOverheadBytes); byteCount > maxBytes && index > 0 {
			entries = entries[:index]
			break
		}
	}
	return slices.Clone(entries), nil
}

// Term implements raft.Storage.
func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index():
		return 0, raft.ErrCompacted
	case index == l.base.Index():
		return l.base.Term(), nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getEntriesAfter(index - 1)[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index() + 1, nil }

// LastIndex implements raft.Storage.
func (l *memoryLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// Snapshot implements raft.Storage. The result only makes Raft emit MsgSnap: the snapshot sender
// streams the state itself, at the applied position.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.base.Index()), Term: new(l.base.Term())}}, nil
}
