// Package backupclient drives "zephyr backup", "zephyr salvage" and "zephyr restore".
package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/storage"
)

// progressInterval is about how much work a killed backup loses.
const progressInterval = 2 * time.Second

// segmentsPerCell run at a time, so that the stores stay busy while one ends.
const segmentsPerCell = 2

// Source is a running cluster, or the disks of stopped stores.
type Source interface {
	// ListRanges returns the user ranges in key order. It may be out of date, and have gaps and overlaps.
	ListRanges(ctx context.Context) ([]*zephyrv1.RangeStatus, error)
	// ExportPart executes request. listed is the element of ListRanges that has its start, or nil. An
	// error wraps backup.UnavailableError if a partial backup may go on without the keys.
	ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error)
}

// Options configures [BackUp].
type Options struct {
	// Location is where the source finds the files.
	Location *zephyrv1.BackupLocation
	Mode     backup.Mode
	// KeepCount, unless it is 0, is the number of backups that remain afterwards.
	KeepCount int
	Progress  io.Writer
	// VerifyingCluster, unless it is nil, verifies the previous parts that a partial backup keeps. Timeout limits its listing.
	VerifyingCluster *VerifyingCluster
	Timeout          time.Duration
}

// BackUp adds a backup of source to files.
func BackUp(ctx context.Context, source Source, files repository.Repository, options Options) (*Summary, error) {
	r := &runner{source: source, files: files, options: options, storeSlots: map[storeName]chan struct{}{}}
	spans, cellCount := []storage.Span{userSpan}, 1
	cluster, isCluster := source.(Cluster)
	var err error
	if isCluster {
		spans, cellCount, err = cluster.divideKeys(ctx)
		r.source = cluster
	}
	if directory, isDirectory := files.(repository.Directory); err == nil && isDirectory {
		err = directory.Create(ctx)
	}
	if err != nil {
		return nil, err
	}
	job, err := backup.OpenJob(ctx, files, options.Location, options.Mode, time.Now())
	if err != nil {
		return nil, err
	}
	defer job.Close()
	if isCluster {
		if err = job.CheckPreviousCluster(); err == nil {
			err = job.Resume(ctx, true)
		}
		if err == nil && job.KeepsPreviousParts() && cluster.verifiesReusedFiles(ctx) {
			job.TrustExports()
		}
	} else if disks, hasClusterID := source.(interface{ GetClusterID() uint64 }); hasClusterID {
		err = job.SetClusterID(disks.GetClusterID()) // They may supply no part.
	}
	if err == nil && job.KeepsPreviousParts() && options.VerifyingCluster != nil {
		err = delegateVerification(ctx, job, files, options)
	}
	if err != nil {
		return nil, err
	}
	// Disks have a small share of a fleet's ranges, and the backup keeps the previous parts of all others.
	if previous := job.ListPreviousSegments(); !isCluster && previous != nil {
		spans = previous
	}
	// Adjacent segments are often in the same cell.
	rand.Shuffle(len(spans), func(a, b int) { spans[a], spans[b] = spans[b], spans[a] })
	err = bulkjob.ReportProgress(options.Progress, r.formatProgress, func() error {
		return bulkjob.ForEach(ctx, spans, segmentsPerCell*max(1, cellCount), func(ctx context.Context, span storage.Span) error {
			return r.runSegment(ctx, job, span, len(spans) > 1)
		})
	})
	if err != nil {
		return nil, job.ExplainFailure(ctx, err)
	}
	manifest, err := job.Commit(ctx)
	if err != nil {
		return nil, err
	}
	summary, err := summarize(ctx, files, manifest)
	if err != nil {
		return nil, err
	}
	if err := summary.checkCompleteness(); err != nil && options.KeepCount > 0 {
		fmt.Fprintf(options.Progress, "keeping all earlier backups, because %v\n", err)
		options.KeepCount = 0
	}
	if err := backup.Prune(ctx, files, manifest, options.KeepCount); err != nil {
		return nil, fmt.Errorf("backup %d is valid, but deleting unused files failed: %w", manifest.Number, err)
	}
	return summary, nil
}

// runner executes the segments of a backup, with as many requests at a time as each store takes.
type runner struct {
	source  Source
	files   repository.Repository
	options Options

	mutex sync.Mutex // guards the fields below, and the jobs of the segments
	// storeSlots has an element for each running request.
	storeSlots                map[storeName]chan struct{}
	spanCount, finishedCount  int
	objectCount, writtenBytes uint64
}

type storeName struct {
	cell uint32
	name string
}

// runSegment backs up the user keys of span as a segment of root. With hasOthers, it leaves one progress file for all its parts.
func (r *runner) runSegment(ctx context.Context, root *backup.Job, span storage.Span, hasOthers bool) error {
	source := r.source
	cluster, isCluster := source.(Cluster)
	if isCluster {
		cluster.span = span
		source = cluster
	}
	ranges, err := source.ListRanges(ctx)
	if err != nil {
		return err
	}
	job, err := root.StartSegment(ctx, encodeBounds(span))
	if err != nil {
		return err
	}
	var boundaries [][]byte
	for _, listed := range ranges {
		boundaries = append(boundaries, listed.StartKey, listed.EndKey)
	}
	planRequests := job.Plan
	if isCluster {
		planRequests = job.PlanOnline
	}
	result, planned := make(chan error), planRequests(boundaries)
	go func() { result <- r.exportSpans(ctx, job, planned, ranges) }()
	var progressNames []string
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			progressNames = append(progressNames, r.saveProgress(ctx, job.TakeProgress))
			continue
		case err = <-result:
		}
		break
	}
	if err != nil || hasOthers {
		saveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), progressInterval)
		defer cancel()
		if lastName := r.saveProgress(saveContext, job.TakeAllProgress); lastName != "" && err == nil {
			for _, name := range slices.DeleteFunc(progressNames, func(name string) bool { return name == "" || name == lastName }) {
				_ = r.files.Delete(ctx, name) // The pruning deletes it otherwise.
			}
		}
	}
	if err != nil {
		return err
	}
	return root.FinishSegment(ctx, job)
}

func (r *runner) exportSpans(ctx context.Context, job *backup.Job, planned []*zephyrv1.ExportPartRequest, ranges []*zephyrv1.RangeStatus) error {
	rangesByRequest, requestsBySlots := assignRanges(ranges, planned), map[chan struct{}][]*zephyrv1.ExportPartRequest{}
	r.mutex.Lock()
	r.spanCount += len(planned)
	for _, request := range planned {
		store := storeName{rangesByRequest[request].GetCell(), rangesByRequest[request].GetLeader()}
		if r.storeSlots[store] == nil {
			r.storeSlots[store] = make(chan struct{}, backup.MaxExportsPerStore)
		}
		requestsBySlots[r.storeSlots[store]] = append(requestsBySlots[r.storeSlots[store]], request)
	}
	r.mutex.Unlock()

	group, ctx := errgroup.WithContext(ctx)
	for slots, requests := range requestsBySlots {
		group.Go(func() error {
			return bulkjob.ForEach(ctx, requests, backup.MaxExportsPerStore, func(ctx context.Context, request *zephyrv1.ExportPartRequest) error {
				slots <- struct{}{}
				defer func() { <-slots }()
				return r.exportSpan(ctx, job, request, rangesByRequest[request])
			})
		})
	}
	return group.Wait()
}

// assignRanges returns the newest of ranges that has the start of each request. requests are in key order.
func assignRanges(ranges []*zephyrv1.RangeStatus, requests []*zephyrv1.ExportPartRequest) map[*zephyrv1.ExportPartRequest]*zephyrv1.RangeStatus {
	findIndex := func(key []byte) int {
		bound := backup.EncodeBound(key)
		return sort.Search(len(requests), func(index int) bool { return bytes.Compare(requests[index].StartBound, bound) >= 0 })
	}
	assigned := map[*zephyrv1.ExportPartRequest]*zephyrv1.RangeStatus{}
	for _, listed := range ranges {
		for _, request := range requests[findIndex(listed.StartKey):findIndex(listed.EndKey)] {
			if listed.Generation >= assigned[request].GetGeneration() {
				assigned[request] = listed
			}
		}
	}
	return assigned
}

// exportSpan has parts written until they cover the keys of request.
func (r *runner) exportSpan(ctx context.Context, job *backup.Job, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) error {
	for request != nil {
		response, err := r.source.ExportPart(ctx, request, listed)
		if ctx.Err() != nil {
			return context.Cause(ctx) // A partial backup must not take this for an outage.
		}
		if request, err = r.recordResult(job, request, response, err); err != nil {
			return err
		}
	}
	return nil
}

// saveProgress returns the name of the progress file that it has written, or "". Without the file, a repetition exports those parts again.
func (r *runner) saveProgress(ctx context.Context, takeProgress func() *zephyrv1.BackupProgress) string {
	r.mutex.Lock()
	progress := takeProgress()
	r.mutex.Unlock()
	if progress != nil {
		if name, err := backup.WriteProgress(ctx, r.files, progress); err == nil {
			return name
		}
	}
	return ""
}

// recordResult returns the request for the remaining keys, or nil.
func (r *runner) recordResult(
	job *backup.Job, request *zephyrv1.ExportPartRequest, response *zephyrv1.ExportPartResponse, exportErr error,
) (remaining *zephyrv1.ExportPartRequest, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch unavailable, isUnavailable := errors.AsType[backup.UnavailableError](exportErr); {
	case isUnavailable && r.options.Mode == backup.Partial:
		remaining = job.Skip(request, unavailable)
	case exportErr != nil:
		return nil, exportErr
	default:
		r.objectCount += response.Part.ObjectCount
		r.writtenBytes += countBytes(response.Part, request.BackupNumber)
		remaining, err = job.AddPart(request, response)
	}
	if remaining == nil {
		r.finishedCount++
	}
	return remaining, err
}

func (r *runner) formatProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return fmt.Sprintf("finished %d of %d planned spans, %d objects, wrote %d MiB", r.finishedCount, r.spanCount, r.objectCount, r.writtenBytes>>20)
}
