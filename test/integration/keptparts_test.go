package integration

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

// emptyDisks is the source of a salvage that has no key.
type emptyDisks struct{ clusterID uint64 }

func (d emptyDisks) GetClusterID() uint64 { return d.clusterID }

func (emptyDisks) ListRanges(context.Context) ([]*zephyrv1.RangeStatus, error) { return nil, nil }

func (emptyDisks) ExportPart(_ context.Context, request *zephyrv1.ExportPartRequest, _ *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	return nil, backup.UnavailableError{EndBound: request.EndBound}
}

// readCountingRepository counts the reads of the files with baseNames.
type readCountingRepository struct {
	repository.Repository
	baseNames map[string]bool
	readCount atomic.Int64
}

func (r *readCountingRepository) Read(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	if r.baseNames[filepath.Base(name)] {
		r.readCount.Add(1)
	}
	return r.Repository.Read(ctx, name, buffer)
}

func TestStoresVerifyThePartsThatASalvageKeeps(t *testing.T) {
	t.Parallel()
	const partCount = 6
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	for index := range partCount {
		cluster.runCommandLines(fmt.Sprint("split clips/", index), fmt.Sprint("put clips/", index))
	}
	cluster.runCommandLines("backup --to file://" + directory)
	files := &readCountingRepository{Repository: repository.Directory(directory), baseNames: map[string]bool{}}
	manifest, err := backup.FindRootManifest(newContext(t), files, 0)
	require.NoError(t, err)
	require.NoError(t, backup.VisitManifest(newContext(t), files, manifest, backup.AllBounds(), func(part *zephyrv1.BackupPart) error {
		for _, file := range backup.ListFiles(part) {
			files.baseNames[fmt.Sprintf("%x", file.Checksum)] = true
		}
		return nil
	}))
	require.Len(t, files.baseNames, partCount)
	salvageNothing := func(storeDirectory string) (missingSpanCount int, readCount int64) {
		summary, err := backupclient.BackUp(newContext(t), emptyDisks{manifest.ClusterId}, files, backupclient.Options{
			Location: &zephyrv1.BackupLocation{Url: "file://" + storeDirectory}, Mode: backup.Partial, Progress: io.Discard, Timeout: waitTimeout,
			VerifyingCluster: &backupclient.VerifyingCluster{Admin: cluster.admin, Loader: cluster.connectLoader(nil)},
		})
		require.NoError(t, err)
		return len(summary.MissingSpans), files.readCount.Swap(0)
	}
	missingSpanCount, readCount := salvageNothing(directory)
	require.Zero(t, missingSpanCount)
	require.Zero(t, readCount)

	missingSpanCount, readCount = salvageNothing(t.TempDir())
	require.Zero(t, missingSpanCount, "a part that the stores cannot read is intact")
	require.EqualValues(t, partCount, readCount)

	paths, err := filepath.Glob(filepath.Join(directory, "data", "*", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && files.baseNames[filepath.Base(path)] {
			require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("x", len(content))), 0o600))
			break
		}
	}
	missingSpanCount, readCount = salvageNothing(directory)
	require.Equal(t, 1, missingSpanCount)
	require.EqualValues(t, 1, readCount)
	cluster.runCommandLines("restore --verify-only --allow-partial --from file://" + directory)
}
