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
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

const (
	// A range takes one stream, so a cell needs several to be busy. A stream is small enough not to
	// split, and large enough to be worth a range.
	streamsPerCell                 = 8
	minStreamBytes, maxStreamBytes = 8 << 20, 4 << 30
	// maxConcurrentStreams bounds the memory, because each holds a part.
	maxConcurrentStreams = 32
)

var userStart, userEnd = []byte(keys.UserStart), []byte(keys.UserEnd)

// RestoreOptions configures [Restore].
type RestoreOptions struct {
	// Number selects a backup. 0 is that of an interrupted restore, or else the newest.
	Number     uint32
	AllowsGaps bool
	// IsVerificationOnly reads all files, and does not contact the cluster.
	IsVerificationOnly bool
	Admin              zephyrv1connect.AdminServiceClient
	Loader             *importer.Loader
	Progress           io.Writer
}

type restorer struct {
	RestoreOptions
	files    repository.Repository
	manifest *zephyrv1.BackupManifest
	summary  *Summary
	cells    []uint32
	run      *wire.ImportRun
}

// Restore loads a backup into a cluster that has never had an object, or completes an interrupted restore. It changes nothing
// before it has verified every file.
func Restore(ctx context.Context, files repository.Repository, options RestoreOptions) (*Summary, error) {
	manifest, err := backup.FindManifest(ctx, files, options.Number)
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
			manifest, err = backup.FindManifest(ctx, files, earlier.BackupNumber)
		}
		if err == nil && !bytes.Equal(earlier.InputId, computeInputID(manifest)) {
			err = fmt.Errorf("this is another backup, with the number %d", manifest.Number)
		}
		if err != nil {
			return nil, fmt.Errorf("the cluster is not empty: it has %s restore of backup %d, but %w", description, earlier.BackupNumber, err)
		}
		if earlier.IsComplete { // The command may have been killed after its last entry.
			fmt.Fprintf(options.Progress, "an earlier run has restored backup %d, and no client has written since\n", manifest.Number)
			return summarize(manifest), nil
		}
	}
	r := &restorer{RestoreOptions: options, files: files, manifest: manifest, summary: summarize(manifest), cells: cells}
	if err := r.summary.checkRestorability(options.AllowsGaps); err != nil {
		return nil, err
	}
	if options.IsVerificationOnly {
		return r.summary, r.verifyFiles(ctx)
	}
	return r.summary, r.restore(ctx, state)
}

// restore marks the cluster with the ranges' version counters. They equal the marker's version until a
// client writes or all is loaded. Each change is conditional on the run, so it fails once another has begun.
func (r *restorer) restore(ctx context.Context, state clusterState) error {
	if err := r.checkCluster(ctx, state); err != nil {
		return err
	}
	fmt.Fprintf(r.Progress, "restoring backup %d\n", r.manifest.Number)
	if err := r.verifyFiles(ctx); err != nil {
		return err
	}
	r.run = state.newRun(computeInputID(r.manifest))
	if err := r.Loader.UpdateRanges(ctx, userStart, userEnd, &wire.Import{Run: r.run, FencesEarlierRuns: true}); err != nil {
		return err
	}
	// Another run may have loaded objects, or ended, between the first check and the fence.
	wasInterrupted := state.findInterruptedRestore() != nil
	state, err := readClusterState(ctx, r.Loader)
	if err != nil || wasInterrupted && bytes.Equal(state.findCompletedRestore().GetInputId(), r.run.InputId) {
		return err
	}
	marker := state.chooseMarker(r.manifest, r.Loader.Now())
	if err := state.checkRestoreTarget(marker.Version); err != nil {
		return err
	}
	// The ranges record the deletes in an open span, and the streams skip those keys. A truncated history has lost
	// nothing of an interrupted restore, because later imports would have raised the version.
	update := &wire.Import{Run: r.run, MaxVersion: marker.Version, Restore: marker, MarkedSpan: newUserSpan(importhistory.Open), IgnoresTruncation: true}
	if err := r.Loader.UpdateRanges(ctx, userStart, userEnd, update); err != nil {
		return err
	}
	if err := r.loadParts(ctx); errors.Is(err, importer.ErrTooManyDeletes) {
		return fmt.Errorf("%w; restore into a new cluster, and keep clients away until that succeeds", err)
	} else if err != nil {
		return err
	}
	marker = marker.CloneVT()
	marker.IsComplete = true
	update = &wire.Import{Run: r.run, MaxVersion: marker.Version + 1, Restore: marker, MarkedSpan: newUserSpan(importhistory.Loaded)}
	return r.Loader.UpdateRanges(ctx, userStart, userEnd, update)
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

func (r *restorer) checkCluster(ctx context.Context, state clusterState) error {
	if err := state.checkRestoreTarget(state.chooseMarker(r.manifest, r.Loader.Now()).Version); err != nil {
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

func (r *restorer) verifyFiles(ctx context.Context) error {
	if err := backup.CheckPresence(ctx, r.files, r.manifest); err != nil {
		return err
	}
	var byteCount atomic.Uint64
	formatProgress := func() string {
		return fmt.Sprintf("verified %d of %d MiB", byteCount.Load()>>20, r.summary.TotalBytes>>20)
	}
	return bulkjob.ReportProgress(r.Progress, formatProgress, func() error {
		return bulkjob.ForEach(ctx, r.manifest.Parts, backup.MaxConcurrentReads, func(ctx context.Context, part *zephyrv1.BackupPart) error {
			defer byteCount.Add(countBytes(part, 0))
			return backup.VerifyPart(ctx, r.files, part)
		})
	})
}

func (r *restorer) loadParts(ctx context.Context) error {
	streamCount := streamsPerCell * len(r.cells)
	streams := divideParts(r.manifest.Parts, min(max(r.summary.TotalBytes/uint64(streamCount), minStreamBytes), maxStreamBytes))
	// From right to left, each new range leaves the first range's cell while it is empty, and only once.
	for index := len(streams) - 1; index > 0; index-- {
		key, _ := backup.DecodeBound(streams[index][0].StartBound)
		if err := adminclient.Split(ctx, r.Loader.WithSplitRetries(r.Admin), key, r.cells[index%len(r.cells)]); err != nil {
			return err
		}
	}
	var recordCount atomic.Int64
	formatProgress := func() string {
		return fmt.Sprintf("loaded %d of %d records", recordCount.Load(), r.summary.ObjectCount+r.summary.GarbageCount+r.summary.HistoryCount+r.summary.ChangeCount+r.summary.AttachmentRecordCount)
	}
	return bulkjob.ReportProgress(r.Progress, formatProgress, func() error {
		return bulkjob.ForEach(ctx, streams, min(streamCount, maxConcurrentStreams), func(ctx context.Context, parts []*zephyrv1.BackupPart) error {
			source := func(start []byte, visit func(key, value []byte) error) error {
				return backup.VisitParts(ctx, r.files, parts, start, visit)
			}
			return r.Loader.Load(ctx, importer.Stream{Source: source, Run: r.run, KeepsVersions: true, LoadedCount: &recordCount})
		})
	})
}

// divideParts returns streams of at least streamBytes, except for the last. Each starts where a range can.
func divideParts(parts []*zephyrv1.BackupPart, streamBytes uint64) (streams [][]*zephyrv1.BackupPart) {
	first, byteCount := 0, uint64(0)
	for index, part := range parts {
		if key, position := backup.DecodeBound(part.StartBound); byteCount >= streamBytes && position == nil && keys.ValidateBoundary(key) == nil {
			streams, first, byteCount = append(streams, parts[first:index]), index, 0
		}
		byteCount += countBytes(part, 0)
	}
	return append(streams, parts[first:])
}
