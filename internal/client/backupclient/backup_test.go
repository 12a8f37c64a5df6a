package backupclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/metrics"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/repository"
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

func TestBackupWithOlderSpansIsIncomplete(t *testing.T) {
	files, options := &backuptest.Repository{}, Options{Mode: backup.Partial, KeepCount: 1, Progress: io.Discard}
	for _, state := range []string{"healthy", "unavailable"} {
		source := listedSource{{StartKey: userStart, EndKey: []byte("m"), State: "healthy"}, {StartKey: []byte("m"), EndKey: userEnd, State: state}}
		_, err := BackUp(t.Context(), source, files, options)
		require.NoError(t, err)
	}
	verify := func(number uint32, allowsGaps bool) error {
		_, err := Restore(t.Context(), files, RestoreOptions{Number: number, AllowsGaps: allowsGaps, IsVerificationOnly: true, Progress: io.Discard})
		return err
	}
	assert.NoError(t, verify(1, false), "the last complete backup must remain")
	assert.ErrorContains(t, verify(2, false), "backup 2 is incomplete: it has 1 spans only from earlier backups")
	assert.NoError(t, verify(2, true))
}

// emptyAdmin lists no range.
type emptyAdmin struct {
	zephyrv1connect.AdminServiceClient
}

func (emptyAdmin) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	return connect.NewResponse(&zephyrv1.ListRangesResponse{}), nil
}

func TestClusterDoesNotSupersedeTheSalvageOfAnUnknownOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, options := &backuptest.Repository{}, Options{Mode: backup.Partial, Progress: io.Discard}
		_, err := BackUp(t.Context(), listedSource{}, files, options)
		require.NoError(t, err)
		_, err = BackUp(t.Context(), Cluster{Admin: emptyAdmin{}, Timeout: time.Minute, SkipsOutages: true}, files, options)
		require.ErrorContains(t, err, "unknown cluster")
	})
}

// listingsAdmin returns each of listings in turn, and then repeats the last one. It exports every span.
type listingsAdmin struct {
	zephyrv1connect.AdminServiceClient
	listings [][]*zephyrv1.RangeStatus
}

func (a *listingsAdmin) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	ranges := slices.Clone(a.listings[0])
	a.listings = a.listings[min(1, len(a.listings)-1):]
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: ranges}), nil
}

func (*listingsAdmin) ExportPart(ctx context.Context, request *connect.Request[zephyrv1.ExportPartRequest]) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	response, err := listedSource{}.ExportPart(ctx, request.Msg, &zephyrv1.RangeStatus{State: "healthy"})
	return connect.NewResponse(response), err
}

// restartingAdmin refuses the first connection.
type restartingAdmin struct {
	listingsAdmin
	hasRefused bool
}

func (a *restartingAdmin) ListRanges(ctx context.Context, request *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	if !a.hasRefused {
		a.hasRefused = true
		return nil, connect.NewError(connect.CodeUnavailable, syscall.ECONNREFUSED)
	}
	return a.listingsAdmin.ListRanges(ctx, request)
}

func TestSegmentListsItsRangesAcrossARestartOfTheEndpoint(t *testing.T) {
	listing := []*zephyrv1.RangeStatus{{StartKey: userStart, EndKey: userEnd, State: "healthy"}}
	source := Cluster{Admin: &restartingAdmin{listingsAdmin: listingsAdmin{listings: [][]*zephyrv1.RangeStatus{listing}}}, Timeout: time.Minute}
	ranges, err := source.ListRanges(t.Context())
	require.NoError(t, err)
	require.Equal(t, listing, ranges)
}

func TestPartialBackupSkipsOnlyTheKeysThatStayUnavailable(t *testing.T) {
	newListing := func(leftState, rightState string) []*zephyrv1.RangeStatus {
		return []*zephyrv1.RangeStatus{{StartKey: userStart, EndKey: []byte("m"), State: leftState}, {StartKey: []byte("m"), EndKey: userEnd, State: rightState}}
	}
	healthy := newListing("healthy", "healthy")
	for name, test := range map[string]struct {
		listings         [][]*zephyrv1.RangeStatus
		missingSpanCount int
	}{
		"an unreported child":      {[][]*zephyrv1.RangeStatus{healthy[:1], healthy[:1], healthy}, 0},
		"a split in every listing": {[][]*zephyrv1.RangeStatus{newListing("unavailable", "healthy"), newListing("healthy", "unavailable")}, 0},
		"an outage":                {[][]*zephyrv1.RangeStatus{newListing("healthy", "unavailable")}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := Cluster{Admin: &listingsAdmin{listings: test.listings}, Timeout: time.Minute, SkipsOutages: true}
			summary, err := BackUp(t.Context(), source, &backuptest.Repository{}, Options{Mode: backup.Partial, Progress: io.Discard})
			require.NoError(t, err)
			require.Len(t, summary.MissingSpans, test.missingSpanCount, name)
		})
	}
}

// failingAdmin fails each export with err.
type failingAdmin struct {
	listingsAdmin
	err error
}

func (a *failingAdmin) ExportPart(context.Context, *connect.Request[zephyrv1.ExportPartRequest]) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	return nil, a.err
}

func TestPartialBackupSkipsNoRangeForAFailedEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backUp := func(state string, exportErr error) (*Summary, error) {
			listings := [][]*zephyrv1.RangeStatus{{{StartKey: userStart, EndKey: userEnd, State: state}}}
			source := Cluster{Admin: &failingAdmin{listingsAdmin{listings: listings}, exportErr}, Timeout: time.Minute, SkipsOutages: true}
			return BackUp(t.Context(), source, &backuptest.Repository{}, Options{Mode: backup.Partial, Progress: io.Discard})
		}
		for code, cause := range map[connect.Code]error{connect.CodeUnavailable: syscall.ECONNREFUSED, connect.CodeDeadlineExceeded: context.DeadlineExceeded} {
			for _, state := range []string{"healthy", "leaderless"} {
				_, err := backUp(state, connect.NewError(code, cause))
				require.ErrorIs(t, err, cause)
			}
		}
		busyErr := connect.NewWireError(connect.CodeUnavailable, errors.New("the store is writing other parts of a backup"))
		_, err := backUp("healthy", busyErr)
		require.ErrorIs(t, err, busyErr)
		summary, err := backUp("leaderless", connect.NewWireError(connect.CodeUnavailable, errors.New("range 1 has no leader")))
		require.NoError(t, err)
		require.Len(t, summary.MissingSpans, 1)
	})
}

func TestPartialBackupTriesARangeThatLacksOnlyItsWitnessesAndAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newAdmin := func(downNodes ...string) *listingsAdmin {
			return &listingsAdmin{listings: [][]*zephyrv1.RangeStatus{{{
				StartKey: userStart, EndKey: userEnd, State: "unavailable", Voters: []string{"s1", "s2", "s3"}, Witnesses: []string{"w1", "w2"}, DownNodes: downNodes,
			}}}}
		}
		countMissingSpans := func(admin zephyrv1connect.AdminServiceClient) int {
			source := Cluster{Admin: admin, Timeout: time.Minute, SkipsOutages: true}
			summary, err := BackUp(t.Context(), source, &backuptest.Repository{}, Options{Mode: backup.Partial, Progress: io.Discard})
			require.NoError(t, err)
			return len(summary.MissingSpans)
		}
		require.Zero(t, countMissingSpans(newAdmin("s1", "w1", "w2")))
		require.Equal(t, 1, countMissingSpans(newAdmin("s1", "s2", "w1", "w2")))
		noLeaderErr := connect.NewWireError(connect.CodeUnavailable, errors.New("range 1 has no leader"))
		require.Equal(t, 1, countMissingSpans(&failingAdmin{*newAdmin("s1", "w1", "w2"), noLeaderErr}))
	})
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

// fleetAdmin has rangeCount ranges of partsPerRange parts, which it lists in pages.
type fleetAdmin struct {
	zephyrv1connect.AdminServiceClient
	rangeCount, partsPerRange int
	// exportCount counts the exports, and resumedCount those with a previous part. They fail above maxExportCount, unless that is 0.
	exportCount, resumedCount atomic.Int64
	maxExportCount            int64
}

func (a *fleetAdmin) getKey(partIndex int) []byte {
	switch partIndex {
	case 0:
		return userStart
	case a.rangeCount * a.partsPerRange:
		return userEnd
	}
	return fmt.Appendf(nil, "k%010d", partIndex)
}

func parsePartIndex(key []byte) int {
	index, _ := strconv.Atoi(string(key[1:])) // It is 0 for userStart.
	return index
}

func (a *fleetAdmin) ListRanges(_ context.Context, request *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	response, first := &zephyrv1.ListRangesResponse{}, parsePartIndex(request.Msg.StartKey)/a.partsPerRange
	for index := first; index < min(first+64, a.rangeCount); index++ {
		response.NextKey = a.getKey((index + 1) * a.partsPerRange)
		response.Ranges = append(response.Ranges, &zephyrv1.RangeStatus{
			StartKey: a.getKey(index * a.partsPerRange), EndKey: response.NextKey, Cell: uint32(1 + index%4), Leader: fmt.Sprint(index % 3),
		})
	}
	return connect.NewResponse(response), nil
}

func (a *fleetAdmin) ExportPart(_ context.Context, request *connect.Request[zephyrv1.ExportPartRequest]) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	if a.exportCount.Add(1) > a.maxExportCount && a.maxExportCount > 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("interrupted"))
	}
	if request.Msg.Previous != nil {
		a.resumedCount.Add(1)
	}
	index := parsePartIndex(request.Msg.StartBound)
	return connect.NewResponse(&zephyrv1.ExportPartResponse{ClusterId: 1, Part: &zephyrv1.BackupPart{
		StartBound: request.Msg.StartBound, EndBound: a.getKey(index + 1), BackupNumber: request.Msg.BackupNumber, RangeId: uint64(index), ObjectCount: 1, MayHaveRevisions: true,
	}}), nil
}

func TestSegmentsResumeAndOutlastADamagedManifest(t *testing.T) {
	files, admin := &backuptest.Repository{}, &fleetAdmin{rangeCount: 200, partsPerRange: 3, maxExportCount: 400}
	backUp := func() (*Summary, error) {
		admin.resumedCount.Store(0)
		return BackUp(t.Context(), Cluster{Admin: admin, Timeout: time.Minute}, files, Options{KeepCount: 1, Progress: io.Discard})
	}
	_, err := backUp()
	require.ErrorContains(t, err, "interrupted")
	admin.maxExportCount = 0
	summary, err := backUp()
	require.NoError(t, err)
	require.EqualValues(t, 600, summary.ObjectCount)
	require.Greater(t, admin.resumedCount.Load(), int64(350))

	manifest, err := backup.FindRootManifest(t.Context(), files, 0)
	require.NoError(t, err)
	require.NoError(t, files.Write(t.Context(), fmt.Sprintf("data/00000001/%x", manifest.Segments[1].File.Checksum), make([]byte, manifest.Segments[1].File.Size)))
	_, err = Restore(t.Context(), files, RestoreOptions{IsVerificationOnly: true, Progress: io.Discard})
	require.ErrorContains(t, err, "is damaged")
	_, err = backUp()
	require.NoError(t, err)
	require.EqualValues(t, 600-3*rangesPerSegment, admin.resumedCount.Load())
	_, err = Restore(t.Context(), files, RestoreOptions{IsVerificationOnly: true, Progress: io.Discard})
	require.NoError(t, err)
	sizes, err := files.List(t.Context(), "data")
	require.NoError(t, err)
	require.Len(t, sizes, len(manifest.Segments))
}

// BenchmarkBackupMemory reports the peak heap of a full and an incremental backup of imitated stores, whose parts have no files.
func BenchmarkBackupMemory(b *testing.B) {
	for _, rangeCount := range []int{3700, 37000, 370000} {
		b.Run(fmt.Sprint(rangeCount), func(b *testing.B) {
			files, source := repository.Directory(b.TempDir()), Cluster{Admin: &fleetAdmin{rangeCount: rangeCount, partsPerRange: 8}, Timeout: time.Minute}
			var peakBytes atomic.Uint64
			go func() {
				for sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; b.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
					metrics.Read(sample)
					peakBytes.Store(max(peakBytes.Load(), sample[0].Value.Uint64()))
				}
			}()
			for range 2 {
				_, err := BackUp(b.Context(), source, files, Options{KeepCount: 1, Progress: io.Discard})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(peakBytes.Load())/(1<<20), "live-MiB")
		})
	}
}
