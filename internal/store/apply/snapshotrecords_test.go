package apply

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSnapshotChunkReadsBoundedRecordsOfOtherRanges(t *testing.T) {
	const valueBytes, minChunkCount = 8000, 3
	source, target := openMemoryStore(t, vfs.NewMem()), openMemoryStore(t, vfs.NewMem())
	source.createRange(newDescriptor(1, "a", "m"))
	source.createRange(newDescriptor(2, "m", "z"))
	for index := range minChunkCount * maxChunkReadBytes / valueBytes {
		request := newRequest(fmt.Sprint("n\x00", index), testTime)
		request.Key, request.Body, request.ReturnPrevious = []byte("n\x00key"), newPut("", strings.Repeat("x", valueBytes)).Body, true
		source.applyWrites(2, request)
	}
	own := newRequest("b\x00key", testTime)
	source.applyWrites(1, own)
	require.GreaterOrEqual(t, target.installSnapshot(source.takeSnapshot(1)), minChunkCount)
	require.NotZero(t, target.LookupRequest(own, testTime).GetVersion())
}
