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
	// The objects of a series take about seriesBytes, and are at most maxKeysPerCaller for each caller. Large objects must
	// exceed the memtables, which would otherwise absorb the overwrites and not the changes.
	seriesBytes      = 256 << 20
	maxKeysPerCaller = 128
	costBucket       = "cost"
	consumerCount    = 16
	shedDelay        = 10 * time.Millisecond
)

// phaseNames lists the kinds of puts, and then the consumption of what the last kind has enqueued.
var phaseNames = []string{"put", "conditional", "versioned", "labelled", "consume"}

// series measures one interface on objects of one size. Each caller owns a run of keys, so that no condition fails.
type series struct {
	*fixture
	results     map[string][]phaseResult
	isVersioned bool
	callers     []caller
	getMetadata func() map[string]string
	// versions is indexed by key.
	versions      []uint64
	keysPerCaller int
}

// measureCosts prints the medians of the rounds. Merges come in large steps, so each kind of put gets a cluster of its own.
// In a shared one it would pay for the others.
func measureCosts(ctx context.Context, o options, output io.Writer) error {
	fmt.Fprintln(output, "interface  bytes  operation    per second  server µs  (lowest, highest)  caller µs")
	for _, size := range o.metadataSizes {
		for _, name := range o.interfaces {
			results := map[string][]phaseResult{}
			for _, phase := range slices.Repeat(phaseNames[:len(phaseNames)-1], o.roundCount) {
				err := runWithFixture(ctx, o, func(f *fixture) error {
					s := &series{fixture: f, getMetadata: newMetadataSource(size), results: results}
					s.keysPerCaller = max(1, min(maxKeysPerCaller, seriesBytes/size/o.callerCount))
					return s.measurePuts(ctx, name, phase)
				})
				if err != nil {
					return fmt.Errorf("%s through %s with %d bytes of metadata: %w", phase, name, size, err)
				}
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

// measurePuts preloads the keys through the Go client, and then measures phase through another interface.
func (s *series) measurePuts(ctx context.Context, interfaceName, phase string) (err error) {
	s.versions, s.isVersioned = make([]uint64, s.keysPerCaller*s.callerCount), phase == "versioned"
	if s.callers, err = s.newCallers("client"); err != nil {
		return err
	}
	if _, err := s.runPuts(ctx, "put", func(putCount int) bool { return putCount < s.keysPerCaller }); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	if s.callers, err = s.newCallers(interfaceName); err != nil {
		return err
	}
	s.waitUntilIdle()
	deadline := time.Now().Add(s.duration)
	putCount, err := s.measurePhase(phase, func() (int64, error) {
		return s.runPuts(ctx, phase, func(putCount int) bool { return putCount == 0 || time.Now().Before(deadline) })
	})
	if err != nil || phase != "labelled" {
		return err
	}
	changeCount, err := s.measurePhase("consume", func() (int64, error) { return s.consumeBacklog(ctx) })
	if err == nil && changeCount != putCount {
		return fmt.Errorf("%d labelled puts have made %d changes", putCount, changeCount)
	}
	return err
}

// measurePhase adds a result for run, which returns its number of operations.
func (s *series) measurePhase(phase string, run func() (int64, error)) (count int64, _ error) {
	used, err := s.measureUsage(func() (err error) {
		count, err = run()
		return err
	})
	if err == nil && count > 0 {
		used.serverCPU += s.waitUntilIdle()
		s.results[phase] = append(s.results[phase],
			phaseResult{float64(count) / used.elapsed.Seconds(), used.serverCPU / time.Duration(count), used.callerCPU / time.Duration(count)})
	}
	return count, err
}

// runPuts has each caller overwrite its keys in turn, from a random one on, and returns the number of puts.
func (s *series) runPuts(ctx context.Context, phase string, shouldContinue func(putCount int) bool) (int64, error) {
	var totalCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for callerIndex := range s.callerCount {
		group.Go(func() error {
			for putCount, offset := 0, rand.IntN(s.keysPerCaller); shouldContinue(putCount); {
				index := callerIndex*s.keysPerCaller + (offset+putCount)%s.keysPerCaller
				request := client.PutRequest{Bucket: costBucket, Key: formatKey(index), Size: 1 << 20, Location: []byte("disk7/0042"), UserMetadata: s.getMetadata()}
				if s.isVersioned {
					request.Versioning = client.VersioningEnabled
				}
				switch phase {
				case "conditional":
					request.IfVersion = &s.versions[index]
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
				s.versions[index], putCount = version, putCount+1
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
	getBound := func(index int) string { return costBucket + "\x00" + formatKey(len(s.versions)*index/consumerCount) }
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
