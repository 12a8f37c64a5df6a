package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPositionTableKeepsMaximumOfRecentRanges(t *testing.T) {
	table := positionTable{generationSize: 4}
	table.raise(1, 20)
	for rangeID := uint64(2); rangeID < 100; rangeID++ {
		table.raise(rangeID, 5)
		table.raise(1, 10)
		require.EqualValues(t, 20, table.get(1))
		require.EqualValues(t, 5, table.get(max(2, rangeID-2)))
		require.LessOrEqual(t, table.current.Len()+table.previous.Len(), 8)
	}
	require.Zero(t, table.get(2))
}
