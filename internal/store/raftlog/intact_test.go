package raftlog

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// The lost frame replaces an entry of term 2, and the next one has a commit index that covers the replacement.
func TestCommitIndexAfterALostFrameCommitsNoEarlierEntry(t *testing.T) {
	fs, id := vfs.NewMem(), GroupID{RangeID: 7, ReplicaID: 1}
	replaced, replacement, last := routing.NewPosition(2, 2), routing.NewPosition(3, 2), routing.NewPosition(3, 3)
	log, _, err := Open(fs, "log", Retention{})
	require.NoError(t, err)
	var batches [4]Batch
	batches[0].Reset(id, routing.InitialPosition)
	batches[0].SetHardState(id, raft.HardState{Term: 2, Commit: 1})
	batches[0].Append(id, []raft.Entry{{Position: replaced}})
	batches[1].Append(id, []raft.Entry{{Position: replacement, Data: []byte("lost entry")}})
	batches[2].SetHardState(id, raft.HardState{Term: 4, Commit: 2})
	batches[3].Append(id, []raft.Entry{{Position: last}})
	for index := range batches {
		_, err := log.Write(&batches[index], index == 0)
		require.NoError(t, err)
	}
	require.NoError(t, log.Close())

	intact, err := ReadIntact(fs, "log")
	require.NoError(t, err)
	require.Equal(t, []routing.Position{routing.InitialPosition, replacement}, intact.Groups[id].Committed)
	require.Equal(t, replacement, intact.Groups[id].Entries[2].Previous)
	require.Equal(t, replaced, intact.Groups[id].Acknowledged, "the entries of term 3 were not synced in that term")

	names, err := fs.List("log")
	require.NoError(t, err)
	file, err := fs.OpenReadWrite(fs.PathJoin("log", names[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content, readErr := io.ReadAll(file)
	_, writeErr := file.WriteAt([]byte("LOST"), int64(bytes.Index(content, []byte("lost entry"))))
	require.NoError(t, errors.Join(readErr, writeErr, file.Close()))

	intact, err = ReadIntact(fs, "log")
	require.NoError(t, err)
	require.True(t, intact.HasLostFrames)
	require.Equal(t, []routing.Position{routing.InitialPosition}, intact.Groups[id].Committed)
	require.Equal(t, []IntactEntry{{raft.Entry{Position: replaced}, routing.InitialPosition}, {Entry: raft.Entry{Position: last}}}, intact.Groups[id].Entries)
}
