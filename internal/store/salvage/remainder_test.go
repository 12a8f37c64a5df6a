package salvage

import (
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// lostEntry stands for an entry that the log lacks.
var lostEntry *wire.Command

func newPut(key string, size uint64) *wire.Write {
	return &wire.Write{Key: keys.Encode("bucket", key), Body: keys.AppendBody(nil, &zephyrv1.PutRequest{Size: size})}
}

// newLocatedPut puts x, always with the same location.
func newLocatedPut(size uint64) *wire.Write {
	return &wire.Write{Key: encodeKey("x"), Body: keys.AppendBody(nil, &zephyrv1.PutRequest{Size: size, Location: []byte("blob")})}
}

func newDelete(key string) *wire.Write {
	return &wire.Write{Key: keys.Encode("bucket", key), IsDelete: true}
}

func withIfAbsent(write *wire.Write) *wire.Write {
	write.IfAbsent = true
	return write
}

func withIfVersion(write *wire.Write, version uint64) *wire.Write {
	write.IfVersion = version
	return write
}

func newEntry(writes ...*wire.Write) *wire.Command {
	return &wire.Command{WitnessEpoch: 1, Writes: writes}
}

// newImportEntry imports objects of size 7.
func newImportEntry(generation uint64, names ...string) *wire.Command {
	load := &wire.Import{Generation: generation}
	for _, name := range names {
		put := newPut(name, 7)
		load.Records, load.LastKey = protowire.AppendBytes(protowire.AppendBytes(load.Records, put.Key), keys.AppendValue(nil, 1, 0, put.Body)), put.Key
	}
	return &wire.Command{Import: load}
}

// salvageLog salvages a disk whose first range has commands. It returns the size of each object, and the keys of
// the garbage records.
func salvageLog(t *testing.T, commands ...*wire.Command) (sizes map[string]uint64, garbage []string) {
	fs, id := vfs.NewMem(), raftlog.GroupID{RangeID: routing.FirstUserRangeID, ReplicaID: 1}
	engine, err := lsm.Open(storage.Options{FS: fs, Directory: "/state", MemoryBytes: memoryBytes})
	require.NoError(t, err)
	_, err = apply.New(engine) // writes the format version
	require.NoError(t, errors.Join(err, engine.Flush(storage.Urgent), engine.Close()))
	log, _, err := raftlog.Open(fs, "/log", raftlog.Retention{})
	require.NoError(t, err)
	var batch raftlog.Batch
	batch.Reset(id, routing.InitialPosition)
	for index, command := range commands {
		if command != lostEntry {
			encoded, err := command.MarshalVT()
			require.NoError(t, err)
			batch.Append(id, []raft.Entry{{Position: routing.InitialPosition + routing.Position(index+1), Data: append([]byte{1}, encoded...)}})
		}
	}
	batch.SetHardState(id, raft.HardState{Commit: routing.InitialPosition.Index() + uint64(len(commands))})
	_, err = log.Write(&batch, true)
	require.NoError(t, errors.Join(err, log.Close()))

	files := &backuptest.Repository{}
	disk, err := Open(t.Context(), Config{FS: fs, Directory: "/", MemoryBytes: memoryBytes, OpenRepository: files.Open, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer disk.Close()
	summary, err := backupclient.BackUp(t.Context(), disk, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)
	require.Len(t, summary.IncompleteSpans, 1)
	sizes = map[string]uint64{}
	require.NoError(t, files.VisitBackup(0, func(storageKey, value []byte) error {
		if keys.IsGarbage(storageKey) {
			garbage = append(garbage, keys.Format(keys.DecodeGarbageKey(storageKey)))
			return nil
		}
		_, key := keys.Decode(storageKey)
		object := &zephyrv1.Object{}
		err := object.UnmarshalVT(value)
		sizes[string(key)] = object.Size
		return err
	}))
	return sizes, garbage
}

func TestConditionalWritesAfterALostEntryAreSkipped(t *testing.T) {
	sizes, _ := salvageLog(t, newEntry(withIfAbsent(newPut("before", 1))), lostEntry,
		newEntry(withIfAbsent(newPut("lock1", 1)), withIfAbsent(newPut("lock2", 1)), withIfVersion(newDelete("before"), 1), newPut("unconditional", 1)),
		newImportEntry(1, "imported"))
	require.Equal(t, map[string]uint64{"before": 1, "unconditional": 1}, sizes)
}

func TestConditionAfterALostEntryIsDecidedByALaterDelete(t *testing.T) {
	sizes, _ := salvageLog(t, lostEntry, newEntry(newDelete("a"), newDelete("b"), newDelete("c")),
		newEntry(withIfAbsent(newPut("a", 1)), withIfAbsent(newPut("a", 2)), withIfVersion(newPut("b", 1), 5)),
		lostEntry, newEntry(withIfAbsent(newPut("c", 1))))
	require.Equal(t, map[string]uint64{"a": 1}, sizes)
}

func TestOutdatedValueIsNotEnqueuedAfterALostEntry(t *testing.T) {
	outdated, current := newDelete("outdated"), newDelete("current")
	outdated.EnqueuePrevious, current.EnqueuePrevious = true, true
	_, garbage := salvageLog(t, newEntry(newPut("outdated", 1)), lostEntry, newEntry(newPut("current", 1), outdated, current))
	require.Equal(t, []string{"bucket/current"}, garbage)
}

// The lost record has overwritten the delete, which was never committed.
func TestReplayPastALostEntryQueuesNoLiveLocation(t *testing.T) {
	sizes, garbage := salvageLog(t, newEntry(newLocatedPut(1)), newEntry(withEnqueuePrevious(newDelete("x"))), lostEntry, newEntry(newLocatedPut(2)))
	require.Equal(t, map[string]uint64{"x": 2}, sizes)
	require.Empty(t, garbage)
}

func newSecondGeneration() *wire.Change {
	d := newFirstRange()
	d.Generation++
	return &wire.Change{BaseGeneration: 1, Range: d}
}

func TestRejectedEntryAfterALostEntryIsSkipped(t *testing.T) {
	change, accepted := newSecondGeneration(), newEntry(newPut("accepted", 1))
	change.Range.WitnessEpoch, accepted.WitnessEpoch = 2, 2
	sizes, _ := salvageLog(t, lostEntry, &wire.Command{Change: change}, newEntry(newPut("rejected", 1)), accepted)
	require.Equal(t, map[string]uint64{"accepted": 1}, sizes)
}

// newMissedImport loads the keys from m1 to m9, with the version 100, from files that the disk lacks.
func newMissedImport() *wire.Command {
	files := &wire.ImportedFiles{UploadId: 1, MinVersion: 100, FirstKey: keys.Encode("bucket", "m1")}
	return &wire.Command{Change: newSecondGeneration(), Import: &wire.Import{Generation: 1, Files: files, LastKey: keys.Encode("bucket", "m9"), MaxVersion: 100}}
}

func TestConditionsBesideUnknownKeys(t *testing.T) {
	for name, test := range map[string]struct {
		commands []*wire.Command
		expected map[string]uint64
	}{
		"an unknown key decides nothing": {
			[]*wire.Command{newEntry(withIfAbsent(newPut("m1", 1))), newImportEntry(2, "a", "m2", "z")},
			map[string]uint64{"a": 7, "old": 1, "z": 7},
		},
		"a write makes its key known": {
			[]*wire.Command{newEntry(newPut("m1", 1), newDelete("m2"), withIfVersion(newPut("m1", 2), 101), withIfAbsent(newPut("m2", 3)))},
			map[string]uint64{"m1": 2, "m2": 3, "old": 1},
		},
		"an earlier version stays exact": {
			[]*wire.Command{newEntry(withIfAbsent(newPut("m1", 1)), withIfVersion(newPut("old", 2), 1), withIfVersion(newPut("old", 3), 1))},
			map[string]uint64{"old": 2},
		},
		"a condition shows that the unknown put has applied": {
			[]*wire.Command{newEntry(withIfAbsent(newPut("m1", 1)), newPut("a", 1), withIfVersion(newPut("a", 2), 102), withIfVersion(newDelete("a"), 102))},
			map[string]uint64{"a": 2, "old": 1},
		},
		"a condition shows that the unknown put was refused": {
			[]*wire.Command{newEntry(withIfAbsent(newPut("m1", 1)), newPut("a", 1), withIfVersion(newPut("a", 2), 101)), newEntry(withIfVersion(newDelete("a"), 102))},
			map[string]uint64{"old": 1},
		},
		"two puts may have had the version": {
			[]*wire.Command{newEntry(withIfAbsent(newPut("m1", 1)), newPut("a", 1), newPut("a", 2), withIfVersion(newDelete("a"), 102), withIfAbsent(newPut("a", 3)))},
			map[string]uint64{"a": 2, "old": 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			sizes, _ := salvageLog(t, append([]*wire.Command{newEntry(newPut("old", 1)), newMissedImport()}, test.commands...)...)
			require.Equal(t, test.expected, sizes)
		})
	}
}
