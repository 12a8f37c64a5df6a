package apply

import (
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/storage"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

func TestBootWithLessMemorySpillsRecordsAndRestoresRetriedOnes(t *testing.T) {
	const secondCount, writesPerSecond, maxBytes = 10, 100, 300 * dedup.RecordBytes
	s := newStore(t)
	var writes []*wire.Write
	var expectedResults []*wire.WriteResult
	for second := range secondCount {
		for range writesPerSecond {
			writes = append(writes, newRequest(string(formatKey(len(writes))), testTime))
		}
		for _, result := range s.applyWrites(1, writes[len(expectedResults):]...) {
			result.IsFinal = false
			expectedResults = append(expectedResults, result)
		}
		require.NoError(t, s.ExpireRequests(time.Duration(second)*time.Second, testTime))
	}
	require.NoError(t, s.Flush())

	small := openStore(t, storage.Options{FS: s.fs.CrashClone(vfs.CrashCloneCfg{}), Directory: testDirectory, IsDeterministic: true})
	var err error
	small.StateMachine, err = New(small.engine, maxBytes)
	require.NoError(t, err)
	defer func() { require.NoError(t, small.Close()) }()
	liveBytes, _ := small.GetRequestMemoryUse()
	require.LessOrEqual(t, liveBytes, int64(maxBytes))
	require.Equal(t, expectedResults[len(writes)-1], small.LookupRequest(writes[len(writes)-1], testTime))
	require.Nil(t, small.LookupRequest(newRequest("b\x00new", testTime), testTime))

	// The second round finds the restored records spilled again.
	const retriedCount = 7 * writesPerSecond
	for _, now := range []time.Duration{0, 2 * time.Second} {
		for _, write := range writes[:retriedCount] {
			require.Equal(t, wire.Code_CODE_UNAVAILABLE, small.LookupRequest(write, testTime).GetCode())
		}
		require.NoError(t, small.ExpireRequests(now, testTime))
		for index, write := range writes[:retriedCount] {
			require.Equal(t, expectedResults[index], small.LookupRequest(write, testTime))
		}
		require.NoError(t, small.ExpireRequests(now+time.Second, testTime))
	}

	target := openMemoryStore(t, vfs.NewMem())
	target.installSnapshot(small.takeSnapshot(1))
	for index, write := range writes {
		require.Equal(t, expectedResults[index], target.LookupRequest(write, testTime))
	}

	require.NoError(t, small.ExpireRequests(time.Hour, testTime))
	require.Zero(t, small.countBlobs())
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, small.LookupRequest(writes[0], testTime).GetCode())
}
