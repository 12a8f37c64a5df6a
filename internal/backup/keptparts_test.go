package backup_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// countingRepository counts the bytes that are read from it, apart from manifests.
type countingRepository struct {
	repository.Repository
	readBytes atomic.Int64
}

func (r *countingRepository) Read(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	content, err := r.Repository.Read(ctx, name, buffer)
	if !strings.HasPrefix(name, "manifest") {
		r.readBytes.Add(int64(len(content)))
	}
	return content, err
}

// runPartialJob skips the keys from firstSkippedIndex on. It returns the bytes that the job, and not an export, has read.
func (f *fixture) runPartialJob(firstSkippedIndex int) (manifest *zephyrv1.BackupManifest, readBytes int64) {
	ctx, files := f.t.Context(), &countingRepository{Repository: f.files}
	root, err := backup.OpenJob(ctx, files, nil, backup.Partial, time.Unix(1, 0))
	require.NoError(f.t, err)
	require.True(f.t, root.KeepsPreviousParts())
	root.TrustExports()
	job, err := root.StartSegment(ctx, backup.AllBounds())
	require.NoError(f.t, err)
	for _, request := range job.Plan([][]byte{getKey(firstSkippedIndex)}) {
		if key, _ := backup.DecodeBound(request.StartBound); string(key) >= string(getKey(firstSkippedIndex)) {
			job.Skip(request, backup.UnavailableError{EndBound: request.EndBound})
			continue
		}
		for request != nil {
			request, err = job.AddPart(request, &zephyrv1.ExportPartResponse{ClusterId: 1, Part: f.exportPart(request)})
			require.NoError(f.t, err)
		}
	}
	require.NoError(f.t, root.FinishSegment(ctx, job))
	return f.commit(root), files.readBytes.Load()
}

func countBaseBytes(manifest *zephyrv1.BackupManifest) (byteCount int64) {
	for _, part := range manifest.Parts {
		byteCount += int64(part.Base.GetSize())
	}
	return byteCount
}

// See journal/bugs/salvage-verifies-in-one-process.md.
func TestPartialBackupOfAClusterReadsOnlyThePartsThatItSkips(t *testing.T) {
	const keyCount = 8000
	f := newFixture(t, 1, keyCount)
	totalBytes := countBaseBytes(f.backUp())
	manifest, readBytes := f.runPartialJob(keyCount * 9 / 10)
	require.Greater(t, readBytes, totalBytes/20)
	require.Less(t, readBytes, totalBytes/3)
	f.requireBackup(manifest.Number, f.records)
}

func TestPartialBackupOfAClusterKeepsAndReusesNoDamagedPart(t *testing.T) {
	const keyCount, firstSkippedIndex = 2000, 1200
	f := newFixture(t, 1, keyCount)
	f.damageFiles(f.backUp().Number)
	manifest, _ := f.runPartialJob(firstSkippedIndex)
	require.Len(t, backup.ListGaps(manifest.Parts), 1)
	require.Len(t, f.readBackup(manifest.Number), firstSkippedIndex)
}
