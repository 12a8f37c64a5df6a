package apply

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

func TestSnapshotReadsOnlyTheRecordsOfItsRangeAfterABootOrATransfer(t *testing.T) {
	const rangeCount, writeCount = 8, 5
	source, target := openMemoryStore(t, vfs.NewCrashableMem()), openMemoryStore(t, vfs.NewCrashableMem())
	for id := uint64(1); id <= rangeCount; id++ {
		source.createRange(newDescriptor(id, fmt.Sprint("b\x00", id), fmt.Sprint("b\x00", id+1)))
		for index := range writeCount {
			key := fmt.Sprint("b\x00", id, "/", index)
			source.applyWrites(id, newPut(key, strings.Repeat("v", 2000)), newRequest(key, testTime))
		}
		snapshot := source.takeSnapshot(id)
		writer, err := target.NewSnapshotWriter(snapshot.GetState(), clusterversion.Latest)
		require.NoError(t, err)
		for isLast := false; !isLast; {
			chunk, err := snapshot.NextChunk(testChunkBytes)
			require.NoError(t, err)
			require.NoError(t, writer.Add(chunk))
			isLast = chunk.IsLast
		}
		require.NoError(t, writer.Install(nil))
		snapshot.Close()
	}
	require.NoError(t, source.Flush())
	for _, s := range []*testStore{source, source.openAfterCrash(t), target} {
		for id := uint64(1); id <= rangeCount; id++ {
			d := source.states[id].Range
			require.Len(t, s.requests.spans.Find(d.StartKey, d.EndKey), writeCount)
		}
	}
}
