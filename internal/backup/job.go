package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxJoinedBytes is the size up to which adjacent parts of one range are written again as one. Without
// that, every deleted span and every former range boundary would keep a part for good.
const maxJoinedBytes = 64 << 10

// UnavailableError means that a source cannot supply the keys of a request below EndBound, so that only
// a partial backup is possible.
type UnavailableError struct{ EndBound []byte }

func (UnavailableError) Error() string { return "the keys cannot be read" }

// Mode says what a backup takes from the previous one.
type Mode int

const (
	// Incremental reuses its files.
	Incremental Mode = iota
	// Full takes nothing.
	Full
	// Partial also takes its parts for the spans that the job skips.
	Partial
)

// Job is one backup in progress. Its owner has the requests of Plan executed, in any order, and passes
// each result to AddPart or Skip. Nothing refers to the new files before Commit, so a job may be
// abandoned at any time. It is not safe for concurrent use.
type Job struct {
	*jobPlan
	// bounds are all, except in a segment.
	bounds storage.Span
	// previous has those parts of the previous backup within bounds whose files exist.
	previous []*zephyrv1.BackupPart
	// mutex guards manifest between the segments.
	mutex    sync.Mutex
	manifest *zephyrv1.BackupManifest
	// narrowedParts are the parts of manifest that still have the record counts of a wider previous part.
	narrowedParts []*zephyrv1.BackupPart
	// keptParts has, for each previous part, the parts of manifest that Skip has made of it.
	keptParts map[*zephyrv1.BackupPart][]*zephyrv1.BackupPart
	// isOnline is set if the source changes between two requests.
	isOnline bool
	// savedCount is the number of the manifest's parts that TakeProgress has returned.
	savedCount int
	// dividedKeys is indexed by the bound before each key.
	dividedKeys map[string]*dividedKey
}

// jobPlan is what a job shares with its segments. It does not change once the first has started.
type jobPlan struct {
	files    repository.Repository
	location *zephyrv1.BackupLocation
	mode     Mode
	// previousNumber is that of the newest backup at the start, or 0. previousManifest is nil unless the job builds on it.
	previousNumber   uint32
	previousManifest *zephyrv1.BackupManifest
	// dataFiles is nil unless there is a previousManifest or any progress.
	dataFiles *fileTable
	// progress has the files of earlier attempts, the oldest attempt first.
	progress []progressFile
	// followsUnknownCluster is set if the previous backup has no cluster ID.
	followsUnknownCluster bool
	// trustsExports is set by TrustExports.
	trustsExports bool
	// verify and verifyConcurrency are set by SetVerifier.
	verify            func(context.Context, *zephyrv1.BackupPart) error
	verifyConcurrency int
}

// NewJob is OpenJob for a job without segments.
func NewJob(ctx context.Context, files repository.Repository, location *zephyrv1.BackupLocation, mode Mode, now time.Time) (*Job, error) {
	j, err := OpenJob(ctx, files, location, mode, now)
	if err != nil {
		return nil, err
	}
	return j, j.loadPrevious(ctx)
}

// Close frees the temporary file of a job with a large repository.
func (j *Job) Close() { j.dataFiles.close() }

// OpenJob starts the next backup in files, which stores find at location. Its keys are exported by the jobs of [Job.StartSegment].
func OpenJob(ctx context.Context, files repository.Repository, location *zephyrv1.BackupLocation, mode Mode, now time.Time) (*Job, error) {
	j := &Job{jobPlan: &jobPlan{files: files, location: location, mode: mode}, bounds: allBounds, dividedKeys: map[string]*dividedKey{}, manifest: &zephyrv1.BackupManifest{
		FormatVersion: formatVersionWithoutRevisions, StartedAt: timestamppb.New(now), IsPartial: mode == Partial,
	}}
	c, err := readCatalog(ctx, files)
	if j.manifest.Number = c.lastNumber + 1; err != nil || len(c.manifests) == 0 {
		return j, err
	}
	j.previousNumber = slices.Max(c.listNumbers())
	previous, err := c.findManifest(ctx, files, j.previousNumber)
	// The newest intact manifest tells whose backups the job may supersede.
	for numbers := c.listNumbers(); mode == Full && errors.Is(err, errChecksumMismatch); {
		if numbers = numbers[:len(numbers)-1]; len(numbers) == 0 {
			return j, nil
		}
		previous, err = c.findManifest(ctx, files, numbers[len(numbers)-1])
	}
	if errors.Is(err, errChecksumMismatch) {
		return nil, fmt.Errorf("%w; a full backup does not need it", err)
	} else if err != nil {
		return nil, err
	}
	if j.manifest.ClusterId, j.followsUnknownCluster = previous.ClusterId, previous.ClusterId == 0; mode == Full {
		return j, nil
	}
	j.previousManifest = previous
	j.dataFiles, err = listDataFiles(ctx, files)
	return j, err
}

// Plan returns requests that tile the job's bounds, in key order. None crosses one of boundaries, which
// are the ranges' as far as they are known.
func (j *Job) Plan(boundaries [][]byte) (requests []*zephyrv1.ExportPartRequest) {
	bounds := [][]byte{j.bounds.Start}
	for _, boundary := range boundaries {
		bounds = append(bounds, EncodeBound(boundary))
	}
	for _, span := range j.joinSmallParts() {
		if j.isOnline {
			span.Start, span.End = trimPosition(span.Start), trimPosition(span.End)
		}
		bounds = append(bounds, span.Start, span.End)
	}
	bounds = append(slices.DeleteFunc(bounds, func(bound []byte) bool { return !j.bounds.Contains(bound) }), j.bounds.End)
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	for index, end := range bounds[1:] {
		requests = append(requests, j.newRequest(storage.Span{Start: bounds[index], End: end}))
	}
	return requests
}

// PlanOnline is Plan for a source that accepts writes meanwhile. All records of a key come from one view.
func (j *Job) PlanOnline(boundaries [][]byte) []*zephyrv1.ExportPartRequest {
	j.isOnline, j.manifest.IsOnline = true, j.manifest.IsPartial
	return j.Plan(boundaries)
}

// joinSmallParts returns the spans of the previous parts. A partial job joins none, because it compares
// each request's previous part with its source.
func (j *Job) joinSmallParts() (spans []storage.Span) {
	var joinedBytes uint64
	for index, part := range j.previous {
		joinedBytes += part.Base.GetSize()
		if index > 0 && j.previous[index-1].RangeId == part.RangeId && joinedBytes <= maxJoinedBytes && !j.manifest.IsPartial {
			spans[len(spans)-1].End = part.EndBound
		} else {
			spans, joinedBytes = append(spans, GetBounds(part)), part.Base.GetSize()
		}
	}
	return spans
}

// newRequest returns nil if span is empty.
func (j *Job) newRequest(span storage.Span) *zephyrv1.ExportPartRequest {
	if span.IsEmpty() {
		return nil
	}
	request := &zephyrv1.ExportPartRequest{
		Location: j.location, BackupNumber: j.manifest.Number, ClusterId: j.manifest.ClusterId, StartBound: span.Start, EndBound: span.End,
		MayRetainView: j.isOnline,
	}
	if parts := j.selectPrevious(span); len(parts) > 0 {
		request.Previous = parts[0]
	}
	if j.isOnline && j.mayBeSalvaged(request.Previous) {
		// Stores of every release scan the span of an incomplete part.
		request.Previous = proto.CloneOf(request.Previous)
		request.Previous.IncompleteUntil = &zephyrv1.RangePosition{}
	}
	// A range reaches version 5 only after every node has, and neither goes back.
	request.AcceptsPatches = j.isOnline && request.Previous.GetMayHaveRevisions()
	return request
}

// mayBeSalvaged reports whether the previous part, which may be nil, can be from a salvage. That applies entries which
// a restarted range may discard, so the part's position need not be in the history of the range.
func (j *Job) mayBeSalvaged(part *zephyrv1.BackupPart) bool {
	previous := j.previousManifest
	if part == nil || !previous.GetIsPartial() || part.BackupNumber > previous.Number {
		return false
	}
	return !previous.IsOnline || part.BackupNumber < previous.Number
}

// selectPrevious returns the previous parts that overlap span.
func (j *Job) selectPrevious(span storage.Span) []*zephyrv1.BackupPart {
	return selectParts(j.previous, span)
}

// AddPart records the response to request. It returns the request for the remaining keys, or nil.
func (j *Job) AddPart(request *zephyrv1.ExportPartRequest, response *zephyrv1.ExportPartResponse) (*zephyrv1.ExportPartRequest, error) {
	if err := j.SetClusterID(response.ClusterId); err != nil {
		return nil, err
	}
	if request.RetainedView != nil || response.IsViewRetained {
		return j.addPartOfDividedKey(request, response)
	}
	j.manifest.Parts = append(j.manifest.Parts, response.Part)
	return j.newRequest(storage.Span{Start: response.Part.EndBound, End: request.EndBound}), nil
}

// SetClusterID records the cluster of the source, unless clusterID is 0. It fails if the job has another one.
func (j *Job) SetClusterID(clusterID uint64) error {
	if err := CheckClusterID(j.manifest.ClusterId, clusterID); err != nil {
		return err
	}
	j.manifest.ClusterId = cmp.Or(clusterID, j.manifest.ClusterId)
	return nil
}

// CheckClusterID keeps the backups of a new or mistaken cluster from superseding those of expectedID.
// An ID of 0 is unknown.
func CheckClusterID(expectedID, clusterID uint64) error {
	if expectedID != 0 && clusterID != 0 && expectedID != clusterID {
		return fmt.Errorf("the URL has the backups of cluster %016x, and this is cluster %016x; use another URL", expectedID, clusterID)
	}
	return nil
}

// CheckPreviousCluster returns an error if the previous backup is an earlier release's salvage of disks without an
// identity file. A running cluster must not supersede it, because that may be the one that was restored from it.
func (j *Job) CheckPreviousCluster() error {
	if j.followsUnknownCluster {
		return errors.New("the URL has the salvaged disks of an unknown cluster; use another URL")
	}
	return nil
}

// Skip keeps what the previous backup has of the keys of request below cause.EndBound. It returns the
// request for the remaining keys, or nil, and requires the mode Partial.
func (j *Job) Skip(request *zephyrv1.ExportPartRequest, cause UnavailableError) *zephyrv1.ExportPartRequest {
	if request.RetainedView != nil {
		request = j.restartDividedKey(request) // Its new garbage records may name the previous backup's object.
	}
	skipped := storage.Span{Start: request.StartBound, End: storage.GetMinKey(cause.EndBound, request.EndBound)}
	for _, previous := range j.selectPrevious(skipped) {
		part := NarrowPart(previous, skipped)
		j.manifest.Parts = append(j.manifest.Parts, part)
		j.recordKeptPart(previous, part)
		if !bytes.Equal(part.StartBound, previous.StartBound) || !bytes.Equal(part.EndBound, previous.EndBound) {
			j.narrowedParts = append(j.narrowedParts, part)
		}
	}
	return j.newRequest(storage.Span{Start: cause.EndBound, End: request.EndBound})
}
