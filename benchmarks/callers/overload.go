package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	overloadFactor = 4
	// A flood passes if minGoodputShare of the capacity is served, no request of the quiet tenant fails, and
	// no request fails later than maxRecoveryTime after it.
	minGoodputShare = 0.7
	maxRecoveryTime = 5 * time.Second
	// A flood that serves over maxGoodputShare of the capacity is repeated with its goodput as that.
	maxGoodputShare, maxFloodCount = 1.15, 3
	// floodTimeout is the default of the Go client.
	floodTimeout    = 5 * time.Second
	quietRate       = 30
	arrivalInterval = time.Millisecond
	// floodDurationFactor and recoveryDurationFactor multiply --duration.
	floodDurationFactor, recoveryDurationFactor = 5, 3
)

var errOverloadRule = errors.New("a flood has missed its limits")

// operation sends the request with the given number through the client of c. done receives its failure, or else
// what is wrong with its answer.
type operation func(c *caller, number int, done func(failure *wire.Error, wrongAnswer error))

func (c *caller) getPreloadedKeyNumber(number int) int {
	return c.getKeyNumber(number % (preloadedKeyCount - 1))
}

// overwriteKey writes the value that the key has already, so that pages stay checkable.
func (c *caller) overwriteKey(number int, done func(*wire.Error, error)) {
	keyNumber := c.getPreloadedKeyNumber(number)
	request := &zephyrv1.PutRequest{
		Bucket: c.bucket, Key: formatKey(keyNumber), UserMetadata: map[string]string{metadataName: c.getMetadataValue(keyNumber)},
	}
	c.client.Put(request, floodTimeout, func(_ *wire.WriteReply, failure *wire.Error) { done(failure, nil) })
}

func (c *caller) listPage(number int, done func(*wire.Error, error)) {
	keyNumber := c.getPreloadedKeyNumber(number)
	request := &zephyrv1.ListRequest{Bucket: c.bucket, StartAfter: formatKey(keyNumber), MaxKeys: pageKeyCount}
	c.client.List(request, floodTimeout, func(reply *wire.ListReply, failure *wire.Error) {
		// A slow page may end at a range boundary, before its first object.
		if failure != nil || len(reply.Items) == 0 && len(reply.NextPageToken) > 0 {
			done(failure, nil)
		} else {
			done(nil, c.checkPage(keyNumber+1, reply.Items))
		}
	})
}

func (c *caller) sendQuietRequest(number int, done func(*wire.Error, error)) {
	switch key := formatKey(c.getPreloadedKeyNumber(number)); number % 3 {
	case 0:
		c.overwriteKey(number, done)
	case 1:
		c.listPage(number, done)
	default:
		c.client.Get(&zephyrv1.GetRequest{Bucket: c.bucket, Key: key}, floodTimeout, func(_ *wire.GetReply, failure *wire.Error) { done(failure, nil) })
	}
}

// outcomes counts the requests of one tenant. It is safe for concurrent use.
type outcomes struct {
	// pending counts the requests in flight, and the loops that may send more.
	pending sync.WaitGroup

	mutex sync.Mutex
	// successCount has only the successes before countedUntil.
	countedUntil               time.Time
	successCount, failureCount int
	lastFailureAt              time.Time
	lastFailure                string
	wrongAnswer                error
}

func (o *outcomes) record(failure *wire.Error, wrongAnswer error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch now := time.Now(); {
	case failure != nil:
		o.failureCount, o.lastFailureAt, o.lastFailure = o.failureCount+1, now, failure.Message
	case now.Before(o.countedUntil):
		o.successCount++
	}
	o.wrongAnswer = cmp.Or(o.wrongAnswer, wrongAnswer)
	o.pending.Done()
}

// offerLoad starts an open loop. By each time since its start, it has sent countArrivals requests, until duration.
func (o *outcomes) offerLoad(callers []*caller, clientCount int, send operation, duration time.Duration, countArrivals func(time.Duration) float64) {
	startedAt := time.Now()
	for clientIndex, owner := range callers[:clientCount] {
		o.pending.Add(1)
		sentCount, callersPerClient := 0, (len(callers)-clientIndex+clientCount-1)/clientCount
		owner.loop.Post(func() {
			event.Every(owner.loop, arrivalInterval, func() bool {
				elapsed := min(time.Since(startedAt), duration)
				for ; float64(sentCount*clientCount+clientIndex) < countArrivals(elapsed); sentCount++ {
					o.pending.Add(1)
					send(callers[clientIndex+sentCount%callersPerClient*clientCount], sentCount/callersPerClient, o.record)
				}
				if elapsed == duration {
					o.pending.Done()
				}
				return elapsed < duration
			})
		})
	}
}

// measureCapacity returns the successes per second of callers in a closed loop.
func measureCapacity(ctx context.Context, callers []*caller, send operation, duration time.Duration) (float64, error) {
	startedAt := time.Now()
	counts, err := runPhase(ctx, callers, func(c *caller) {
		send(c, c.okCount, func(failure *wire.Error, wrongAnswer error) {
			c.handleReply(failure, 0, func() error { return wrongAnswer })
		})
	}, limitDuration(duration))
	return float64(counts.okCount) / time.Since(startedAt).Seconds(), err
}

// measureOverload floods the cluster with each operation in turn. A quiet tenant has a client of its own.
func (s *series) measureOverload(ctx context.Context, output io.Writer) (err error) {
	quiet := &series{options: s.options, cluster: s.cluster, interfaceName: s.interfaceName, metadataBytes: len(metadataName) + 1}
	quiet.callerCount, quiet.clientCount = 1, 1
	for _, tenant := range []*series{s, quiet} {
		defer tenant.closeClients()
		if err := tenant.preloadKeys(ctx); err != nil {
			return err
		}
	}
	for _, flood := range []struct {
		name        string
		send        operation
		callerCount int
	}{{"put", (*caller).overwriteKey, s.callerCount}, {"list", (*caller).listPage, s.listCallerCount}} {
		// A shorter time would measure the memtables, and not the flushes and merges.
		capacity, capacityErr := measureCapacity(ctx, s.callers[:min(flood.callerCount, len(s.callers))], flood.send, floodDurationFactor*s.duration)
		if capacityErr != nil {
			return fmt.Errorf("%s: %w", flood.name, capacityErr)
		}
		var result floodResult
		// A flood fills larger batches than the closed loop, so its goodput can show a higher capacity.
		for range maxFloodCount {
			var floodErr error
			if result, floodErr = s.runFlood(ctx, quiet, flood.send, max(capacity, result.goodput)); floodErr != nil {
				return fmt.Errorf("%s: %w", flood.name, floodErr)
			}
			if result.goodput <= maxGoodputShare*result.capacity {
				break
			}
		}
		fmt.Fprintf(output, "%-9s  %5d  %-9s  %8.0f  %8.0f  %14d  %14.1f\n",
			s.interfaceName, s.metadataBytes, flood.name, result.capacity, 100*result.goodput/result.capacity, result.quietFailureCount, result.recoveryTime.Seconds())
		if result.goodput < minGoodputShare*result.capacity || result.quietFailureCount > 0 || result.recoveryTime > maxRecoveryTime {
			err = errors.Join(err, fmt.Errorf("%w: %s, with the last failure %q", errOverloadRule, flood.name, result.lastFailure))
		}
	}
	return err
}

// floodResult has rates per second.
type floodResult struct {
	capacity, goodput float64
	quietFailureCount int
	recoveryTime      time.Duration
	lastFailure       string
}

// runFlood offers overloadFactor times capacity, and then half of it.
func (s *series) runFlood(ctx context.Context, quiet *series, send operation, capacity float64) (floodResult, error) {
	floodDuration, totalDuration := floodDurationFactor*s.duration, (floodDurationFactor+recoveryDurationFactor)*s.duration
	heavyOutcomes, quietOutcomes := &outcomes{countedUntil: time.Now().Add(floodDuration)}, &outcomes{}
	heavyOutcomes.offerLoad(s.callers, s.clientCount, send, totalDuration, func(elapsed time.Duration) float64 {
		return capacity * (overloadFactor*min(elapsed, floodDuration).Seconds() + max(0, elapsed-floodDuration).Seconds()/2)
	})
	quietOutcomes.offerLoad(quiet.callers, 1, (*caller).sendQuietRequest, totalDuration, func(elapsed time.Duration) float64 { return quietRate * elapsed.Seconds() })
	heavyOutcomes.pending.Wait()
	quietOutcomes.pending.Wait()
	return floodResult{
		capacity: capacity, goodput: float64(heavyOutcomes.successCount) / floodDuration.Seconds(), quietFailureCount: quietOutcomes.failureCount,
		recoveryTime: max(0, heavyOutcomes.lastFailureAt.Sub(heavyOutcomes.countedUntil)), lastFailure: cmp.Or(quietOutcomes.lastFailure, heavyOutcomes.lastFailure),
	}, cmp.Or(heavyOutcomes.wrongAnswer, quietOutcomes.wrongAnswer, ctx.Err())
}
