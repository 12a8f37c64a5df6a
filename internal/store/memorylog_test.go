package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

const testEntryBytes = entryOverheadBytes + 40

// newEntries returns one entry for each of terms, starting at firstIndex.
func newEntries(firstIndex uint64, terms ...uint64) (entries []*raftpb.Entry) {
	for offset, term := range terms {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + uint64(offset)), Data: make([]byte, 40)})
	}
	return entries
}

// newRecoveredLog has the entries 11 to 14, of which 13 is the last committed one.
func newRecoveredLog() *raftlog.Recovered {
	return &raftlog.Recovered{Term: 4, Vote: 2, Commit: 13, Base: routing.NewPosition(2, 10), Entries: newEntries(11, 2, 3, 3, 4)}
}

func newTestLog() *memoryLog {
	log, _ := newMemoryLog(newRecoveredLog(), routing.NewPosition(2, 10))
	return &log
}

func TestNewMemoryLogKeepsOnlyEntriesThatContinueTheState(t *testing.T) {
	for name, test := range map[string]struct {
		recovered                     *raftlog.Recovered
		applied                       routing.Position
		isContinued                   bool
		term, vote, commit, lastIndex uint64
	}{
		"no log":                      {nil, routing.NewPosition(1, 5), false, 1, raft.None, 5, 5},
		"state at the base":           {newRecoveredLog(), routing.NewPosition(2, 10), true, 4, 2, 13, 14},
		"state above the commit":      {newRecoveredLog(), routing.NewPosition(4, 14), true, 4, 2, 14, 14},
		"snapshot beyond the log":     {newRecoveredLog(), routing.NewPosition(4, 20), false, 4, 2, 20, 20},
		"snapshot of another history": {newRecoveredLog(), routing.NewPosition(3, 14), false, 4, 2, 14, 14},
		"snapshot of a later term":    {newRecoveredLog(), routing.NewPosition(6, 20), false, 6, raft.None, 20, 20},
	} {
		t.Run(name, func(t *testing.T) {
			log, isContinued := newMemoryLog(test.recovered, test.applied)
			require.Equal(t, test.isContinued, isContinued)
			require.Equal(t, []uint64{test.term, test.vote, test.commit, test.lastIndex}, []uint64{log.term, log.vote, log.commit, log.getLastIndex()})
			require.True(t, log.contains(test.applied))
			require.Equal(t, len(log.entries)*testEntryBytes, log.byteCount)
		})
	}
}

func TestAppendReplacesConflictingSuffix(t *testing.T) {
	log := newTestLog()
	log.append(newEntries(13, 5))
	require.Equal(t, routing.NewPosition(5, 13), log.getLastPosition())
	require.Equal(t, newEntries(11, 2, 3, 5), log.getEntriesAfter(10))
	require.Equal(t, 3*testEntryBytes, log.byteCount)
}

func TestTruncateMovesTheBase(t *testing.T) {
	log := newTestLog()
	log.truncate(12)
	log.truncate(11)
	require.True(t, log.contains(routing.NewPosition(3, 12)))
	_, err := log.Term(11)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = log.Term(15)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	require.Equal(t, 2*testEntryBytes, log.byteCount)

	log.truncate(14)
	require.Equal(t, routing.NewPosition(4, 14), log.getLastPosition())
	require.Nil(t, log.entries)
	require.Zero(t, log.byteCount)
}

func TestEntriesRespectsBoundsAndSizeLimit(t *testing.T) {
	log := newTestLog()
	_, err := log.Entries(10, 12, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	_, err = log.Entries(11, 16, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrUnavailable)
	for maxBytes, expectedCount := range map[uint64]int{0: 1, 2*testEntryBytes - 1: 1, 2 * testEntryBytes: 2, math.MaxUint64: 3} {
		entries, err := log.Entries(12, 15, maxBytes)
		require.NoError(t, err)
		require.Equal(t, newEntries(12, 3, 3, 4)[:expectedCount], entries)
	}
}

func TestEntriesOutliveTruncationAndOverwrite(t *testing.T) {
	log := newTestLog()
	entries, err := log.Entries(11, 15, math.MaxUint64)
	require.NoError(t, err)
	log.truncate(12)
	log.append(newEntries(14, 5))
	require.Equal(t, newRecoveredLog().Entries, entries)
}
