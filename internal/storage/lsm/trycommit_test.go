package lsm

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

func TestTryCommitHasNoEffectWhereCommitMightWait(t *testing.T) {
	e := mustOpenWithLimits(t, vfs.NewMem(), computeTestLimits(storage.Options{IsDeterministic: true}))
	newBatch := func(index int) storage.Batch {
		return storage.Batch{Writes: []storage.Write{{Key: fmt.Append(nil, "key", index), Value: make([]byte, 1000)}}}
	}
	isStored := func(index int) bool {
		lookups := []storage.Lookup{{Key: newBatch(index).Writes[0].Key}}
		_, err := e.Get(lookups, nil)
		require.NoError(t, err)
		return lookups[0].Value != nil
	}
	e.commitMutex.Lock()
	err := e.TryCommit(newBatch(0))
	e.commitMutex.Unlock()
	require.ErrorIs(t, err, storage.ErrWouldBlock)
	require.False(t, isStored(0))

	fittingCount := 0
	for ; e.TryCommit(newBatch(fittingCount)) == nil; fittingCount++ {
		require.True(t, isStored(fittingCount))
		require.Less(t, int64(fittingCount), e.limits.memTableBytes/1000)
	}
	require.NotZero(t, fittingCount)
	require.False(t, isStored(fittingCount))
	require.NoError(t, e.Commit(newBatch(fittingCount)))
	require.NoError(t, e.TryCommit(newBatch(fittingCount+1)))
}
