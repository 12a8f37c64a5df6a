package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestTryGetAnswersBeforeAndAfterFlush(t *testing.T) {
	s := newStore(t)
	key := formatKey(0)
	requireVersion := func(expectedVersion uint64) {
		t.Helper()
		value, isKnown := s.TryGet(key)
		require.True(t, isKnown)
		require.Equal(t, expectedVersion, keys.GetVersion(value))
	}
	for index, body := range [][]byte{nil, make([]byte, deterministicMemTableBytes)} {
		s.applyWrites(1, &wire.Write{Key: key, Body: body})
		requireVersion(uint64(index + 1))
		require.NoError(t, s.Flush())
		requireVersion(uint64(index + 1))
	}

	batch := s.NewBatch()
	batch.DestroyRange(s.states[1].Range, 1, true)
	require.NoError(t, batch.Commit())
	requireVersion(0)
	require.NoError(t, s.Flush())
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
	require.Positive(t, s.db.Metrics().Flush.Count)
}

// TestReadersMatchModelAcrossMemTables fills small memtables faster than they are flushed, so that
// readers merge several of them, and keeps each reader open while its memtables are replaced.
func TestReadersMatchModelAcrossMemTables(t *testing.T) {
	const keyCount = 500
	s := openStore(t, Options{FS: vfs.NewMem(), Directory: testDirectory, MemTableBytes: 16 << 10})
	defer func() { require.NoError(t, s.Close()) }()
	s.createRange(newDescriptor(1, keys.UserStart, keys.UserEnd))
	random, versions, maxTableCount := rand.New(rand.NewPCG(1, 2)), map[string]uint64{}, 0
	for range 100 {
		reader, err := s.NewReader()
		require.NoError(t, err)
		expected, actual := maps.Clone(versions), map[string]uint64{}
		maxTableCount = max(maxTableCount, len(reader.pinned))

		for range random.IntN(150) {
			index := random.IntN(keyCount)
			key := formatKey(index)
			if random.IntN(50) == 0 {
				batch, end := s.NewBatch(), formatKey(index+1+random.IntN(50))
				batch.DestroyRange(newDescriptor(2, string(key), string(end)), 0, true)
				require.NoError(t, batch.Commit())
				maps.DeleteFunc(versions, func(other string, _ uint64) bool { return string(key) <= other && other < string(end) })
			} else if version := s.applyWrites(1, &wire.Write{Key: key, IsDelete: random.IntN(3) == 0})[0].Version; version != 0 {
				versions[string(key)] = version
			} else {
				delete(versions, string(key))
			}
			key = formatKey(random.IntN(keyCount))
			require.Equal(t, versions[string(key)], keys.GetVersion(s.getValue(key)))
		}

		require.NoError(t, reader.ScanRaw([]byte(keys.UserStart), []byte(keys.UserEnd), func(key, value []byte) {
			require.NotContains(t, actual, string(key))
			actual[string(key)] = keys.GetVersion(value)
		}))
		reader.Close()
		require.Equal(t, expected, actual)
	}
	t.Logf("readers merged up to %d memtables", maxTableCount)
}
