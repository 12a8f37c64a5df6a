package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

const testEntryBytes = raft.EntryOverheadBytes + 40

// newEntries returns one entry for each of terms, starting at firstIndex.
func newEntries(firstIndex uint64, terms ...uint64) (entries []raft.Entry) {
	for offset, term := range terms {
		entries = append(entries, raft.Entry{Position: routing.NewPosition(term, firstIndex+uint64(offset)), Data: make([]byte, 40)})
	}
	return entries
}

// newRecoveredLog has the entries 11 to 14, of which 13 is the last committed one.
func newRecoveredLog() *raftlog.Recovered {
	return &raftlog.Recovered{HardState: raft.HardState{Term: 4, Vote: 2, Commit: 13}, Base: routing.NewPosition(2, 10), Entries: newEntries(11, 2, 3, 3, 4)}
}

func TestNewMemoryLogKeepsOnlyEntriesThatContinueTheState(t *testing.T) {
	for name, test := range map[string]struct {
		recovered                     *raftlog.Recovered
		applied                       routing.Position
		isContinued                   bool
		term, vote, commit, lastIndex uint64
	}{
		"no log":                      {nil, routing.NewPosition(1, 5), false, 1, 0, 5, 5},
		"state at the base":           {newRecoveredLog(), routing.NewPosition(2, 10), true, 4, 2, 13, 14},
		"state above the commit":      {newRecoveredLog(), routing.NewPosition(4, 14), true, 4, 2, 14, 14},
		"snapshot beyond the log":     {newRecoveredLog(), routing.NewPosition(4, 20), false, 4, 2, 20, 20},
		"snapshot of another history": {newRecoveredLog(), routing.NewPosition(3, 14), false, 4, 2, 14, 14},
		"snapshot of a later term":    {newRecoveredLog(), routing.NewPosition(6, 20), false, 6, 0, 20, 20},
	} {
		t.Run(name, func(t *testing.T) {
			log, isContinued := newMemoryLog(test.recovered, test.applied)
			require.Equal(t, test.isContinued, isContinued)
			require.Equal(t, []uint64{test.term, test.vote, test.commit, test.lastIndex}, []uint64{log.Term, uint64(log.Vote), log.Commit, log.GetLastIndex()})
			require.True(t, log.Contains(test.applied))
			require.Equal(t, len(log.GetEntriesAfter(log.GetBase().Index()))*testEntryBytes, log.CountBytes())
		})
	}
}

func TestEpochNamesTheWitnessesOfADescriptorInTheLog(t *testing.T) {
	applied := &wire.Descriptor{Generation: 1, WitnessEpoch: 1, Witnesses: []*wire.Member{{Id: 1}}}
	next := &wire.Descriptor{Generation: 2, WitnessEpoch: 2, Witnesses: []*wire.Member{{Id: 2}}}
	var log memoryLog
	log.recordChanges([]raft.Entry{
		{Position: routing.NewPosition(1, 2), Data: encodeCommand(&wire.Command{Change: &wire.Change{BaseGeneration: 1, Range: next}}, &EntryPool{})},
	})
	require.EqualValues(t, 1, log.findWitnesses(applied, 1)[0].Id)
	require.EqualValues(t, 2, log.findWitnesses(applied, 2)[0].Id)

	log.recordChanges(newEntries(2, 2))
	require.Empty(t, log.findWitnesses(applied, 2))
}
