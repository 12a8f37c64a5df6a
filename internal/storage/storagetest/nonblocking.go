package storagetest

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

// testNonBlockingView loads ever more of a reopened engine into its cache: the indexes, and then each page.
func (s suite) testNonBlockingView(t *testing.T) {
	const keyCount = 2000
	var operationCount atomic.Int64
	options := newMemoryOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount.Add(1)
		return nil
	})))
	engine := s.mustOpen(t, options)
	engine.writeSequence(keyCount, 1)
	engine.mustFlush()
	engine.mustClose()
	engine = s.mustOpen(t, options)

	scan := func(view storage.View, maxKeyCount int) (count int, err error) {
		defer view.Close()
		iterator := view.NewIterator(userSpan, storage.IteratorOptions{ExpectedKeyCount: 1})
		for key, value := iterator.Seek(formatKey(1)); key != nil && count < maxKeyCount; key, value = iterator.Next() {
			count++
			require.Equal(t, formatValue(count, 1), value)
		}
		return count, iterator.Close()
	}
	for loadedCount := 0; ; loadedCount += 100 {
		previousOperationCount := operationCount.Load()
		view, err := engine.TryNewView(userSpan)
		require.NoError(t, err)
		count, err := scan(view, keyCount)
		require.Equal(t, previousOperationCount, operationCount.Load(), "the view has used the file system")
		if !errors.Is(err, storage.ErrWouldBlock) {
			require.NoError(t, err)
			require.Equal(t, keyCount-1, count)
			require.Positive(t, loadedCount)
			break
		}
		require.Less(t, loadedCount, keyCount)
		view, err = engine.NewView(userSpan)
		require.NoError(t, err)
		_, err = scan(view, loadedCount+100)
		require.NoError(t, err)
	}
	require.Empty(t, engine.GetStatus().DamagedSpans)
}
