package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

const pollBucket = "poll"

// measurePolls measures a cluster of many ranges whose queues are empty, and then single changes in random ones.
func (f *fixture) measurePolls(ctx context.Context, output io.Writer) error {
	if err := f.splitRanges(ctx, pollBucket, f.rangeCount, f.rangeCount); err != nil {
		return err
	}
	c := f.clients[0]
	pollSpans := func() error {
		page, err := c.ListSpans(ctx, client.ListSpansRequest{HasChanges: true})
		if err == nil && len(page.Spans) > 0 {
			return errSpansReported
		}
		return err
	}
	for err := errSpansReported; err != nil; err = pollSpans() { // A new range is reported until its leader has looked.
		if !errors.Is(err, errSpansReported) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * f.duration) // The controller is still moving leaders.
	fmt.Fprintf(output, "%d empty ranges:  per second  latency ms  server cores\n", f.rangeCount)
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"idle", func() error { time.Sleep(f.duration); return nil }},
		{"ListSpans", pollSpans},
		{"complete pass", func() error { return listEmptyQueue(ctx, c) }},
	} {
		count := 0
		used, err := f.measureUsage(func() (err error) {
			for deadline := time.Now().Add(f.duration); err == nil && time.Now().Before(deadline); count++ {
				err = phase.run()
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		seconds := used.elapsed.Seconds()
		fmt.Fprintf(output, "%-18s  %10.1f  %10.2f  %12.2f\n", phase.name, float64(count)/seconds, 1e3*seconds/float64(count), used.serverCPU.Seconds()/seconds)
	}
	return f.measureWakeups(ctx, output)
}

var errSpansReported = errors.New("a span of an empty queue is reported to have changes")

func (f *fixture) splitRanges(ctx context.Context, bucket string, rangeCount, keyCount int) error {
	admin, err := adminclient.New(f.cluster.Endpoints()[0], f.cluster.CertificateDirectory())
	if err != nil {
		return err
	}
	var boundaries [][]byte
	for index := range rangeCount + 1 {
		boundaries = append(boundaries, keys.Encode(bucket, formatKey(index*keyCount/rangeCount)))
	}
	_, err = adminclient.Scatter(ctx, admin, boundaries, []uint32{0})
	return err
}

func listEmptyQueue(ctx context.Context, c *client.Client) error {
	for request := (client.ListChangesRequest{}); ; {
		page, err := c.ListChanges(ctx, request)
		if err != nil {
			return err
		} else if len(page.Changes) > 0 {
			return fmt.Errorf("the empty queue lists %+v", page.Changes[0])
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
	}
}

// measureWakeups measures a consumer after its first complete pass: idle, and then with one change at a time.
func (f *fixture) measureWakeups(ctx context.Context, output io.Writer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	events := make(chan struct{}, 1)
	signalEvent := func() {
		select {
		case events <- struct{}{}:
		default:
		}
	}
	awaitEvent := func() error {
		select {
		case <-events:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	go func() {
		options := client.ConsumerOptions{CompletePassInterval: time.Hour, OnCompletePass: func(time.Time) { signalEvent() }}
		stop(f.clients[0].ConsumeChanges(ctx, options, func(context.Context, []client.Change) error { signalEvent(); return nil }))
	}()
	if err := awaitEvent(); err != nil {
		return err
	}
	idle, _ := f.measureUsage(func() error { time.Sleep(f.duration); return nil })
	var lags report.Histogram
	for deadline := time.Now().Add(3 * f.duration); time.Now().Before(deadline); time.Sleep(rand.N(100 * time.Millisecond)) {
		startedAt := time.Now()
		if _, err := f.clients[1].Put(ctx, client.PutRequest{Bucket: pollBucket, Key: formatKey(rand.IntN(f.rangeCount)), ChangeLabel: label}); err != nil {
			return err
		}
		if err := awaitEvent(); err != nil {
			return err
		}
		lags.Record(time.Since(startedAt))
	}
	fmt.Fprintf(output, "idle consumer: %.2f server cores; single changes: lag p50 %.0f ms, highest %.0f ms\n",
		idle.serverCPU.Seconds()/idle.elapsed.Seconds(), lags.GetMilliseconds(0.5), lags.GetMilliseconds(1))
	return nil
}
