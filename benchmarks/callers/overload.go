package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	overloadFactor = 4
	// A flood passes if minGoodputShare of the capacity is served from onsetTime on, no request of the quiet tenant
	// fails, and no request fails later than maxRecoveryTime after it.
	minGoodputShare            = 0.9
	onsetTime, maxRecoveryTime = 2 * time.Second, 2 * time.Second
	// floodTimeout is the default of the Go client.
	floodTimeout            = 5 * time.Second
	quietRate               = 30
	arrivalInterval         = time.Millisecond
	maxArrivalsPerIteration = 512
	// capacityDurationFactor and recoveryDurationFactor multiply --duration.
	capacityDurationFactor, recoveryDurationFactor = 5, 3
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

func (c *caller) readKey(number int, done func(*wire.Error, error)) {
	keyNumber := c.getPreloadedKeyNumber(number)
	c.client.Get(&zephyrv1.GetRequest{Bucket: c.bucket, Key: formatKey(keyNumber)}, floodTimeout, func(reply *wire.GetReply, failure *wire.Error) {
		if failure != nil {
			done(failure, nil)
		} else {
			done(nil, c.checkObject(keyNumber, reply.Value))
		}
	})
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
	[]operation{(*caller).overwriteKey, (*caller).listPage, (*caller).readKey}[number%3](c, number, done)
}

// outcomes counts the requests of one tenant. It is safe for concurrent use.
type outcomes struct {
	// pending counts the requests in flight, and the loops that may send more.
	pending sync.WaitGroup

	mutex sync.Mutex
	// successCount has only the successes between countedFrom and countedUntil, and sentCount the requests before the latter.
	countedFrom, countedUntil             time.Time
	sentCount, successCount, failureCount int
	// timeline has the outcomes of each second since startedAt.
	startedAt time.Time
	timeline  []secondOutcomes
	// latencies is filled by timeRequests.
	latencies     []time.Duration
	lastFailureAt time.Time
	lastFailure   string
	wrongAnswer   error
}

type secondOutcomes struct{ successCount, failureCount int }

func (o *outcomes) record(failure *wire.Error, wrongAnswer error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	second := int(now.Sub(o.startedAt) / time.Second)
	for len(o.timeline) <= second {
		o.timeline = append(o.timeline, secondOutcomes{})
	}
	if failure != nil {
		o.timeline[second].failureCount++
		o.failureCount, o.lastFailureAt, o.lastFailure = o.failureCount+1, now, failure.Message
	} else if o.timeline[second].successCount++; now.Before(o.countedUntil) && !now.Before(o.countedFrom) {
		o.successCount++
	}
	o.wrongAnswer = cmp.Or(o.wrongAnswer, wrongAnswer)
	o.pending.Done()
}

// timeRequests returns send with a record of its latency.
func (o *outcomes) timeRequests(send operation) operation {
	return func(c *caller, number int, done func(*wire.Error, error)) {
		sentAt := time.Now()
		send(c, number, func(failure *wire.Error, wrongAnswer error) {
			o.mutex.Lock()
			if sentAt.Before(o.countedUntil) {
				o.latencies = append(o.latencies, time.Since(sentAt))
			}
			o.mutex.Unlock()
			done(failure, wrongAnswer)
		})
	}
}

func (o *outcomes) getMedianMilliseconds() float64 {
	if len(o.latencies) == 0 {
		return 0
	}
	slices.Sort(o.latencies)
	return 1000 * o.latencies[len(o.latencies)/2].Seconds()
}

// offerLoad starts an open loop. By each time since its start, it has sent countArrivals requests, until duration.
func (o *outcomes) offerLoad(callers []*caller, clientCount int, send operation, duration time.Duration, countArrivals func(time.Duration) float64) {
	o.startedAt = time.Now()
	for clientIndex, owner := range callers[:clientCount] {
		o.pending.Add(1)
		sentCount, callersPerClient := 0, (len(callers)-clientIndex+clientCount-1)/clientCount
		owner.loop.Post(func() {
			event.Every(owner.loop, arrivalInterval, func() bool {
				elapsed := min(time.Since(o.startedAt), duration)
				// A generator that lacks CPU drops arrivals. Otherwise its iterations would grow without bound.
				firstCount, dueCount := sentCount, int(math.Ceil((countArrivals(elapsed)-float64(clientIndex))/float64(clientCount)))
				for ; sentCount < min(dueCount, firstCount+maxArrivalsPerIteration); sentCount++ {
					o.pending.Add(1)
					send(callers[clientIndex+sentCount%callersPerClient*clientCount], sentCount/callersPerClient, o.record)
				}
				o.mutex.Lock()
				if time.Now().Before(o.countedUntil) {
					o.sentCount += sentCount - firstCount
				}
				o.mutex.Unlock()
				sentCount = max(sentCount, dueCount-maxArrivalsPerIteration)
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

// measureOverload floods the cluster with each operation in turn. A quiet tenant has a client of its own, and also uses one of the flood.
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
	}{{"get", (*caller).readKey, s.callerCount}, {"put", (*caller).overwriteKey, s.callerCount}, {"list", (*caller).listPage, s.listCallerCount}} {
		if !slices.Contains(s.floodOperations, flood.name) {
			continue
		}
		// A shorter time would measure the memtables, and not the flushes and merges.
		capacity, capacityErr := measureCapacity(ctx, s.callers[:min(flood.callerCount, len(s.callers))], flood.send, capacityDurationFactor*s.duration)
		if capacityErr != nil {
			return fmt.Errorf("%s: %w", flood.name, capacityErr)
		}
		// A flood fills larger batches than the closed loop, so its goodput can show a higher capacity.
		result, floodErr := s.runFlood(ctx, quiet, flood.send, capacity, min(s.floodDuration, capacityDurationFactor*s.duration))
		if floodErr == nil {
			result, floodErr = s.runFlood(ctx, quiet, flood.send, max(capacity, result.goodput), s.floodDuration)
		}
		if floodErr != nil {
			return fmt.Errorf("%s: %w", flood.name, floodErr)
		}
		fmt.Fprintf(output, "%-9s  %5d  %-9s  %8.0f  %7.1f  %8.0f  %14d  %13d  %14.1f  %14.1f  %11.2f  %11.2f\n",
			s.interfaceName, s.metadataBytes, flood.name, result.capacity, result.offered/result.capacity, 100*result.goodput/result.capacity,
			result.quiet.failureCount, result.sharing.failureCount, result.quiet.getMedianMilliseconds(), result.recoveryTime.Seconds(),
			result.serverCPUs, result.callerCPUs)
		if s.printsTimeline {
			fmt.Fprintln(output, "successes and failures in each second:", result.timeline)
		}
		if result.goodput < minGoodputShare*result.capacity || result.quiet.failureCount+result.sharing.failureCount > 0 || result.recoveryTime > maxRecoveryTime {
			err = errors.Join(err, fmt.Errorf("%w: %s, with the last failure %q", errOverloadRule, flood.name, result.lastFailure))
		}
	}
	return err
}

// floodResult has rates per second.
type floodResult struct {
	capacity, offered, goodput float64
	// quiet is the quiet tenant's own client, and sharing its use of a client of the flood.
	quiet, sharing *outcomes
	recoveryTime   time.Duration
	lastFailure    string
	// serverCPUs and callerCPUs are the mean use during the flood.
	serverCPUs, callerCPUs float64
	timeline               []secondOutcomes
}

// runFlood offers overloadFactor times capacity, and then half of it.
func (s *series) runFlood(ctx context.Context, quiet *series, send operation, capacity float64, floodDuration time.Duration) (floodResult, error) {
	totalDuration := floodDuration + recoveryDurationFactor*s.duration
	onset, floodEnd := min(onsetTime, floodDuration/2), time.Now().Add(floodDuration)
	heavy := &outcomes{countedFrom: time.Now().Add(onset), countedUntil: floodEnd}
	heavy.offerLoad(s.callers, s.clientCount, send, totalDuration, func(elapsed time.Duration) float64 {
		return capacity * (overloadFactor*min(elapsed, floodDuration).Seconds() + max(0, elapsed-floodDuration).Seconds()/2)
	})
	result := floodResult{capacity: capacity, quiet: &outcomes{countedUntil: floodEnd}, sharing: &outcomes{}}
	sharingCaller := &caller{dataset: quiet.callers[0].dataset, loop: s.callers[0].loop, client: s.callers[0].client}
	for c, counted := range map[*caller]*outcomes{quiet.callers[0]: result.quiet, sharingCaller: result.sharing} {
		counted.offerLoad([]*caller{c}, 1, counted.timeRequests((*caller).sendQuietRequest), totalDuration,
			func(elapsed time.Duration) float64 { return quietRate * elapsed.Seconds() })
	}
	serverCPU, callerCPU := s.cluster.GetCPUTime(), cpuset.GetOwnCPUTime()
	time.Sleep(time.Until(floodEnd))
	result.serverCPUs = float64(s.cluster.GetCPUTime()-serverCPU) / float64(floodDuration)
	result.callerCPUs = float64(cpuset.GetOwnCPUTime()-callerCPU) / float64(floodDuration)
	err := ctx.Err()
	for _, counted := range []*outcomes{result.quiet, result.sharing, heavy} {
		counted.pending.Wait()
		result.lastFailure, err = cmp.Or(result.lastFailure, counted.lastFailure), cmp.Or(err, counted.wrongAnswer)
	}
	result.offered, result.goodput = float64(heavy.sentCount)/floodDuration.Seconds(), float64(heavy.successCount)/(floodDuration-onset).Seconds()
	result.recoveryTime, result.timeline = max(0, heavy.lastFailureAt.Sub(floodEnd)), heavy.timeline
	return result, cmp.Or(err, ctx.Err())
}
