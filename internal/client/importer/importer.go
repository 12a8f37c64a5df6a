// Package importer loads objects in bulk, for "zephyr import", "zephyr restore" and the benchmark's preload.
//
// A [Loader] sends sorted records directly to the stores: as files where they fill a large gap between
// existing keys, and otherwise through the Raft log. [Run] builds on it in three steps, and changes nothing
// in the cluster before the last:
//
//  1. It parses all input into sorted runs in temporary files.
//  2. It asks the ranges what earlier runs have loaded of this input, and reads the buckets. They may hold
//     objects only if an earlier run has begun. So no state outside the cluster has to survive.
//  3. It opens its span in the ranges' histories, loads the remaining objects as several ascending streams
//     in ranges of their own, and marks the whole span as loaded.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

const (
	// A stream uses one core and waits for each installation, so a cell needs several to be busy.
	streamsPerCell       = 8
	maxConcurrentStreams = 32
	// minStreamBytes keeps a small import from splitting ranges.
	minStreamBytes = 16 << 20
	// A stream waits for the rate limit once per batch: 1/rateBatchesPerSecond of the rate, up to maxRateBatchSize.
	rateBatchesPerSecond, maxRateBatchSize = 100, 128
)

// Input is a file of JSON lines.
type Input struct {
	Name   string
	Reader io.Reader
}

// Config configures [Run].
type Config struct {
	Admin  zephyrv1connect.AdminServiceClient
	Loader *Loader
	// TemporaryDirectory needs about the size of the input.
	TemporaryDirectory string
	// MaxRate, unless it is 0, is the most objects that are loaded per second.
	MaxRate int
	// RecreatesDeleted loads every absent object, whatever earlier runs have loaded or clients have deleted
	// before this run begins to load.
	RecreatesDeleted bool
	// CheckLoad follows all other checks and precedes the first change. BeforeLoad is called once the ranges record
	// deletes, and before anything is loaded. Both may be nil, and are called only if a key is to be loaded.
	CheckLoad, BeforeLoad func(Plan) error
	Progress              io.Writer
}

// Plan describes a run that is about to load.
type Plan struct {
	Run *wire.ImportRun
	// Skipped has the keys that an earlier run has loaded, or that a client has deleted.
	Skipped importhistory.SpanSet
}

// Result counts the objects of the input. ExistingCount of them were there from an earlier run.
type Result struct {
	ObjectCount   int64 `json:"object_count"`
	ExistingCount int64 `json:"existing_count"`
	// ChangedCount others were deleted or replaced after an earlier run had begun.
	ChangedCount int64 `json:"changed_count"`
}

// Run imports the objects of inputs.
func Run(ctx context.Context, config Config, inputs []Input) (Result, error) {
	return importRecords(ctx, config, inputs, func(sorted *sortedRuns, count *atomic.Int64) error { return parseInputs(ctx, inputs, sorted, count) })
}

// importRecords imports what readInputs adds to sorted. The origins of those records refer to inputs.
func importRecords(ctx context.Context, config Config, inputs []Input, readInputs func(sorted *sortedRuns, count *atomic.Int64) error) (result Result, err error) {
	// A wrong endpoint or certificate is reported before a long sort.
	cells, err := config.Loader.ListCells(ctx, config.Admin)
	if err != nil {
		return result, err
	}
	sorted := &sortedRuns{directory: config.TemporaryDirectory, mergeWidth: defaultMergeWidth}
	defer sorted.close()
	err = ReportProgress(config.Progress, "read", 0, func(count *atomic.Int64) error {
		defer func() { result.ObjectCount = count.Load() }()
		return readInputs(sorted, count)
	})
	if err != nil || result.ObjectCount == 0 {
		return result, err
	}

	earlier, err := readProgress(ctx, config.Loader, sorted)
	if err != nil {
		return result, err
	}
	var parts []*bucketCheck
	for _, span := range sorted.divide(streamsPerCell*len(cells), minStreamBytes) {
		parts = append(parts, &bucketCheck{loader: config.Loader, inputs: inputs, progress: earlier, span: span})
	}
	// The checks also read ranges without a key of the input, whose recoveries are not known.
	config.Loader = config.Loader.WithRecoveryCounts(earlier.recoveryCounts)
	defer func() { err = addRecoveryAdvice(err) }()
	parts[0].isFirst, parts[len(parts)-1].isLast = true, true
	err = ReportProgress(config.Progress, "checked", result.ObjectCount, func(count *atomic.Int64) error {
		return bulkjob.ForEach(ctx, parts, maxConcurrentStreams, func(ctx context.Context, part *bucketCheck) error { return part.run(ctx, sorted, count) })
	})
	var remainingCount, changedCount int64
	for _, part := range parts {
		result.ExistingCount, remainingCount = result.ExistingCount+part.existingCount, remainingCount+part.incompleteCount
		changedCount += part.changedCount
	}
	switch {
	case err != nil:
		return result, err
	case config.RecreatesDeleted:
		earlier.run.Round++
		earlier.loaded, changedCount = nil, 0
	case result.ExistingCount < result.ObjectCount:
		if err := earlier.checkDeletesAreKnown(slices.ContainsFunc(parts, func(part *bucketCheck) bool { return part.hasObjects })); err != nil {
			return result, err
		}
	}
	result.ChangedCount = changedCount
	span := storage.Span{Start: parts[0].span.Start, End: parts[len(parts)-1].span.End}
	if result.ExistingCount+result.ChangedCount < result.ObjectCount {
		if err := earlier.openSpan(ctx, config, config.Loader, span, newBucketFilter(parts)); err != nil {
			return result, err
		}
		err = ReportProgress(config.Progress, "loaded", remainingCount, func(count *atomic.Int64) error {
			if err := scatterParts(ctx, config.Loader.WithSplitRetries(config.Admin), parts, cells); err != nil {
				return err
			}
			return loadParts(ctx, config, earlier, sorted, parts, count)
		})
	}
	if err != nil || earlier.loaded.Covers(span) && !earlier.isOpen {
		return result, err
	}
	return result, earlier.markRanges(ctx, config.Loader, &wire.Import{Run: earlier.run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)})
}

// newBucketFilter returns the same filter for every division of an input into parts.
func newBucketFilter(parts []*bucketCheck) []byte {
	var hashes []uint64
	for _, part := range parts {
		hashes = append(hashes, part.bucketHashes...)
	}
	return importhistory.NewBucketFilter(slices.Compact(hashes))
}

// scatterParts gives each of several parts a range. It assigns those to the cells in turn, except where
// that would move existing objects.
func scatterParts(ctx context.Context, admin zephyrv1connect.AdminServiceClient, parts []*bucketCheck, cells []uint32) error {
	if len(parts) == 1 {
		return nil
	}
	end := importhistory.GetBucketSpan(parts[len(parts)-1].span.End).End
	boundaries, partCells := make([][]byte, len(parts)+1), make([]uint32, len(parts))
	for index, part := range parts {
		if boundaries[index] = part.span.Start; bytes.Compare(part.gapEnd, end) >= 0 {
			partCells[index] = cells[index%len(cells)]
		}
	}
	boundaries[0], boundaries[len(parts)] = importhistory.GetBucketSpan(boundaries[0]).Start, end
	_, err := adminclient.Scatter(ctx, admin, boundaries, partCells)
	return err
}

func loadParts(ctx context.Context, config Config, earlier progress, sorted *sortedRuns, parts []*bucketCheck, count *atomic.Int64) error {
	rateBatchSize := min(max(1, cmp.Or(config.MaxRate, math.MaxInt)/rateBatchesPerSecond), maxRateBatchSize)
	now, limiter := time.Now().UnixNano(), rate.NewLimiter(cmp.Or(rate.Limit(config.MaxRate), rate.Inf), rateBatchSize)
	newSource := func(ctx context.Context, spans []storage.Span) Source {
		var value []byte
		var recordCount int
		return func(start []byte, visit func(key, value []byte) error) (err error) {
			for index := 0; index < len(spans) && err == nil; index++ {
				err = sorted.visitSpan(storage.Span{Start: storage.GetMaxKey(start, spans[index].Start), End: spans[index].End}, func(r *record) error {
					if earlier.loaded.Contains(r.key) { // A full history may drop this span during the run.
						return nil
					}
					if recordCount++; recordCount%rateBatchSize == 0 {
						if err := limiter.WaitN(ctx, rateBatchSize); err != nil {
							return err
						}
					}
					value = r.appendValue(value[:0], 1, now)
					return visit(r.key, value)
				})
			}
			return err
		}
	}
	return bulkjob.ForEach(ctx, parts, maxConcurrentStreams, func(ctx context.Context, part *bucketCheck) error {
		if err := config.Loader.Load(ctx, Stream{Source: newSource(ctx, part.incompleteSpans), Run: earlier.run, LoadedCount: count}); err != nil {
			if errors.Is(err, ErrTooManyDeletes) {
				err = fmt.Errorf("%w; %s", err, recreationAdvice)
			}
			return fmt.Errorf("import from %s: %w", keys.Format(part.span.Start), err)
		}
		return nil
	})
}

// ReportProgress prints the count of objects that work has finished, of total unless that is 0.
func ReportProgress(output io.Writer, verb string, total int64, work func(count *atomic.Int64) error) error {
	var count atomic.Int64
	startedAt := time.Now()
	formatCount := func() string {
		done := fmt.Sprint(count.Load())
		if total > 0 {
			done += fmt.Sprint(" of ", total)
		}
		return fmt.Sprintf("%s %s objects, %.0f per second", verb, done, float64(count.Load())/time.Since(startedAt).Seconds())
	}
	err := bulkjob.ReportProgress(output, formatCount, func() error { return work(&count) })
	if err == nil {
		fmt.Fprintln(output, formatCount())
	}
	return err
}
