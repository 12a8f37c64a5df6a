package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/keys"
	"github.com/zephyrline/zephyr/internal/routing"
)

func TestTryGetAnswersOnlyForFlushedKeys(t *testing.T) {
	s := newStore(t)
	key := formatKey(0)
	requireRead := func(expectedVersion uint64, isFlushed bool) {
		t.Helper()
		require.Equal(t, expectedVersion, keys.GetVersion(s.getValue(key)))
		_, isKnown := s.TryGet(key)
		require.Equal(t, isFlushed, isKnown)
		require.NoError(t, s.Flush())
	}
	s.writeSequence(1, false)
	requireRead(1, false)
	requireRead(1, true)

	s.applyWrites(1, &wire.Write{Key: key, Body: make([]byte, deterministicMemTableBytes)})
	require.EqualValues(t, 2, keys.GetVersion(s.getValue(key)))

	batch := s.NewBatch()
	batch.DestroyRange(s.states[1].Range, 1, true)
	require.NoError(t, batch.Commit())
	requireRead(0, false)
	require.Nil(t, s.getValue(key))
}

// TestReadsSeeCommitsDuringBackgroundFlushes has each worker overwrite and read back its own range.
func TestReadsSeeCommitsDuringBackgroundFlushes(t *testing.T) {
	const workerCount, keyCount, roundCount = 3, 50, 2000
	s := openStore(t, Options{FS: vfs.NewMem(), Directory: testDirectory, MemTableBytes: 256 << 10})
	defer func() { require.NoError(t, s.Close()) }()
	var workers errgroup.Group
	for worker := range uint64(workerCount) {
		bucket := fmt.Sprint("bucket", worker)
		s.createRange(newDescriptor(worker+1, bucket, bucket+"\x01"))
		state := s.states[worker+1]
		workers.Go(func() error {
			var versions [keyCount]uint64
			for round := range roundCount {
				index := round % keyCount
				write := &wire.Write{Key: keys.Encode(bucket, fmt.Sprint(index)), Body: make([]byte, 4000), IfVersion: versions[index]}
				batch := s.NewBatch()
				outcome, err := batch.Apply(state, routing.Position(state.AppliedPosition+1), newCommand(write), nil, true)
				if err != nil {
					return err
				}
				if code := outcome.Results[0].Code; code != wire.Code_CODE_UNSPECIFIED {
					batch.Abort()
					return fmt.Errorf("round %d did not read version %d: %v", round, versions[index], code)
				}
				state, versions[index] = outcome.State, outcome.Results[0].Version
				if err := batch.Commit(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	require.Positive(t, s.recentWrites.flushedSequence.Load())
}
