package apply

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestInstallAppliesLogTailDurably(t *testing.T) {
	source, target := newStore(t), openMemoryStore(t, vfs.NewCrashableMem())
	source.writeSequence(6000, false)
	snapshot := source.takeSnapshot(1)
	defer snapshot.Close()
	writer, err := target.NewSnapshotWriter(snapshot.GetState(), clusterversion.Latest)
	require.NoError(t, err)
	var requests []*wire.Write
	for isLast := false; !isLast; {
		chunk, err := snapshot.NextChunk(testChunkBytes)
		require.NoError(t, err)
		// The condition holds only on top of the snapshot's keys.
		request := newRequest(string(formatKey(len(requests))), testTime)
		request.IfVersion, requests = uint64(len(requests)+1), append(requests, request)
		for _, command := range []*wire.Command{newCommand(request), nil} {
			data, err := command.MarshalVT()
			require.NoError(t, err)
			chunk.LogTail = AppendTailEntry(chunk.LogTail, routing.Position(source.applyCommand(1, command).State.AppliedPosition), data)
		}
		require.NoError(t, writer.Add(chunk))
		isLast = chunk.IsLast
	}
	require.NoError(t, writer.Install(nil))
	require.True(t, source.states[1].EqualVT(writer.GetState()))

	target = target.openAfterCrash(t)
	expected, _ := source.computeChecksum(1)
	actual, _ := target.computeChecksum(1)
	require.Equal(t, expected, actual)
	for _, request := range requests {
		require.Greater(t, target.LookupRequest(request, testTime).GetVersion(), uint64(6000))
	}
	require.Nil(t, target.getValue(encodeLocalKey(kindLogTail, 1, 0)))
}
