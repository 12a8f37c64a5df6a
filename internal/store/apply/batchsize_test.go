package apply

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// newExpandingWrites returns writes of a few KiB, each of which stores its key of 1,000 bytes 256 times.
func newExpandingWrites(number int) []*wire.Write {
	var attachments []*zephyrv1.AttachmentWrite
	var revisions []*zephyrv1.ObjectRevision
	for index := range 256 {
		attachments = append(attachments, &zephyrv1.AttachmentWrite{Name: fmt.Sprint(index), Action: putAction})
		revisions = append(revisions, &zephyrv1.ObjectRevision{Revision: uint64(index + 1)})
	}
	key := fmt.Sprint(number, strings.Repeat("k", 1000))
	acknowledgement := &wire.Write{Key: newAttachmentWrite(key).Key}
	writeop.EncodeChangeAck(acknowledgement, revisions)
	return []*wire.Write{newAttachmentWrite(key, attachments...), acknowledgement}
}

func TestBatchIsFullByWhatItsWritesStore(t *testing.T) {
	for kind := range 2 {
		s := newVersionedStore(t)
		batch := s.NewBatch()
		for number := 0; !batch.IsFull(); number++ {
			require.Less(t, number, 10)
			write := newExpandingWrites(number)[kind]
			require.Greater(t, writeop.CountBytes(write), 256*1000)
			s.applyToBatch(batch, 1, newCommand(write))
		}
		batch.Abort()
	}
}

// measuringEngine records the size of its largest commit.
type measuringEngine struct {
	storage.Engine
	maxWriteCount int
}

func (e *measuringEngine) Commit(batch storage.Batch) error {
	e.maxWriteCount = max(e.maxWriteCount, len(batch.Writes))
	return e.Engine.Commit(batch)
}

func TestLogTailIsAppliedInBoundedBatches(t *testing.T) {
	source, engine := newStore(t), &measuringEngine{Engine: openMemoryStore(t, vfs.NewCrashableMem()).engine}
	machine, err := New(engine)
	require.NoError(t, err)
	snapshot := source.takeSnapshot(1)
	defer snapshot.Close()
	writer, err := machine.NewSnapshotWriter(snapshot.GetState(), clusterversion.Latest)
	require.NoError(t, err)
	chunk, err := snapshot.NextChunk(testChunkBytes)
	require.NoError(t, err)
	for number := range 20 {
		command := newCommand(newExpandingWrites(number)[0])
		data, err := command.MarshalVT()
		require.NoError(t, err)
		chunk.LogTail = AppendTailEntry(chunk.LogTail, routing.Position(source.applyCommand(1, command).State.AppliedPosition), data)
	}
	require.NoError(t, writer.Add(chunk))
	require.NoError(t, writer.Install(nil))
	require.True(t, source.states[1].EqualVT(writer.GetState()))
	require.Less(t, engine.maxWriteCount, 10*256)
	expected, _ := source.computeChecksum(1)
	actual, _ := (&testStore{StateMachine: machine, t: t}).computeChecksum(1)
	require.Equal(t, expected, actual)
}
