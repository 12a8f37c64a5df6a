package salvage

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

// writeEmptySegments returns a backup without records, whose segments divide the keys of writeState.
func writeEmptySegments(t *testing.T, segmentCount int) *backuptest.Repository {
	ctx, files := t.Context(), &backuptest.Repository{}
	job, err := backup.OpenJob(ctx, files, nil, backup.Full, time.Now())
	require.NoError(t, err)
	bounds := backup.AllBounds()
	for index := range segmentCount {
		if bounds.End = backup.AllBounds().End; index < segmentCount-1 {
			bounds.End = backup.EncodeBound(keys.Encode("bucket", fmt.Sprintf("%06d", (index+1)*keyCount/segmentCount)))
		}
		segment, err := job.StartSegment(ctx, bounds)
		require.NoError(t, err)
		part := &zephyrv1.BackupPart{StartBound: bounds.Start, EndBound: bounds.End, BackupNumber: 1, MayHaveRevisions: true}
		_, err = segment.AddPart(segment.Plan(nil)[0], &zephyrv1.ExportPartResponse{ClusterId: 1, Part: part})
		require.NoError(t, err)
		require.NoError(t, job.FinishSegment(ctx, segment))
		bounds.Start = bounds.End
	}
	_, err = job.Commit(ctx)
	require.NoError(t, err)
	return files
}

func TestSalvageKeepsTheSegmentsOfItsURLAndHasTheSameResult(t *testing.T) {
	const segmentCount = 100
	directory, tables := writeDisk(t)
	info, err := os.Stat(tables[len(tables)/2])
	require.NoError(t, err)
	require.NoError(t, os.Truncate(tables[len(tables)/2], info.Size()*9/10))
	type result struct {
		objectCount uint64
		spans       []ExportedSpan
		unproven    string
	}
	salvageTo := func(files *backuptest.Repository, expectedSegmentCount int) result {
		ctx, config := t.Context(), newConfig(t, vfs.Default, directory)
		config.OpenRepository = files.Open
		source, err := Open(ctx, config)
		require.NoError(t, err)
		defer source.Close()
		summary, err := backupclient.BackUp(ctx, source, files, backupclient.Options{Mode: backup.Partial, Progress: io.Discard})
		require.NoError(t, err)
		manifest, err := backup.FindRootManifest(ctx, files, 0)
		require.NoError(t, err)
		require.Len(t, manifest.Segments, expectedSegmentCount)
		spans, err := source.ListExportedSpans(ctx, files, manifest)
		require.NoError(t, err)
		var unproven strings.Builder
		lineCount, err := source.WriteUnproven(ctx, files, manifest, &unproven)
		require.NoError(t, err)
		require.Greater(t, lineCount, 2*keyCount/segmentCount, "the unproven keys are in several segments")
		return result{summary.ObjectCount, spans, unproven.String()}
	}
	require.Equal(t, salvageTo(&backuptest.Repository{}, 0), salvageTo(writeEmptySegments(t, segmentCount), segmentCount))
}
