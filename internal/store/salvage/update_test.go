package salvage

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/layout"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// writeObjectDisk returns a disk whose only object has version 5 and revision, which is also the range's counter.
func writeObjectDisk(t *testing.T, revision uint64) (directory string) {
	directory = t.TempDir()
	engine, err := lsm.Open(storage.Options{Zones: layout.Zones, Directory: filepath.Join(directory, incarnationName, "state"), MemoryBytes: memoryBytes})
	require.NoError(t, err)
	machine, err := apply.New(engine)
	require.NoError(t, err)
	d, batch := &wire.Descriptor{RangeId: routing.FirstUserRangeID, Generation: 1, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}, machine.NewBatch()
	batch.CreateRange(&wire.RangeState{Range: d, LastVersion: revision})
	value := keys.AppendRevisedValue(nil, 5, revision, 0, keys.AppendBody(nil, &zephyrv1.PutRequest{Attributes: []byte("cold")}))
	require.NoError(t, errors.Join(
		batch.Commit(), engine.Commit(storage.Batch{Writes: []storage.Write{{Key: keys.Encode("bucket", "key"), Value: value}}}), engine.Flush(storage.Urgent), engine.Close()))
	return directory
}

// The backup includes the object's version, but not its last revision.
func TestUpdatedObjectWithoutAStateIsUnproven(t *testing.T) {
	older, newer := writeObjectDisk(t, 6), writeObjectDisk(t, 9)
	manifests, err := filepath.Glob(filepath.Join(newer, incarnationName, "state", "TREE-*"))
	require.NoError(t, errors.Join(err, os.Remove(manifests[0])))
	config, files := newConfig(t, vfs.Default, older, newer), &backuptest.Repository{}
	config.OpenRepository = files.Open
	source, err := Open(t.Context(), config)
	require.NoError(t, err)
	defer source.Close()
	_, err = backupclient.BackUp(t.Context(), source, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)
	manifest, err := backup.FindManifest(t.Context(), files, 0)
	require.NoError(t, err)
	var output bytes.Buffer
	lineCount, err := source.WriteUnproven(t.Context(), files, manifest, &output)
	require.NoError(t, err)
	require.Equal(t, 1, lineCount)
	require.NoError(t, unproven.VisitLines(&output, func(line *unproven.Line) error {
		write, isDecided := line.FindLastEffective()
		require.True(t, isDecided)
		require.Equal(t, []uint64{5, 6, 9}, []uint64{line.BackupVersion, line.BackupRevision, write.Revision})
		require.Equal(t, "cold", string(line.NewPutRequest(write).Attributes))
		return nil
	}))
}

// A salvage orders a stored object among the logged writes by its modified_at, unless the object has a revision.
func TestPutWithModifiedAtStoresItsRevision(t *testing.T) {
	logged := &wire.Write{Key: keys.Encode("bucket", "key")}
	writeop.EncodePut(logged, &zephyrv1.PutRequest{ModifiedAt: &timestamppb.Timestamp{Seconds: 1}})
	object := writeop.Decode(logged).Evaluate(&writeop.Evaluation{LastVersion: 8}, &wire.WriteResult{})[0]
	_, stored, err := describeRecord(logged.Key, keys.AppendRevisedValue(nil, object.Version, object.Revision, object.ModifiedUnixNanoseconds, object.Body), false)
	require.NoError(t, err)
	_, isDecided := (&unproven.Line{BackupVersion: 5, Writes: []unproven.Write{stored, {Operation: unproven.Delete}}}).FindLastEffective()
	require.False(t, isDecided)
}

func TestLoggedWritesKeepTheirVersionFields(t *testing.T) {
	marker, removal := &wire.Write{Key: keys.Encode("bucket", "key")}, &wire.Write{Key: keys.Encode("bucket", "key")}
	writeop.EncodeDelete(marker, &zephyrv1.DeleteRequest{Versioning: zephyrv1.Versioning_VERSIONING_ENABLED, SourceVersion: "id"})
	writeop.EncodeDeleteVersion(removal, &zephyrv1.DeleteVersionRequest{NullVersion: true})
	var writes []unproven.Write
	require.NoError(t, visitWrites(&wire.Command{Writes: []*wire.Write{marker, removal}}, func(_ []byte, write unproven.Write) error {
		writes = append(writes, write)
		return nil
	}))
	require.Equal(t, []unproven.Write{
		{Operation: unproven.Delete, Versioning: "VERSIONING_ENABLED", SourceVersion: "id"}, {Operation: unproven.DeleteVersion, NullVersion: true},
	}, writes)
}

func TestLoggedUpdateKeepsItsFields(t *testing.T) {
	logged := &wire.Write{Key: keys.Encode("bucket", "key")}
	writeop.EncodeUpdate(logged, &zephyrv1.UpdateRequest{
		Location: []byte("new"), SetMetadata: map[string]string{"a": "1"}, RemoveMetadata: []string{"b"}, IfLocation: []byte("old"), IfRevision: new(uint64(7)),
	})
	var writes []unproven.Write
	require.NoError(t, visitWrites(&wire.Command{Writes: []*wire.Write{logged}}, func(_ []byte, write unproven.Write) error {
		writes = append(writes, write)
		return nil
	}))
	require.Equal(t, []unproven.Write{{
		Operation: unproven.Update, Location: []byte("new"), UserMetadata: map[string]string{"a": "1"}, RemoveMetadata: []string{"b"}, IfLocation: []byte("old"), IfRevision: 7,
	}}, writes)
}
