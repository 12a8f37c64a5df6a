package backupclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
)

// splittingAdmin records the keys of its splits, and the cells of those that have one.
type splittingAdmin struct {
	zephyrv1connect.AdminServiceClient
	mutex     sync.Mutex
	splitKeys []string
	cellByKey map[string]uint32
}

func (a *splittingAdmin) Split(_ context.Context, request *connect.Request[zephyrv1.SplitRequest]) (*connect.Response[zephyrv1.SplitResponse], error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.splitKeys = append(a.splitKeys, string(request.Msg.StartKey)); request.Msg.Cell != 0 {
		a.cellByKey[string(request.Msg.StartKey)] = request.Msg.Cell
	}
	return connect.NewResponse(&zephyrv1.SplitResponse{}), nil
}

func TestScatterMigratesOnceForTheStreamsThatACellLoadsTogether(t *testing.T) {
	const partCount = 2 * 2 * streamsPerCell
	manifest, admin := &zephyrv1.BackupManifest{}, &splittingAdmin{cellByKey: map[string]uint32{}}
	getKey := func(index int) string { return fmt.Sprintf("bucket\x00%02d", index) }
	for index := range partCount {
		manifest.Parts = append(manifest.Parts, &zephyrv1.BackupPart{
			StartBound: backup.EncodeBound([]byte(getKey(index))), EndBound: backup.EncodeBound([]byte(getKey(index + 1))), Base: &zephyrv1.BackupFile{Size: maxStreamBytes},
		})
	}
	loader := newStreamLoader(RestoreOptions{Admin: admin, Loader: &importer.Loader{Timeout: time.Minute}}, nil, manifest, []uint32{1, 2})
	require.NoError(t, loader.scatterStreams(t.Context(), userSpan, partCount*maxStreamBytes, loader.cells))
	require.Equal(t, map[string]uint32{getKey(1): 1, getKey(8): 2, getKey(16): 1, getKey(24): 2}, admin.cellByKey)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(admin.splitKeys))), partCount-1)
}

// lostCellAdmin has the keys below "m" in cell 1, and no answer from incompleteCells. Cells 2 and 3 are lost. It refuses to replace a cell.
type lostCellAdmin struct {
	zephyrv1connect.AdminServiceClient
	incompleteCells []uint32
}

func (lostCellAdmin) LocateKey(context.Context, *connect.Request[zephyrv1.LocateKeyRequest]) (*connect.Response[zephyrv1.LocateKeyResponse], error) {
	return connect.NewResponse(&zephyrv1.LocateKeyResponse{}), nil
}

func (a lostCellAdmin) GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: []*zephyrv1.CellStatus{{Cell: 1, LostCells: []uint32{2, 3}}}}), nil
}

func (a lostCellAdmin) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	response := &zephyrv1.ListRangesResponse{Ranges: []*zephyrv1.RangeStatus{{Cell: 1, StartKey: userStart, EndKey: []byte("m")}}}
	for _, cell := range a.incompleteCells {
		response.IncompleteCells = append(response.IncompleteCells, &zephyrv1.IncompleteCell{Cell: cell})
	}
	return connect.NewResponse(response), nil
}

func (lostCellAdmin) ReplaceCell(context.Context, *connect.Request[zephyrv1.ReplaceCellRequest]) (*connect.Response[zephyrv1.ReplaceCellResponse], error) {
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("the replacement has begun"))
}

func TestBackupThatLacksKeysOfALostCellIsRefusedBeforeItsReplacement(t *testing.T) {
	restoreCell := func(backedUpStart, backedUpEnd []byte, allowsGaps bool, incompleteCells ...uint32) error {
		files, source := &backuptest.Repository{}, listedSource{{StartKey: backedUpStart, EndKey: backedUpEnd, State: "healthy"}}
		_, err := BackUp(t.Context(), source, files, Options{Mode: backup.Partial, Progress: io.Discard})
		require.NoError(t, err)
		_, err = RestoreCell(t.Context(), files, 2, RestoreOptions{
			Admin: lostCellAdmin{incompleteCells: incompleteCells}, AllowsGaps: allowsGaps, Loader: &importer.Loader{Timeout: time.Second}, Progress: io.Discard,
		})
		return err
	}
	require.ErrorContains(t, restoreCell(userStart, []byte("n"), false, 2), "it lacks 1 spans")
	require.ErrorContains(t, restoreCell(userStart, []byte("n"), true, 2), "has begun")
	require.ErrorContains(t, restoreCell([]byte("m"), userEnd, false, 2), "has begun", "it lacks only keys of cell 1")
	require.ErrorContains(t, restoreCell(userStart, []byte("n"), false, 2, 3), "has begun", "the missing keys may be those of cell 3")
	require.ErrorContains(t, restoreCell(userStart, []byte("n"), false, 2, 4), "cell 4 does not answer")
}

func TestScatterOfALostSpanNeedsNoOtherRange(t *testing.T) {
	admin, span := &splittingAdmin{cellByKey: map[string]uint32{}}, storage.Span{Start: []byte("bucket\x00a"), End: []byte("bucket\x00m")}
	loader := newStreamLoader(RestoreOptions{Admin: admin, Loader: &importer.Loader{Timeout: time.Minute}}, nil, &zephyrv1.BackupManifest{}, []uint32{1})
	require.NoError(t, loader.scatterStreams(t.Context(), span, minStreamBytes, loader.cells))
	require.Equal(t, []string{string(span.Start)}, admin.splitKeys)
}

func TestOnlyAnInterruptedRestoreMayHaveKeys(t *testing.T) {
	const marker = 1 << 40
	checkVersions := func(lastVersions ...uint64) error {
		var ranges []*wire.ImportTarget
		for _, lastVersion := range lastVersions {
			ranges = append(ranges, &wire.ImportTarget{LastVersion: lastVersion, GapEnd: []byte("bucket\x00key"), SpanEnd: userEnd})
		}
		return checkEmptiness(ranges, marker)
	}
	require.NoError(t, checkVersions(marker, marker), "interrupted while loading")
	require.NoError(t, checkVersions(marker+1, marker), "interrupted in the last step")
	require.ErrorContains(t, checkVersions(marker+1, marker+1), "it has bucket/key", "complete")
	require.Error(t, checkVersions(marker+2, marker), "in use")
	require.Error(t, checkVersions(7), "never restored")
}

func TestStreamsStartOnlyAtValidBoundaries(t *testing.T) {
	manifest, err := backup.FindManifest(t.Context(), repository.Directory("../../backup/testdata/v1cluster"), 0)
	require.NoError(t, err)
	var streams []stream
	loader := newStreamLoader(RestoreOptions{}, nil, manifest, nil)
	require.NoError(t, loader.visitStreams(t.Context(), userSpan, 1, func(s stream) error {
		streams = append(streams, s)
		return nil
	}))
	require.Greater(t, len(streams), 1)
	var parts []*zephyrv1.BackupPart
	for _, s := range streams {
		key, _ := backup.DecodeBound(s.parts[0].StartBound)
		require.NoError(t, keys.ValidateBoundary(key))
		require.Equal(t, key, s.span.Start)
		parts = append(parts, s.parts...)
	}
	require.True(t, slices.EqualFunc(manifest.Parts, parts, func(a, b *zephyrv1.BackupPart) bool { return proto.Equal(a, b) }))
}

// gappedAdmin lists no range for the keys from "m" to "n", although all cells answer.
type gappedAdmin struct {
	zephyrv1connect.AdminServiceClient
	restoringCell uint32
	replacement   error
}

func (a gappedAdmin) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: []*zephyrv1.RangeStatus{
		{Cell: 1, StartKey: userStart, EndKey: []byte("m"), Leader: "store"}, {Cell: 1, StartKey: []byte("n"), EndKey: userEnd, RestoringCell: a.restoringCell},
	}}), nil
}

func (a gappedAdmin) ReplaceCell(context.Context, *connect.Request[zephyrv1.ReplaceCellRequest]) (*connect.Response[zephyrv1.ReplaceCellResponse], error) {
	return nil, a.replacement
}

func TestUnrelatedGapDoesNotBlockTheRestoreOfACell(t *testing.T) {
	listSpans := func(admin gappedAdmin) ([]storage.Span, error) {
		spans, _, err := listClosedSpans(t.Context(), 2, RestoreOptions{Admin: admin, Loader: &importer.Loader{Timeout: time.Minute}})
		return spans, err
	}
	errUnreported := errors.New("a cell lacks the report of a new range")
	spans, err := listSpans(gappedAdmin{restoringCell: 2, replacement: errUnreported})
	require.NoError(t, err)
	require.Equal(t, []storage.Span{{Start: []byte("n"), End: userEnd}}, spans)
	spans, err = listSpans(gappedAdmin{})
	require.NoError(t, err)
	require.Empty(t, spans)
	_, err = listSpans(gappedAdmin{replacement: errUnreported})
	require.ErrorIs(t, err, errUnreported)
}

// The source of a migration can list a range that is in the lost cell.
func TestFileOfALeaderlessRangeIsVerifiedBeforeTheReplacement(t *testing.T) {
	manifest := &zephyrv1.BackupManifest{Parts: []*zephyrv1.BackupPart{{
		StartBound: backup.EncodeBound([]byte("n")), EndBound: backup.EncodeBound(userEnd), Base: &zephyrv1.BackupFile{BackupNumber: 1, Checksum: []byte{1}},
	}}}
	options := RestoreOptions{Admin: gappedAdmin{}, AllowsGaps: true, Loader: &importer.Loader{Timeout: time.Minute}, Progress: io.Discard}
	restorer := &cellRestorer{streamLoader: newStreamLoader(options, &backuptest.Repository{}, manifest, nil), lostCell: 2}
	require.ErrorContains(t, restorer.checkBeforeReplacement(t.Context()), "read backup file data/00000001/01")
}

// replacedCellAdmin has replaced cell 2, and lost cell 3.
type replacedCellAdmin struct{ lostCellAdmin }

func (replacedCellAdmin) ReplaceCell(context.Context, *connect.Request[zephyrv1.ReplaceCellRequest]) (*connect.Response[zephyrv1.ReplaceCellResponse], error) {
	return connect.NewResponse(&zephyrv1.ReplaceCellResponse{}), nil
}

func TestCellRestoreFailsIfAnotherLostCellMayHaveAllItsKeys(t *testing.T) {
	admin := replacedCellAdmin{lostCellAdmin{incompleteCells: []uint32{3}}}
	result, err := RestoreCell(t.Context(), nil, 2, RestoreOptions{Admin: admin, Loader: &importer.Loader{Timeout: time.Minute}, Progress: io.Discard})
	require.ErrorContains(t, err, "another lost cell may have taken its keys")
	require.Len(t, result.UnavailableSpans, 1)
}

// unavailableNetwork finds no leader.
type unavailableNetwork struct{ importer.Network }

func (unavailableNetwork) FindLeader(context.Context, []byte) (uint64, *wire.Member, error) {
	return 0, nil, errors.New("the range is unavailable")
}

// newRestorerBesideUnavailableRange returns a restorer of cell 2 that reaches no range. Its backup has objects with locations.
func newRestorerBesideUnavailableRange(t *testing.T, admin zephyrv1connect.AdminServiceClient) *cellRestorer {
	files := repository.Directory("../../backup/testdata/v1cluster")
	manifest, err := backup.FindManifest(t.Context(), files, 0)
	require.NoError(t, err)
	options := RestoreOptions{Admin: admin, Progress: io.Discard, Loader: &importer.Loader{Network: unavailableNetwork{}, Timeout: time.Minute}}
	return &cellRestorer{streamLoader: newStreamLoader(options, files, manifest, nil), lostCell: 2}
}

// readCopiesBesideUnavailableRange is the step of a cell's restore that asks the other ranges for copies of closed.
func readCopiesBesideUnavailableRange(t *testing.T, mayHaveGarbage, hasNoNewCopies bool, closed ...storage.Span) error {
	restorer := newRestorerBesideUnavailableRange(t, lostCellAdmin{incompleteCells: []uint32{3}})
	restorer.mayHaveGarbage, restorer.HasNoNewCopies = mayHaveGarbage, hasNoNewCopies
	_, err := restorer.readCopies(t.Context(), closed)
	return err
}

func TestCellRestoreWithGarbageNeedsEveryRangeOrAConfirmation(t *testing.T) {
	require.ErrorContains(t, readCopiesBesideUnavailableRange(t, true, false), "--confirm-no-new-copies")
	require.NoError(t, readCopiesBesideUnavailableRange(t, true, true))
}

func TestCellRestoreWithLocationsNeedsEveryRangeOrAConfirmation(t *testing.T) {
	emptySpan := getBucketSpan("absent-bucket", keys.Objects)
	require.ErrorContains(t, readCopiesBesideUnavailableRange(t, false, false, emptySpan, userSpan), "--confirm-no-new-copies")
	require.NoError(t, readCopiesBesideUnavailableRange(t, false, true, userSpan))
	require.NoError(t, readCopiesBesideUnavailableRange(t, false, false, emptySpan), "the backup has no location in that span")
}

// leaderlessAdmin lists one range, which has no leader. Cell 1 has only the node "store".
type leaderlessAdmin struct {
	zephyrv1connect.AdminServiceClient
	listed *zephyrv1.RangeStatus
}

func (a leaderlessAdmin) ListRanges(context.Context, *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: []*zephyrv1.RangeStatus{a.listed}}), nil
}

func (leaderlessAdmin) GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: []*zephyrv1.CellStatus{{Cell: 1, Nodes: []*zephyrv1.NodeStatus{{Name: "store"}}}}}), nil
}

func TestUnavailableRangeIsRefusedBeforeTheReplacementUnlessItMigrates(t *testing.T) {
	checkRestore := func(hasNoNewCopies bool, learners ...string) error {
		restorer := newRestorerBesideUnavailableRange(t, leaderlessAdmin{listed: &zephyrv1.RangeStatus{
			Cell: 1, StartKey: userStart, EndKey: []byte("0"), Voters: []string{"store"}, Learners: learners,
		}})
		restorer.HasNoNewCopies = hasNoNewCopies
		return restorer.checkBeforeReplacement(t.Context())
	}
	require.ErrorContains(t, checkRestore(false), "--confirm-no-new-copies")
	require.NoError(t, checkRestore(true))
	require.NoError(t, checkRestore(false, "store-of-the-lost-cell"))
}
