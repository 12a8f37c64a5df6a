package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

const testEntryBytes = EntryOverheadBytes + 40

// newEntries returns one entry for each of terms, starting at firstIndex.
func newEntries(firstIndex uint64, terms ...uint64) (entries []Entry) {
	for offset, term := range terms {
		entries = append(entries, Entry{Position: routing.NewPosition(term, firstIndex+uint64(offset)), Data: make([]byte, 40)})
	}
	return entries
}

func newTestLog() Log {
	return NewLog(HardState{}, routing.NewPosition(2, 10), newEntries(11, 2, 3, 3, 4))
}

func TestAppendReplacesConflictingSuffix(t *testing.T) {
	log := newTestLog()
	log.append(newEntries(13, 5))
	require.Equal(t, routing.NewPosition(5, 13), log.GetLastPosition())
	require.True(t, log.Contains(routing.NewPosition(3, 12)))
	require.Equal(t, 3*testEntryBytes, log.CountBytes())
}

func TestTruncateMovesTheBase(t *testing.T) {
	log := newTestLog()
	log.Truncate(12)
	log.Truncate(11)
	require.True(t, log.Contains(routing.NewPosition(3, 12)))
	require.Zero(t, log.GetPosition(11))
	require.Zero(t, log.GetPosition(15))
	require.Equal(t, 2*testEntryBytes, log.CountBytes())

	log.Truncate(14)
	require.Equal(t, routing.NewPosition(4, 14), log.GetLastPosition())
	require.Zero(t, log.CountBytes())
}

func TestBatchRespectsSizeLimit(t *testing.T) {
	log := newTestLog()
	for maxBytes, expectedCount := range map[int]int{0: 1, 2*testEntryBytes - 1: 1, 2 * testEntryBytes: 2, 1 << 20: 3} {
		require.Equal(t, log.GetEntries(11, 11+uint64(expectedCount)), log.getBatch(11, maxBytes))
	}
}
