package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeIDQueueKeepsOrderWithoutDuplicates(t *testing.T) {
	var queue rangeIDQueue
	require.Empty(t, queue.pop(1))
	for _, rangeID := range []uint64{3, 1, 3, 2, 1} {
		queue.push(rangeID)
	}
	popped := queue.pop(2)
	queue.push(2) // still queued
	queue.push(3) // changed again after its report
	require.Equal(t, []uint64{3, 1}, popped)
	require.Equal(t, []uint64{2, 3}, queue.pop(10))
	require.Zero(t, queue, "an empty queue keeps memory")
}
