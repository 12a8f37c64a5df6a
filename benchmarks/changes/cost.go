package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
)

const (
	// The objects of a series take about seriesBytes, and are at most maxKeysPerCaller for each caller.
	seriesBytes      = 64 << 20
	maxKeysPerCaller = 128
	consumerCount    = 16
	shedDelay        = 10 * time.Millisecond
)

var phaseNames = []string{"put", "conditional", "versioned", "labelled", "consume"}

// series measures one interface on objects of one size. Each caller owns a run of keys, so that no condition fails.
type series struct {
	*fixture
	bucket      string
	callers     []caller
	getMetadata func() map[string]string
	// versions is indexed by key.
	versions      []uint64
	keysPerCaller int
}

// measureCosts prints the medians of the rounds.
func (f *fixture) measureCosts(ctx context.Context, output io.Writer) error {
	fmt.Fprintln(output, "interface  bytes  operation    per second  server µs  (lowest, highest)  caller µs")
	for _, size := range f.metadataSizes {
		for _, name := range f.interfaces {
			s := &series{fixture: f, bucket: fmt.Sprint(name, "-", size), getMetadata: newMetadataSource(size)}
			s.keysPerCaller = max(1, min(maxKeysPerCaller, seriesBytes/size/f.callerCount))
			s.versions = make([]uint64, s.keysPerCaller*f.callerCount)
			var err error
			if s.callers, err = f.newCallers(name); err != nil {
				return err
			}
			results, err := s.runRounds(ctx)
			if err != nil {
				return fmt.Errorf("%s with %d bytes of metadata: %w", name, size, err)
			}
			for _, phase := range phaseNames {
				rounds := results[phase]
				slices.SortFunc(rounds, func(a, b phaseResult) int { return int(a.serverCPU - b.serverCPU) })
				median := rounds[len(rounds)/2]
				fmt.Fprintf(output, "%-9s  %5d  %-11s  %10.0f  %9.1f  (%6.1f, %7.1f)  %9.1f\n", name, size, phase, median.perSecond,
					toMicroseconds(median.serverCPU), toMicroseconds(rounds[0].serverCPU), toMicroseconds(rounds[len(rounds)-1].serverCPU), toMicroseconds(median.callerCPU))
			}
		}
	}
	return nil
}

func toMicroseconds(duration time.Duration) float64 { return 1e6 * duration.Seconds() }

// phaseResult has the CPU per operation.
type phaseResult struct {
	perSecond            float64
	serverCPU, callerCPU time.Duration
}

func (s *series) runRounds(ctx context.Context) (map[string][]phaseResult, error) {
	for _, phase := range []string{"put", "versioned"} {
		if _, err := s.runPuts(ctx, phase, func(putCount int) bool { return putCount < s.keysPerCaller }); err != nil {
			return nil, fmt.Errorf("preload: %w", err)
		}
	}
	s.waitUntilIdle()
	results := map[string][]phaseResult{}
	for range s.roundCount {
		var count int64
		for _, phase := range phaseNames {
			deadline, labelledCount := time.Now().Add(s.duration), count
			used, err := s.measureUsage(func() (err error) {
				if phase == "consume" {
					count, err = s.consumeBacklog(ctx)
				} else {
					count, err = s.runPuts(ctx, phase, func(putCount int) bool { return putCount == 0 || time.Now().Before(deadline) })
				}
				return err
			})
			if err != nil {
				return nil, fmt.Errorf("%s: %w", phase, err)
			}
			used.serverCPU += s.waitUntilIdle()
			if phase == "consume" && count != labelledCount {
				return nil, fmt.Errorf("%d labelled puts have made %d changes", labelledCount, count)
			}
			results[phase] = append(results[phase],
				phaseResult{float64(count) / used.elapsed.Seconds(), used.serverCPU / time.Duration(count), used.callerCPU / time.Duration(count)})
		}
	}
	return results, nil
}

// runPuts has each caller overwrite its keys in turn, from a random one on, and returns the number of puts.
func (s *series) runPuts(ctx context.Context, phase string, shouldContinue func(putCount int) bool) (int64, error) {
	var totalCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for callerIndex := range s.callerCount {
		group.Go(func() error {
			for putCount, offset := 0, rand.IntN(s.keysPerCaller); shouldContinue(putCount); {
				index := callerIndex*s.keysPerCaller + (offset+putCount)%s.keysPerCaller
				request := client.PutRequest{Bucket: s.bucket, Key: formatKey(index), Size: 1 << 20, Location: []byte("disk7/0042"), UserMetadata: s.getMetadata()}
				switch phase {
				case "conditional":
					request.IfVersion = &s.versions[index]
				case "versioned": // It has keys of its own, so that the other puts replace unversioned objects.
					request.Key, request.Versioning = request.Key+".v", client.VersioningEnabled
				case "labelled":
					request.ChangeLabel = label
				}
				version, err := s.callers[callerIndex%len(s.callers)].put(ctx, request)
				if isShed(err) {
					time.Sleep(shedDelay)
					continue
				} else if err != nil {
					return err
				}
				if putCount++; phase != "versioned" {
					s.versions[index] = version
				}
				totalCount.Add(1)
			}
			return nil
		})
	}
	err := group.Wait()
	return totalCount.Load(), err
}

// consumeBacklog makes one pass with consumerCount workers, each of which waits for its acknowledgement before the next page.
func (s *series) consumeBacklog(ctx context.Context) (int64, error) {
	var totalCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	getBound := func(index int) string { return s.bucket + "\x00" + formatKey(len(s.versions)*index/consumerCount) }
	for index := range consumerCount {
		span := client.Span{Start: getBound(index), End: getBound(index + 1)}
		group.Go(func() error {
			for pageToken := ""; span.Start < span.End; {
				count, nextPageToken, err := s.callers[index%len(s.callers)].consumePage(ctx, span, pageToken)
				if isShed(err) {
					time.Sleep(shedDelay)
					continue
				}
				totalCount.Add(int64(count))
				if pageToken = nextPageToken; err != nil || pageToken == "" {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return totalCount.Load(), err
}
