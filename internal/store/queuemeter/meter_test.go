package queuemeter

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

func TestPassFindsOldestRecordInBoundedSteps(t *testing.T) {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", IsDeterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	now, objectKey := time.Unix(1_800_000_000, 0), keys.Encode("bucket", "key")
	var batch storage.Batch
	batch.Set(objectKey, keys.AppendValue(nil, 9, 0, nil))
	for index, age := range []time.Duration{time.Second, time.Minute, time.Hour, 0, time.Second} {
		batch.Set(keys.AppendGarbageKey(nil, objectKey, uint64(1+index)), keys.AppendGarbageValue(nil, nil, now.Add(-age).UnixNano()))
	}
	require.NoError(t, engine.Commit(batch))

	p := Pass{Remaining: storage.Span{Start: []byte(keys.Garbage.Start), End: []byte(keys.Garbage.End)}}
	require.Zero(t, p.getAge(now))
	for _, expectedCount := range []int{2, 4, 5} {
		require.False(t, p.Remaining.IsEmpty())
		require.NoError(t, p.CountRecords(engine, 2, storage.IteratorOptions{}))
		require.Equal(t, expectedCount, p.RecordCount)
	}
	require.True(t, p.Remaining.IsEmpty())
	require.Equal(t, time.Hour, p.getAge(now))
}
