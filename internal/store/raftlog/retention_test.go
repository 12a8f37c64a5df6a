package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

func TestRetentionDropsOnlyTheOldestAppliedEntries(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	writeBatch(t, log, true, func(batch *Batch) {
		batch.Reset(testGroup, routing.NewPosition(1, 1))
		batch.Append(testGroup, newEntries(1, 2, 30))
		batch.Append(testGroup, newEntries(2, 10, 20)) // replaces entries that may have lost their data
	})
	require.NoError(t, log.Close())
	log, groups := openLog(t, fs)
	require.NoError(t, log.Close())
	all := groups[testGroup].Entries

	for _, appliedIndex := range []uint64{0, 5, 20, 29, 40} {
		for _, maxBytes := range []int{0, countDataBytes(all) / 4, 2 * countDataBytes(all)} {
			log, groups, err := Open(fs, testDirectory, Retention{AppliedIndexes: map[GroupID]uint64{testGroup: appliedIndex}, MaxBytes: maxBytes})
			require.NoError(t, err)
			require.NoError(t, log.Close())
			group := groups[testGroup]
			droppedCount := len(all) - len(group.Entries)
			require.Equal(t, all[droppedCount:], group.Entries)
			if droppedCount > 0 {
				require.Equal(t, all[droppedCount-1].Position, group.Base)
				require.LessOrEqual(t, group.Base.Index(), appliedIndex)
				require.Less(t, maxBytes, 2*countDataBytes(all))
			}
			appliedCount := min(int(appliedIndex-min(appliedIndex, group.Base.Index())), len(group.Entries))
			require.LessOrEqual(t, countDataBytes(group.Entries[:appliedCount]), maxBytes)
		}
	}
}

func countDataBytes(entries []raft.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func TestRecoveryBoundsTheDataOfUnappliedEntries(t *testing.T) {
	const maxBytes, pinnedIndex, commitIndex = 100, 7, 900
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	for _, firstIndex := range []uint64{2, 500} {
		writeBatch(t, log, true, func(batch *Batch) {
			batch.Rebase(testGroup, routing.NewPosition(1, 1))
			batch.Append(testGroup, newEntries(1, firstIndex, 1000))
			batch.SetHardState(testGroup, raft.HardState{Term: 1, Commit: commitIndex})
		})
	}
	require.NoError(t, log.Close())
	log, groups := openLog(t, fs)
	require.NoError(t, log.Close())
	expected := groups[testGroup].Entries

	isPinned := func(entry raft.Entry) bool { return entry.Position.Index() == pinnedIndex }
	log, groups, err := Open(fs, testDirectory, Retention{AppliedIndexes: map[GroupID]uint64{testGroup: 1}, MaxBytes: maxBytes, IsPinned: isPinned})
	require.NoError(t, err)
	entries := groups[testGroup].Entries
	for index := range entries {
		entry := &entries[index]
		require.Equal(t, len(expected[index].Data) > 0 && !isPinned(*entry) && entry.Position.Index() <= commitIndex, entry.IsUnloaded(), "entry %s", entry.Position)
		require.Equal(t, len(expected[index].Data), entry.GetDataBytes())
		require.NoError(t, log.LoadEntry(entry))
	}
	require.Equal(t, expected, entries)
	require.NoError(t, log.Close())
}
