package transport

import (
	"cmp"
	"time"
)

const (
	// minPacedBatch is the mean number of events per interval from which pacing pays.
	minPacedBatch = 3
	// maxPacingCredit lets pacing outlast a few iterations with small batches.
	maxPacingCredit = 8 * minPacedBatch
	// pacingWindow is how often an unpaced loop considers pacing.
	pacingWindow = 10 * time.Millisecond
	// maxPacingInterval bounds the default interval, however far away the peers are.
	maxPacingInterval = time.Millisecond
	// roundTripSmoothing is the number of socket writes that the mean round trip averages over.
	roundTripSmoothing = 64
	// A loop is quiet if its last gapSmoothing or so iterations were quietGap apart on average.
	quietGap     = time.Millisecond
	gapSmoothing = 8
)

// pacer decides when a loop waits for a fixed interval instead of for the next event.
//
// A loop that blocks in epoll is woken for nearly every message, and both the sender and the
// receiver pay for each wake-up. Sleeping outside epoll collects a batch for one wake-up instead.
// That helps only if the events are independent: a sequential caller also causes a high event
// rate, but sends nothing more while it waits. So pacing starts as a probe, when the rate is high
// and events have coincided, and lasts only while the paced iterations do find batches.
//
// By default the interval follows the round trip to the peers that the loop writes to. Between
// machines a packet costs more than on loopback, and a longer wait matters less.
// journal/event-loop.md and journal/fleet-pacing.md have the measurements.
type pacer struct {
	// interval is negative if pacing is disabled.
	interval time.Duration
	// isFixed keeps interval from following meanRoundTrip.
	isFixed       bool
	meanRoundTrip time.Duration

	lastStart time.Duration
	meanGap   time.Duration
	isPaced   bool
	// credit is the sum of the events above minPacedBatch in paced iterations, capped.
	credit int

	// The window observes an unpaced loop.
	windowStart      time.Duration
	windowEventCount int
	windowHasBatch   bool
}

// newPacer returns the pacer for a LoopConfig.PacingInterval.
func newPacer(interval time.Duration) pacer {
	return pacer{interval: cmp.Or(interval, DefaultPacingInterval), isFixed: interval != 0}
}

// recordWrite records a socket write to a peer that is roundTrip away.
func (p *pacer) recordWrite(roundTrip time.Duration) {
	if !p.isFixed {
		// The cap keeps a rare write to a distant peer from raising the mean.
		p.meanRoundTrip += (min(roundTrip, 2*maxPacingInterval) - p.meanRoundTrip) / roundTripSmoothing
		p.interval = min(max(p.meanRoundTrip, DefaultPacingInterval), maxPacingInterval)
	}
}

// getNextStart returns the earliest start of the next iteration, if there is one.
func (p *pacer) getNextStart() (start time.Duration, isPaced bool) {
	return p.lastStart + p.interval, p.isPaced
}

func (p *pacer) isQuiet() bool { return !p.isPaced && p.meanGap >= quietGap }

// recordIteration records an iteration that handled eventCount messages and posted callbacks.
func (p *pacer) recordIteration(start time.Duration, eventCount int) {
	// The cap lets the mean fall quickly after a long idle period.
	p.meanGap += (min(start-p.lastStart, 16*quietGap) - p.meanGap) / gapSmoothing
	p.lastStart = start
	if p.interval < 0 {
		return
	}
	if p.isPaced {
		p.credit = min(p.credit+eventCount-minPacedBatch, maxPacingCredit)
		p.isPaced = p.credit >= 0
		p.windowStart = start
		return
	}
	p.windowEventCount += eventCount
	p.windowHasBatch = p.windowHasBatch || eventCount >= minPacedBatch
	if elapsed := start - p.windowStart; elapsed >= pacingWindow {
		p.isPaced = p.windowHasBatch && time.Duration(p.windowEventCount)*p.interval >= minPacedBatch*elapsed
		p.credit, p.windowStart, p.windowEventCount, p.windowHasBatch = 0, start, 0, false
	}
}
