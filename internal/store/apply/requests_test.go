package apply

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

func TestRetryWaitsForItsRecordToBeRead(t *testing.T) {
	const secondCount, writesPerSecond = 10, 10_000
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

	s = s.openAfterCrash(t)
	require.LessOrEqual(t, s.GetRequestMemoryBytes(), int64(len(writes)*dedup.RecordBytes))
	require.Equal(t, expectedResults[len(writes)-1], s.LookupRequest(writes[len(writes)-1], testTime))
	require.Nil(t, s.LookupRequest(newRequest("b\x00new", testTime), testTime))
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, s.LookupRequest(writes[0], testTime).GetCode())

	requireResults := func(s *testStore) {
		for index, write := range writes {
			if s.LookupRequest(write, testTime).GetCode() == wire.Code_CODE_UNAVAILABLE {
				require.NoError(t, s.LoadRequestedRecords())
			}
			require.True(t, expectedResults[index].EqualVT(s.LookupRequest(write, testTime)), index)
		}
		require.Less(t, s.requests.blobs.loadedBytes, maxLoadedBlobBytes*11/10)
	}
	requireResults(s)
	target := openMemoryStore(t, vfs.NewMem())
	target.installSnapshot(s.takeSnapshot(1))
	requireResults(target)

	require.NoError(t, s.ExpireRequests(0, testTime))
	require.NoError(t, s.ExpireRequests(time.Hour, testTime))
	require.Zero(t, s.countBlobs())
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.LookupRequest(writes[0], testTime).GetCode())
}

func TestCommitProceedsWhileAnEvictionReadsItsBucket(t *testing.T) {
	s := newStore(t)
	laterTime := testTime.Add(time.Hour)
	evicted, concurrent := newRequest("b\x00evicted", testTime), newRequest("b\x00concurrent", laterTime)
	s.applyWrites(1, evicted)
	require.NoError(t, s.ExpireRequests(0, testTime))
	require.NoError(t, s.requests.expireRecords(time.Hour, laterTime, func(number uint64, visit func([]byte) error) error {
		s.applyWrites(1, concurrent)
		return s.readRequestBucket(number, visit)
	}))
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, s.LookupRequest(evicted, testTime).GetCode())
	require.NotZero(t, s.LookupRequest(concurrent, laterTime).GetVersion())
}
