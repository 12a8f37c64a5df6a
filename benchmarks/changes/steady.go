package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/report"
)

const (
	steadyBucket = "steady"
	// maxPutsInFlight is enough for a latency of 80 ms at 100,000 puts per second. A put that waits for a writer is late, which adds to its lag.
	maxPutsInFlight     = 8192
	reportIntervalCount = 10
)

// steadyRun is an open loop of labelled puts. The size of each object is the number of its put, which gives its scheduled time.
type steadyRun struct {
	*fixture
	startedAt time.Time
	// isWritten is set for each put that has succeeded, by the goroutine that has sent it.
	isWritten              []bool
	errorCount, retryCount atomic.Int64

	mutex     sync.Mutex
	isHandled []bool
	// lags has the time from the schedule of each put until its change was first handled, by the interval of the schedule.
	lags        [reportIntervalCount]report.Histogram
	repeatCount int
}

func (r *steadyRun) getScheduledTime(putNumber int) time.Time {
	return r.startedAt.Add(time.Duration(putNumber) * time.Second / time.Duration(r.rate))
}

// measureLag runs a consumer with its default options beside the load.
func (f *fixture) measureLag(ctx context.Context, output io.Writer) error {
	if f.steadyRangeCount > 0 {
		if err := f.splitRanges(ctx, steadyBucket, f.steadyRangeCount, f.keyCount); err != nil {
			return err
		}
		f.waitUntilIdle()
	}
	putCount := max(1, int(f.steadyDuration.Seconds()*float64(f.rate)))
	r := &steadyRun{fixture: f, startedAt: time.Now(), isWritten: make([]bool, putCount), isHandled: make([]bool, putCount)}
	consumerCtx, stopConsumer := context.WithCancel(ctx)
	defer stopConsumer()
	consumerErr := make(chan error, 1)
	go func() {
		consumerErr <- f.clients[0].ConsumeChanges(consumerCtx, client.ConsumerOptions{OnRetry: func(error) { r.retryCount.Add(1) }}, r.handleChanges)
	}()
	used, err := f.measureUsage(func() error { return r.sendPuts(ctx) })
	for err == nil && r.countMissing() > 0 {
		select {
		case err = <-consumerErr:
		case <-time.After(100 * time.Millisecond):
			if time.Since(r.startedAt) > 2*used.elapsed+time.Minute {
				err = fmt.Errorf("%d changes have not arrived", r.countMissing())
			}
		}
	}
	if stopConsumer(); err != nil {
		return err
	}
	if err := <-consumerErr; !errors.Is(err, context.Canceled) {
		return err
	}
	var all report.Histogram
	fmt.Fprint(output, "lag p99 by tenth of the run (ms):")
	for index := range r.lags {
		all.Add(&r.lags[index])
		fmt.Fprintf(output, " %.0f", r.lags[index].GetMilliseconds(0.99))
	}
	fmt.Fprintf(output, "\n%.0f changes/s for %v: lag p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms; server %.1f µs per change; %d failed puts, %d retries, %d repeats\n",
		float64(int64(putCount)-r.errorCount.Load())/used.elapsed.Seconds(), used.elapsed.Round(time.Second), all.GetMilliseconds(0.5), all.GetMilliseconds(0.99),
		all.GetMilliseconds(0.999), toMicroseconds(used.serverCPU)/float64(putCount), r.errorCount.Load(), r.retryCount.Load(), r.repeatCount)
	return nil
}

func (r *steadyRun) sendPuts(ctx context.Context) error {
	getMetadata, putNumbers := newMetadataSource(r.metadataSizes[0]), make(chan int, maxPutsInFlight)
	var group errgroup.Group
	for index := range min(maxPutsInFlight, r.rate) {
		c := r.clients[1+index%(len(r.clients)-1)]
		group.Go(func() error {
			for number := range putNumbers {
				keyIndex := number
				if !r.hasAscendingKeys {
					keyIndex = rand.IntN(r.keyCount)
				}
				_, err := c.Put(ctx, client.PutRequest{
					Bucket: steadyBucket, Key: formatKey(keyIndex), Size: uint64(number), Location: []byte("disk7/0042"), UserMetadata: getMetadata(), ChangeLabel: label,
				})
				if r.isWritten[number] = err == nil; err != nil {
					r.errorCount.Add(1)
				}
			}
			return nil
		})
	}
	for number := 0; number < len(r.isWritten) && ctx.Err() == nil; number++ {
		time.Sleep(time.Until(r.getScheduledTime(number)))
		putNumbers <- number
	}
	close(putNumbers)
	return errors.Join(group.Wait(), ctx.Err())
}

func (r *steadyRun) handleChanges(_ context.Context, changes []client.Change) error {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, change := range changes {
		if change.Object == nil || change.Object.Size >= uint64(len(r.isHandled)) || change.ChangeLabel != label {
			return fmt.Errorf("no put has made the change %+v", change)
		}
		if number := int(change.Object.Size); r.isHandled[number] {
			r.repeatCount++
		} else {
			r.isHandled[number] = true
			r.lags[number*reportIntervalCount/len(r.isHandled)].Record(now.Sub(r.getScheduledTime(number)))
		}
	}
	return nil
}

// countMissing must follow the last put.
func (r *steadyRun) countMissing() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for number, isWritten := range r.isWritten {
		if isWritten && !r.isHandled[number] {
			count++
		}
	}
	return count
}
