package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

func TestTryNewViewDoesNotWaitForACommit(t *testing.T) {
	options := storage.Options{FS: vfs.NewMem(), Directory: "state", IsDeterministic: true}
	e, err := openEngine(options, computeTestLimits(options))
	require.NoError(t, err)
	e.commitMutex.Lock()
	_, err = e.TryNewView(storage.AllKeys)
	e.commitMutex.Unlock()
	require.ErrorIs(t, err, storage.ErrWouldBlock)
	require.NoError(t, e.Close())
}
