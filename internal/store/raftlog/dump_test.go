package raftlog

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

func TestDumpPrintsRecordsAndReportsDamage(t *testing.T) {
	var batch Batch
	group, id := GroupID{RangeID: 7, ReplicaID: 2}, segmentID{number: 1, salt: 99}
	batch.Append(group, []raft.Entry{{Position: routing.NewPosition(3, 11), Data: []byte("data")}})
	batch.SetHardState(group, raft.HardState{Term: 3, Vote: 1, Commit: 10})
	batch.SetStateGeneration(5)
	content := appendFrame(appendFrame(nil, id, 1, batch.groupRecords), id, 2, batch.storeRecords)
	dump := func() (string, error) {
		fs := vfs.NewMem()
		file, err := fs.Create(id.getFileName(), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		var output strings.Builder
		err = Dump(&output, fs, id.getFileName())
		return output.String(), err
	}
	output, err := dump()
	require.NoError(t, err)
	require.Equal(t, `frame 1 at offset 0: 18 bytes
  append range=7 replica=2 first_index=11 count=1
    entry term=3 type=0 bytes=4
  hard_state range=7 replica=2 term=3 vote=1 commit=10
frame 2 at offset 42: 2 bytes
  state_generation generation=5
`, output)

	content[frameHeaderBytes] ^= 1
	_, err = dump()
	require.ErrorIs(t, err, ErrCorrupt)
}
