package clientcore

import (
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// maxBatchSize is the number of requests from which waiting for more saves little.
	maxBatchSize = 16
	// A connection is busy while the mean gap between its requests is below busyGapFactor times
	// the delay, and below maxBusyGap, so that a held request has a fair chance of being joined by another.
	// Within an affinity maxBusyGap does not apply, because a held batch attracts the requests of the other connections.
	busyGapFactor, maxBusyGap = 3, 1500 * time.Microsecond
	// smoothing is the number of gaps that a mean averages over.
	smoothing = 16
	// concurrencyWindow is how long a peak of outstanding operations is remembered, at least.
	concurrencyWindow = 50 * time.Millisecond
	// frequentArrivalCount per window is two per batching.MinClientDelay.
	frequentArrivalCount = int(2 * concurrencyWindow / batching.MinClientDelay)
)

// batcher holds first attempts briefly, so that several share one write and one read at the cache.
//
// Holding pays only if another request can arrive meanwhile. That needs a busy connection, and a
// caller that is not already waiting. A sequential caller, or a fixed number of them, reaches the same
// peak of outstanding operations in each window, and then every caller is waiting, so nothing is held.
// Independent arrivals rarely repeat a peak without passing it.
// journal/client-batching.md has the measurements.
type batcher struct {
	loop event.Loop
	// maxDelay is negative if nothing is ever held.
	maxDelay time.Duration
	// holding lists the caches whose batch is not empty.
	holding []*cacheConn

	// peak and previousPeak are the most outstanding operations in this window and the one before.
	peak, previousPeak int
	windowEnd          time.Duration
	// arrivalCount is that of this window.
	arrivalCount int
	// hasIndependentArrivals describes the two windows before this one.
	hasIndependentArrivals bool
}

// batch is the batcher's state for one cache.
type batch struct {
	operations   []*Operation
	timer        *event.Trigger
	lastSubmitAt time.Duration
	// meanGap is in units of the busy gap at each arrival, so a rising delay does not make a connection busy by itself.
	meanGap float64
	// These are set while the cache is in affinity.order, and in affinity.survivors.
	hasAffinity, isSurvivor bool
}

// submit sends o to cache, now or within maxDelay. outstandingCount includes o.
func (b *batcher) submit(cache *cacheConn, o *Operation, outstandingCount int) {
	if b.maxDelay < 0 {
		cache.sendAttempt(o)
		return
	}
	delay := b.recordArrival(cache)
	switch {
	case b.recordConcurrency(outstandingCount):
		b.flushAll()
	case delay > 0 && len(cache.batch.operations)+1 < maxBatchSize && o.deadline > b.loop.Now()+2*delay:
		b.hold(cache, o, delay)
		return
	default:
		b.flush(cache)
	}
	cache.sendAttempt(o)
}

// recordArrival returns how long a request to cache may be held, which is 0 unless the connection is busy.
func (b *batcher) recordArrival(cache *cacheConn) time.Duration {
	state, delay := &cache.batch, min(batching.MinClientDelay, b.maxDelay)
	if cache.offer.requestRate != 0 || state.isSurvivor {
		delay = min(batching.AffinityClientDelay, b.maxDelay)
	}
	now, busyGap := b.loop.Now(), busyGapFactor*delay
	if !state.hasAffinity && !state.isSurvivor {
		busyGap = min(busyGap, maxBusyGap)
	}
	if state.lastSubmitAt == 0 {
		state.meanGap = 2
	}
	// The cap lets the mean recover quickly from an idle period.
	state.meanGap += (min(float64(now-state.lastSubmitAt)/float64(busyGap), 4) - state.meanGap) / smoothing
	state.lastSubmitAt = now
	if state.meanGap >= 1 {
		return 0
	}
	return delay
}

func (b *batcher) recordConcurrency(outstandingCount int) (isAtPeak bool) {
	if now := b.loop.Now(); now >= b.windowEnd {
		if now >= b.windowEnd+concurrencyWindow {
			b.peak = 0
		}
		b.hasIndependentArrivals = b.arrivalCount >= frequentArrivalCount && b.peak != b.previousPeak && min(b.peak, b.previousPeak) > 0
		b.previousPeak, b.peak, b.arrivalCount, b.windowEnd = b.peak, 0, 0, now+concurrencyWindow
	}
	b.arrivalCount++
	b.peak = max(b.peak, outstandingCount)
	return outstandingCount == b.peak && (b.peak == b.previousPeak || b.previousPeak == 0)
}

// HasIndependentArrivals reports whether calls are frequent, and do not wait for earlier ones. A delay of the loop then
// lets several share a wake-up, and costs no throughput.
func (c *Client) HasIndependentArrivals() bool {
	return c.batcher.hasIndependentArrivals && c.batcher.maxDelay >= batching.MinClientDelay
}

func (b *batcher) hold(cache *cacheConn, o *Operation, delay time.Duration) {
	state := &cache.batch
	if state.timer == nil {
		state.timer = event.NewTrigger(b.loop, func() { b.flush(cache) })
	}
	if len(state.operations) == 0 {
		b.holding = append(b.holding, cache)
		state.timer.ScheduleAfter(delay)
	}
	state.operations = append(state.operations, o)
}

func (b *batcher) flush(cache *cacheConn) {
	state := &cache.batch
	if len(state.operations) == 0 {
		return
	}
	for _, o := range state.operations {
		cache.sendAttempt(o)
	}
	clear(state.operations)
	state.operations = state.operations[:0]
	index := slices.Index(b.holding, cache)
	b.holding = slices.Delete(b.holding, index, index+1)
}

func (b *batcher) flushAll() {
	for len(b.holding) > 0 {
		b.flush(b.holding[len(b.holding)-1])
	}
}
