package backup_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
)

// steppingRepository calls beforeWrite before each listing too.
type steppingRepository struct{ racingRepository }

func (r steppingRepository) List(ctx context.Context, directory string) (map[string]int64, error) {
	r.beforeWrite()
	return r.Repository.List(ctx, directory)
}

// startCommand returns a function that advances a backup by one request, and reports whether it has more.
// Like a request that is still in flight, a command may stall for any time.
func (f *fixture) startCommand(keepCount int, onSuccess func(*zephyrv1.BackupManifest)) (step func() (struct{}, bool)) {
	step, _ = iter.Pull(func(yield func(struct{}) bool) {
		isCommitting := false
		files := steppingRepository{racingRepository{f.files, func() { _ = isCommitting && yield(struct{}{}) }}}
		job := f.runJobIn(files, []backup.Mode{backup.Incremental, backup.Full}[f.random.IntN(2)], nil)
		isCommitting = true
		manifest, err := job.Commit(f.t.Context())
		if err != nil {
			require.ErrorIs(f.t, err, backup.ErrConflict)
			return
		}
		onSuccess(manifest)
		require.NoError(f.t, backup.Prune(f.t.Context(), files, manifest, keepCount))
	})
	return step
}

func TestInterleavedCommandsKeepEverySuccessfulBackup(t *testing.T) {
	for keepCount := range 3 {
		t.Run(fmt.Sprint("keep ", keepCount), func(t *testing.T) {
			const keyCount, commandCount = 20, 150
			f, successes, newestNumber := newFixture(t, uint64(keepCount), keyCount), map[uint32]map[string]string{}, uint32(0)
			var commands []func() (struct{}, bool)
			for startedCount := 0; startedCount < commandCount || len(commands) > 0; {
				if index := f.random.IntN(3); index < len(commands) {
					for range 1 + f.random.IntN(5) {
						if _, hasMore := commands[index](); !hasMore {
							commands = slices.Delete(commands, index, index+1)
							break
						}
					}
				} else if startedCount++; startedCount <= commandCount {
					f.writeKey(f.random.IntN(keyCount), false)
					expected := maps.Clone(f.records)
					commands = append(commands, f.startCommand(keepCount, func(manifest *zephyrv1.BackupManifest) {
						require.Greater(t, manifest.Number, newestNumber)
						successes[manifest.Number], newestNumber = expected, manifest.Number
					}))
					commands[len(commands)-1]()
				}
				if newestNumber > 0 { // Each write adds a garbage record, so a later backup has more records.
					require.GreaterOrEqual(t, len(f.readBackup(0)), len(successes[newestNumber]))
				}
			}
			require.Greater(t, len(successes), commandCount/10)
			for number := range successes {
				if _, err := backup.FindManifest(t.Context(), f.files, number); keepCount == 0 || err == nil {
					f.requireBackup(number, successes[number])
				}
			}
		})
	}
}

func TestLateManifestOfAnInterruptedBackupIsNoBackup(t *testing.T) {
	f := newFixture(t, 1, 100)
	f.backUp()
	f.writeKey(1, false)
	writeCount := 0
	_, err := f.runJobIn(racingRepository{f.files, func() {
		if writeCount++; writeCount == 2 {
			f.writeKey(2, false)
			require.NoError(t, backup.Prune(t.Context(), f.files, f.backUp(), 0))
		}
	}}, backup.Incremental, nil).Commit(t.Context())
	require.ErrorIs(t, err, backup.ErrConflict)
	_, err = backup.FindManifest(t.Context(), f.files, 2)
	require.ErrorContains(t, err, "no backup 2")
	f.requireBackup(0, f.records)
}

func TestLatestCompleteManifestOfOneNumberIsChosen(t *testing.T) {
	f := newFixture(t, 1, 100)
	successful := f.backUp()
	for offset := int64(-8); offset <= 8; offset++ {
		failed := proto.CloneOf(successful)
		if failed.StartedAt.Seconds += offset; offset > 0 {
			failed.Parts[0].Base.Checksum[0]++
		}
		content, err := proto.Marshal(failed)
		require.NoError(t, err)
		require.NoError(t, f.files.Write(t.Context(), fmt.Sprintf("manifests/00000001/%x", xxh3.Hash128(content).Bytes()), content))
	}
	chosen, err := backup.FindManifest(t.Context(), f.files, 0)
	require.NoError(t, err)
	require.True(t, proto.Equal(successful, chosen))
}
