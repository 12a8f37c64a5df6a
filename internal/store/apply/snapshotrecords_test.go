package apply

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestSnapshotChunkReadsBoundedRecordsOfOtherRanges(t *testing.T) {
	const valueBytes, minChunkCount = 8000, 3
	source, target := openMemoryStore(t, vfs.NewCrashableMem()), openMemoryStore(t, vfs.NewMem())
	source.createRange(newDescriptor(1, "a", "m"))
	source.createRange(newDescriptor(2, "m", "z"))
	for index := range minChunkCount * maxChunkReadBytes / valueBytes {
		request := newRequest(fmt.Sprint("n\x00", index), testTime)
		request.Key, request.Body, request.ReturnPrevious = []byte("n\x00key"), newPut("", strings.Repeat("x", valueBytes)).Body, true
		source.applyWrites(2, request)
	}
	own := newRequest("b\x00key", testTime)
	source.applyWrites(1, own)
	require.Equal(t, 1, openMemoryStore(t, vfs.NewMem()).installSnapshot(source.takeSnapshot(1)))

	// The index may select the records of other ranges, as it does after a merge and a split.
	require.NoError(t, source.Flush())
	source = source.openAfterCrash(t)
	snapshot := source.takeSnapshot(1)
	snapshot.remainingBlobs = source.requests.spans.Find([]byte("a"), []byte("z"))
	require.GreaterOrEqual(t, target.installSnapshot(snapshot), minChunkCount)
	require.NotZero(t, target.LookupRequest(own, testTime).GetVersion())
}

func TestInstallFlushesRecordsBeyondTheLimitOfItsCopy(t *testing.T) {
	const valueBytes = 8000
	source, target := newStore(t), openMemoryStore(t, vfs.NewCrashableMem())
	require.NoError(t, target.Flush())
	var requests []*wire.Write
	for index := range maxReceivedRequestBytes/valueBytes + 2 {
		request := newRequest(fmt.Sprint("n\x00", index), testTime)
		request.Key, request.Body, request.ReturnPrevious = []byte("n\x00key"), newPut("", strings.Repeat("x", valueBytes)).Body, true
		source.applyWrites(1, request)
		requests = append(requests, request)
	}
	target.installSnapshot(source.takeSnapshot(1))
	require.Zero(t, target.receivedRequestBytes.Load())
	crashed := target.openAfterCrash(t)
	require.Equal(t, target.countBlobs(), crashed.countBlobs())
	require.NotZero(t, crashed.LookupRequest(requests[len(requests)-1], testTime).GetVersion())
}
