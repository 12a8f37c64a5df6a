package queue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUniqueKeepsOrderWithoutDuplicates(t *testing.T) {
	var queue Unique[uint64]
	require.Empty(t, queue.Pop(1))
	for _, rangeID := range []uint64{3, 1, 3, 2, 1} {
		queue.Push(rangeID)
	}
	popped := queue.Pop(2)
	queue.Push(2) // still queued
	queue.Push(3) // changed again after its report
	require.Equal(t, []uint64{3, 1}, popped)
	require.Equal(t, []uint64{2, 3}, queue.Pop(10))
	require.Zero(t, queue, "an empty queue keeps memory")
}
