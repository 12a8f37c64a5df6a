// Package backupclient drives "zephyr backup", "zephyr salvage" and "zephyr restore".
package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
)

// progressInterval is about how much work a killed backup loses.
const progressInterval = 2 * time.Second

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
}

// BackUp adds a backup of source to files.
func BackUp(ctx context.Context, source Source, files repository.Repository, options Options) (*Summary, error) {
	ranges, err := source.ListRanges(ctx)
	if directory, isDirectory := files.(repository.Directory); err == nil && isDirectory {
		err = directory.Create(ctx)
	}
	if err != nil {
		return nil, err
	}
	job, err := backup.NewJob(ctx, files, options.Location, options.Mode, time.Now())
	if _, isCluster := source.(Cluster); err == nil && isCluster {
		if err = job.CheckPreviousCluster(); err == nil {
			err = job.Resume(ctx)
		}
	}
	if disks, hasClusterID := source.(interface{ GetClusterID() uint64 }); err == nil && hasClusterID {
		err = job.SetClusterID(disks.GetClusterID()) // They may supply no part.
	}
	if err != nil {
		return nil, err
	}
	job.LimitVerification(options.KeepCount)
	r := &runner{source: source, files: files, options: options, job: job}
	if err := bulkjob.ReportProgress(options.Progress, r.formatProgress, func() error { return r.run(ctx, ranges) }); err != nil {
		saveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), progressInterval)
		defer cancel()
		r.saveProgress(saveContext)
		return nil, job.ExplainFailure(ctx, err)
	}
	manifest, err := job.Commit(ctx)
	if err != nil {
		return nil, err
	}
	summary := summarize(manifest)
	if err := summary.checkCompleteness(); err != nil && options.KeepCount > 0 {
		fmt.Fprintf(options.Progress, "keeping all earlier backups, because %v\n", err)
		options.KeepCount = 0
	}
	if err := backup.Prune(ctx, files, manifest, options.KeepCount); err != nil {
		return nil, fmt.Errorf("backup %d is valid, but deleting unused files failed: %w", manifest.Number, err)
	}
	return summary, nil
}

// runner executes the requests of a job, as many at a time as each store takes.
type runner struct {
	source  Source
	files   repository.Repository
	options Options

	mutex                     sync.Mutex // guards the fields below
	job                       *backup.Job
	spanCount, finishedCount  int
	objectCount, writtenBytes uint64
}

func (r *runner) run(ctx context.Context, ranges []*zephyrv1.RangeStatus) error {
	var boundaries [][]byte
	for _, listed := range ranges {
		boundaries = append(boundaries, listed.StartKey, listed.EndKey)
	}
	requestsByStore := map[string][]*zephyrv1.ExportPartRequest{}
	planRequests := r.job.Plan
	if _, isCluster := r.source.(Cluster); isCluster {
		planRequests = r.job.PlanOnline
	}
	r.mutex.Lock()
	planned := planRequests(boundaries)
	rangesByRequest := assignRanges(ranges, planned)
	for _, request := range planned {
		leader := rangesByRequest[request].GetLeader()
		requestsByStore[leader] = append(requestsByStore[leader], request)
		r.spanCount++
	}
	r.mutex.Unlock()

	group, groupContext := errgroup.WithContext(ctx)
	for _, requests := range requestsByStore {
		group.Go(func() error {
			return bulkjob.ForEach(groupContext, requests, backup.MaxExportsPerStore, func(ctx context.Context, request *zephyrv1.ExportPartRequest) error {
				return r.exportSpan(ctx, request, rangesByRequest[request])
			})
		})
	}
	result := make(chan error)
	go func() { result <- group.Wait() }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			r.saveProgress(ctx)
		case err := <-result:
			return err
		}
	}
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
func (r *runner) exportSpan(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) error {
	for request != nil {
		response, err := r.source.ExportPart(ctx, request, listed)
		if ctx.Err() != nil {
			return context.Cause(ctx) // A partial backup must not take this for an outage.
		}
		if request, err = r.recordResult(request, response, err); err != nil {
			return err
		}
	}
	return nil
}

// saveProgress writes a progress file with the parts that have been finished since the previous one.
func (r *runner) saveProgress(ctx context.Context) {
	r.mutex.Lock()
	progress := r.job.TakeProgress()
	r.mutex.Unlock()
	if progress != nil {
		_ = backup.WriteProgress(ctx, r.files, progress) // Without the file, a repetition exports those parts again.
	}
}

// recordResult returns the request for the remaining keys, or nil.
func (r *runner) recordResult(
	request *zephyrv1.ExportPartRequest, response *zephyrv1.ExportPartResponse, exportErr error,
) (remaining *zephyrv1.ExportPartRequest, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch unavailable, isUnavailable := errors.AsType[backup.UnavailableError](exportErr); {
	case isUnavailable && r.options.Mode == backup.Partial:
		remaining = r.job.Skip(request, unavailable)
	case exportErr != nil:
		return nil, exportErr
	default:
		r.objectCount += response.Part.ObjectCount
		r.writtenBytes += countBytes(response.Part, request.BackupNumber)
		remaining, err = r.job.AddPart(request, response)
	}
	if remaining == nil {
		r.finishedCount++
	}
	return remaining, err
}

func (r *runner) formatProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return fmt.Sprintf("finished %d of %d spans, %d objects, wrote %d MiB", r.finishedCount, r.spanCount, r.objectCount, r.writtenBytes>>20)
}
