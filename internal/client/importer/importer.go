// Package importer loads objects in bulk, for "zephyr import" and the benchmark's preload.
//
// [Run] has three steps, and changes nothing in the cluster before the last:
//
//  1. It parses and sorts all input into a temporary file of segments, each the size of one request.
//  2. It lists the buckets, which may hold only objects of the input. That is what resumes an
//     interrupted run, so no state outside the cluster has to survive.
//  3. It loads the missing segments, as several ascending streams in ranges of their own.
package importer

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

const (
	// A range takes one segment at a time, so a cell needs several streams to be busy.
	streamsPerCell = 8
	// minStreamSegments keeps a small import from splitting ranges.
	minStreamSegments = 100
	progressInterval  = 2 * time.Second
)

// Input is a file of JSON lines.
type Input struct {
	Name   string
	Reader io.Reader
}

// Config configures [Run].
type Config struct {
	Admin    zephyrv1connect.AdminServiceClient
	Metadata zephyrv1connect.MetadataServiceClient
	// Timeout is how long the cluster may fail one request, retries included.
	Timeout time.Duration
	// TemporaryDirectory needs about twice the size of the objects.
	TemporaryDirectory string
	Progress           io.Writer
}

// Result counts the objects of the input. ExistingCount of them were there from an earlier run.
type Result struct {
	ObjectCount   int64 `json:"object_count"`
	ExistingCount int64 `json:"existing_count"`
}

// Run imports the objects of inputs.
func Run(ctx context.Context, config Config, inputs []Input) (result Result, err error) {
	var staged *stagingFile
	err = ReportProgress(config.Progress, "read", 0, func(count *atomic.Int64) (err error) {
		staged, err = stageInputs(ctx, inputs, config.TemporaryDirectory, count)
		return err
	})
	if err != nil {
		return result, err
	}
	defer staged.close()
	result.ObjectCount = countObjects(staged.segments)

	err = ReportProgress(config.Progress, "checked", result.ObjectCount, func(count *atomic.Int64) error {
		return checkBuckets(ctx, config, staged, count)
	})
	if err != nil {
		return result, err
	}
	var missing []*segment
	for _, s := range staged.segments {
		if result.ExistingCount += int64(s.existingCount); s.existingCount < s.objectCount {
			missing = append(missing, s)
		}
	}
	return result, ReportProgress(config.Progress, "loaded", countObjects(missing), func(count *atomic.Int64) error {
		return loadSegments(ctx, config, staged, missing, count)
	})
}

func loadSegments(ctx context.Context, config Config, staged *stagingFile, segments []*segment, count *atomic.Int64) error {
	streams, err := prepareStreams(ctx, config, segments)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, segments := range streams {
		group.Go(func() error {
			stream := NewStream(config.Admin, config.Timeout)
			for _, s := range segments {
				objects, err := staged.readSegment(s)
				if err == nil {
					err = stream.Load(ctx, objects)
				}
				if err != nil {
					return err
				}
				count.Add(int64(len(objects)))
			}
			return nil
		})
	}
	return group.Wait()
}

// prepareStreams divides segments into contiguous parts, and gives each a range.
func prepareStreams(ctx context.Context, config Config, segments []*segment) (streams [][]*segment, err error) {
	if len(segments) < 2*minStreamSegments {
		return [][]*segment{segments}, nil
	}
	cells, err := adminclient.ListCells(ctx, config.Admin)
	if err != nil {
		return nil, err
	}
	streamCount := min(streamsPerCell*len(cells), len(segments)/minStreamSegments)
	boundaries := [][]byte{segments[len(segments)-1].lastKey}
	for index := range streamCount {
		part := segments[index*len(segments)/streamCount : (index+1)*len(segments)/streamCount]
		streams, boundaries = append(streams, part), append(boundaries, part[0].firstKey)
	}
	_, err = adminclient.Scatter(ctx, config.Admin, boundaries, cells)
	return streams, err
}

// ReportProgress prints the count of objects that work has finished, of total unless that is 0.
func ReportProgress(output io.Writer, verb string, total int64, work func(count *atomic.Int64) error) error {
	var count atomic.Int64
	startedAt, result := time.Now(), make(chan error)
	printCount := func() {
		done := fmt.Sprint(count.Load())
		if total > 0 {
			done += fmt.Sprint(" of ", total)
		}
		fmt.Fprintf(output, "%s %s objects, %.0f per second\n", verb, done, float64(count.Load())/time.Since(startedAt).Seconds())
	}
	go func() { result <- work(&count) }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			printCount()
		case err := <-result:
			if err == nil {
				printCount()
			}
			return err
		}
	}
}
