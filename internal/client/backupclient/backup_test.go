package backupclient

import (
	"context"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
)

// listedSource has empty ranges, of which only the healthy ones can be read.
type listedSource []*zephyrv1.RangeStatus

func (s listedSource) ListRanges(context.Context) ([]*zephyrv1.RangeStatus, error) { return s, nil }

func (listedSource) ExportPart(_ context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	if listed.GetState() != "healthy" {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	part := &zephyrv1.BackupPart{StartBound: request.StartBound, EndBound: request.EndBound, BackupNumber: request.BackupNumber}
	return &zephyrv1.ExportPartResponse{Part: part}, nil
}

func TestOutdatedRangeDoesNotHideAHealthyOne(t *testing.T) {
	source := listedSource{
		{StartKey: userStart, EndKey: userEnd, Generation: 9, State: "healthy"},
		{StartKey: []byte("b"), EndKey: []byte("c"), Generation: 3, State: "unavailable"},
	}
	summary, err := BackUp(t.Context(), source, &backuptest.Repository{}, Options{Mode: backup.Partial, Progress: io.Discard})
	require.NoError(t, err)
	require.Empty(t, summary.MissingSpans)
}

func TestBackupWithMissingSpansDeletesNoEarlierOne(t *testing.T) {
	files := &backuptest.Repository{}
	for range 2 {
		_, err := BackUp(t.Context(), listedSource{}, files, Options{Mode: backup.Partial, KeepCount: 1, Progress: io.Discard})
		require.NoError(t, err)
	}
	_, err := backup.FindManifest(t.Context(), files, 1)
	require.NoError(t, err)
}

// emptyAdmin lists no range.
type emptyAdmin struct {
	zephyrv1connect.AdminServiceClient
}

func (emptyAdmin) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	return connect.NewResponse(&zephyrv1.ListRangesResponse{}), nil
}

func TestClusterDoesNotSupersedeTheSalvageOfAnUnknownOne(t *testing.T) {
	files, options := &backuptest.Repository{}, Options{Mode: backup.Partial, Progress: io.Discard}
	_, err := BackUp(t.Context(), listedSource{}, files, options)
	require.NoError(t, err)
	_, err = BackUp(t.Context(), Cluster{Admin: emptyAdmin{}, Timeout: time.Minute, SkipsOutages: true}, files, options)
	require.ErrorContains(t, err, "unknown cluster")
}

// overtakenSource fails an export after another backup has finished, as if that had deleted its directory.
type overtakenSource struct {
	listedSource
	files *backuptest.Repository
}

func (s overtakenSource) ExportPart(ctx context.Context, _ *zephyrv1.ExportPartRequest, _ *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	_, err := BackUp(ctx, s.listedSource, s.files, Options{Mode: backup.Partial, Progress: io.Discard})
	return nil, connect.NewError(connect.CodeFailedPrecondition, err)
}

func TestOvertakenBackupReportsTheConflictAndNoFailedCondition(t *testing.T) {
	files := &backuptest.Repository{}
	_, err := BackUp(t.Context(), overtakenSource{files: files}, files, Options{Progress: io.Discard})
	require.ErrorIs(t, err, backup.ErrConflict)
	require.NotEqual(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
}
