package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

var userStart, userEnd = []byte(keys.UserStart), []byte(keys.UserEnd)

var userSpan = storage.Span{Start: userStart, End: userEnd}

// RestoreOptions configures [Restore].
type RestoreOptions struct {
	// Number selects a backup. 0 is that of an interrupted restore, or else the newest.
	Number     uint32
	AllowsGaps bool
	// IsRepositoryReadOnly keeps a restore of a whole cluster from recording its first version for later ones.
	IsRepositoryReadOnly bool
	// For the restore of a cell, the operator states that no unavailable range has a bucket that was restored since the cell's last
	// backup, and that no write will free bytes that a bucket of the cell shares with a surviving copy.
	HasNoNewCopies, AllowsSharedCopies bool
	// IsVerificationOnly reads all files, and does not contact the cluster.
	IsVerificationOnly bool
	// Location is where the stores find the files. If it is nil, or they do not, the command reads the files.
	Location *zephyrv1.BackupLocation
	Admin    zephyrv1connect.AdminServiceClient
	Loader   *importer.Loader
	Progress io.Writer
}

type restorer struct {
	*streamLoader
	summary *Summary
	run     *wire.ImportRun
}

// Restore loads a backup into a cluster that has never had an object, or completes an interrupted restore. It loads nothing
// before it has verified every file.
func Restore(ctx context.Context, files repository.Repository, options RestoreOptions) (*Summary, error) {
	manifest, err := backup.FindRootManifest(ctx, files, options.Number)
	if err != nil {
		return nil, err
	}
	var state clusterState
	var cells []uint32
	if !options.IsVerificationOnly {
		// The loader would retry a wrong endpoint or cluster ID until its timeout.
		if cells, err = options.Loader.ListCells(ctx, options.Admin); err != nil {
			return nil, err
		}
		if state, err = readClusterState(ctx, options.Loader); err != nil {
			return nil, err
		}
	}
	earlier, description := state.findInterruptedRestore(), "an interrupted"
	if earlier == nil {
		earlier, description = state.findCompletedRestore(), "a completed"
	}
	if earlier != nil && slices.ContainsFunc(state, hasIssuedVersions) {
		if options.Number == 0 && !earlier.IsComplete {
			manifest, err = backup.FindRootManifest(ctx, files, earlier.BackupNumber)
		}
		if err == nil && !bytes.Equal(earlier.InputId, computeInputID(manifest)) {
			err = fmt.Errorf("this is another backup, with the number %d", manifest.Number)
		}
		if err != nil {
			return nil, fmt.Errorf("the cluster is not empty: it has %s restore of backup %d, but %w", description, earlier.BackupNumber, err)
		}
		if earlier.IsComplete { // The command may have been killed after its last entry.
			fmt.Fprintf(options.Progress, "an earlier run has restored backup %d, and no client has written since\n", manifest.Number)
			return summarize(ctx, files, manifest)
		}
	}
	r := &restorer{streamLoader: newStreamLoader(options, files, manifest, cells)}
	if r.summary, err = summarize(ctx, files, manifest); err != nil {
		return nil, err
	}
	if err := r.summary.checkRestorability(options.AllowsGaps); err != nil {
		return nil, err
	}
	if err := backup.CheckPresence(ctx, files, manifest); err != nil {
		return nil, err
	}
	if options.IsVerificationOnly {
		return r.summary, r.verifyFiles(ctx)
	}
	if err = r.restore(ctx, state); errors.Is(err, importer.ErrRecovered) {
		err = fmt.Errorf("%w; restore into a new cluster", err)
	}
	return r.summary, err
}

// restore marks the cluster with the ranges' version counters. They equal the marker's version until a
// client writes or all is loaded. Each change is conditional on the run, so it fails once another has begun.
func (r *restorer) restore(ctx context.Context, state clusterState) error {
	if err := r.checkCluster(ctx, state); err != nil {
		return err
	}
	if err := r.recordVersionFloor(ctx, 0); err != nil { // It would otherwise fail only after the verification.
		return err
	}
	r.Loader = r.Loader.WithRecoveryCounts(importer.RecoveryCounts{{Count: 0}}) // checkCluster has found no recovered range.
	fmt.Fprintf(r.Progress, "restoring backup %d\n", r.manifest.Number)
	if err := r.scatterStreams(ctx, userSpan, r.summary.TotalBytes, r.cells); err != nil {
		return err
	}
	if err := r.verifyFiles(ctx); err != nil {
		return err
	}
	r.run = state.newRun(computeInputID(r.manifest))
	if err := r.updateAllRanges(ctx, &wire.Import{Run: r.run, FencesEarlierRuns: true}); err != nil {
		return err
	}
	// Another run may have loaded objects, or ended, between the first check and the fence.
	wasInterrupted := state.findInterruptedRestore() != nil
	state, err := readClusterState(ctx, r.Loader)
	if err != nil || wasInterrupted && bytes.Equal(state.findCompletedRestore().GetInputId(), r.run.InputId) {
		return err
	}
	marker, err := r.chooseMarker(ctx, state)
	if err == nil {
		err = r.recordVersionFloor(ctx, marker.Version)
	}
	if err != nil {
		return err
	}
	// The ranges record the deletes in an open span, and the streams skip those keys. A truncated history has lost
	// nothing of an interrupted restore, because later imports would have raised the version.
	update := &wire.Import{Run: r.run, MaxVersion: marker.Version, Restore: marker, MarkedSpan: newUserSpan(importhistory.Open), IgnoresTruncation: true}
	if err := r.updateAllRanges(ctx, update); err != nil {
		return err
	}
	if r.manifest.IsPartial {
		err := r.runStreams(ctx, r.visitAllStreams, func(ctx context.Context, s stream) error { return openUnprovenSpan(ctx, r.Loader, s.span, r.run) })
		if err != nil {
			return err
		}
	}
	if err := r.loadParts(ctx); errors.Is(err, importer.ErrTooManyDeletes) {
		return fmt.Errorf("%w; restore into a new cluster, and keep clients away until that succeeds", err)
	} else if err != nil {
		return err
	}
	if r.summary.mayHaveGarbage() {
		if err := r.removeGarbageOfCopies(ctx); err != nil {
			return err
		}
	}
	marker = marker.CloneVT()
	marker.IsComplete = true
	update = &wire.Import{Run: r.run, MaxVersion: marker.Version + 1, Restore: marker, MarkedSpan: newUserSpan(importhistory.Loaded)}
	return r.updateAllRanges(ctx, update)
}

// newUserSpan returns a wire.Import.MarkedSpan of kind with all user keys.
func newUserSpan(kind wire.SpanKind) *wire.LoadedSpan {
	return importhistory.NewSpan(nil, kind, storage.Span{Start: userStart, End: userEnd})
}

// checkEmptiness returns an error unless the ranges are empty or belong to an interrupted restore, which
// may have raised some of them beyond marker in its last step.
func checkEmptiness(ranges []*wire.ImportTarget, marker uint64) error {
	isInterrupted := slices.ContainsFunc(ranges, func(target *wire.ImportTarget) bool { return target.LastVersion == marker })
	for _, target := range ranges {
		switch {
		case bytes.Equal(target.GapEnd, target.SpanEnd), isInterrupted && (target.LastVersion == marker || target.LastVersion == marker+1):
		default:
			return fmt.Errorf("the cluster is not empty: it has %s", keys.Format(target.GapEnd))
		}
	}
	return nil
}

// chooseMarker returns an error unless the restore may load the cluster with state.
func (r *restorer) chooseMarker(ctx context.Context, state clusterState) (*wire.RestoreMarker, error) {
	floor, err := backup.ReadVersionFloor(ctx, r.files)
	if err != nil {
		return nil, err
	}
	if floor > maxVersionFloor && state.findInterruptedRestore() == nil {
		return nil, fmt.Errorf("earlier restores from the URL have reached version %#x; delete those files below restores/ whose clusters have served no client", floor)
	}
	marker := state.chooseMarker(r.manifest, r.summary, floor, r.Loader.Now())
	marker.MayHaveHistories = r.summary.mayHaveHistories && clusterversion.GetRangeVersion(state[0].Range) >= clusterversion.V6
	return marker, state.checkRestoreTarget(marker.Version)
}

func (r *restorer) recordVersionFloor(ctx context.Context, version uint64) error {
	if r.IsRepositoryReadOnly {
		return nil
	}
	if err := backup.RecordVersionFloor(ctx, r.files, version); err != nil {
		return fmt.Errorf("%w; without that file a later restore can issue lower versions than this one, which --read-only accepts", err)
	}
	return nil
}

func (r *restorer) checkCluster(ctx context.Context, state clusterState) error {
	if _, err := r.chooseMarker(ctx, state); err != nil {
		return err
	}
	return adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
		response, err := r.Admin.LocateKey(ctx, connect.NewRequest(importer.NewLocateKeyRequest(userStart)))
		if err == nil && response.Msg.ClusterId == r.manifest.ClusterId {
			err = fmt.Errorf("the backup is of this cluster, %s, whose versions would go back; restore it into a new one", r.summary.ClusterID)
		}
		return err
	})
}

func (r *restorer) visitAllStreams(ctx context.Context, visit func(stream) error) error {
	return r.visitStreams(ctx, userSpan, r.getStreamBytes(r.summary.TotalBytes), visit)
}

// updateAllRanges applies update to the ranges of several streams at a time.
func (r *restorer) updateAllRanges(ctx context.Context, update *wire.Import) error {
	return r.runStreams(ctx, r.visitAllStreams, func(ctx context.Context, s stream) error {
		return r.Loader.UpdateRanges(ctx, s.span.Start, s.span.End, update)
	})
}

func (r *restorer) verifyFiles(ctx context.Context) error {
	return r.verifyStreams(ctx, r.visitAllStreams, r.summary.TotalBytes, func(s stream) []byte {
		if r.IsVerificationOnly {
			return nil
		}
		return s.span.Start
	})
}

func (r *restorer) loadParts(ctx context.Context) error {
	var recordCount atomic.Int64
	formatProgress := func() string {
		s := r.summary
		return fmt.Sprintf("loaded %d of %d records", recordCount.Load(), s.ObjectCount+s.GarbageCount+s.HistoryCount+s.ChangeCount+s.AttachmentRecordCount)
	}
	return bulkjob.ReportProgress(r.Progress, formatProgress, func() error {
		return r.runStreams(ctx, r.visitAllStreams, func(ctx context.Context, s stream) error { return r.loadStream(ctx, r.Loader, s, r.run, &recordCount) })
	})
}
