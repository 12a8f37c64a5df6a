package transport

import "time"

const (
	// targetUtilization leaves a loop idle most of the time, so that replies find it free.
	targetUtilization = 0.33
	// pacingWindow is how often the interval is adjusted.
	pacingWindow = 10 * time.Millisecond
	// pacingGain is the step of one adjustment, as a fraction of the longest interval, if the
	// utilization is off by 1.
	pacingGain = 0.5
	// Each distantRoundTrip to the peers adds LoopConfig.MaxPacingInterval to the longest interval
	// once more, up to maxRoundTrip.
	distantRoundTrip = time.Millisecond
	maxRoundTrip     = 2 * distantRoundTrip
	// roundTripSmoothing is the number of socket writes that the mean round trip averages over.
	roundTripSmoothing = 64
	// A loop is quiet if its last gapSmoothing or so iterations were quietGap apart on average, and
	// busy if they were less than busyGap apart or it is paced.
	busyGap      = 250 * time.Microsecond
	quietGap     = time.Millisecond
	gapSmoothing = 8
)

// pacer decides how often a loop reads its inbound connections, which bring new work.
//
// Most of a loop's cost is per message and per wake-up, not per request: the same few system calls
// check, fetch and answer one request or a hundred. A loop that takes each request as it arrives is
// therefore busy even under a light load. The pacer spaces the reads just far enough apart to keep
// the loop at targetUtilization, so a request waits only when that saves CPU that is scarce. Replies
// from peers, timers and posted callbacks are never delayed, so a request waits at most once.
//
// Between machines a packet costs more than on loopback and a wait matters less, so the longest
// interval grows with the round trip. journal/event-loop.md has the measurements.
type pacer struct {
	// maxNearInterval is the longest interval for nearby peers. It is 0 if pacing is disabled.
	maxNearInterval time.Duration
	meanRoundTrip   time.Duration

	interval time.Duration
	// lastReadAt is the start of the last iteration that read an inbound connection.
	lastReadAt time.Duration

	windowStart, windowBusyTime time.Duration
	lastStart, meanGap          time.Duration
}

// recordWrite records a socket write to a peer that is roundTrip away.
func (p *pacer) recordWrite(roundTrip time.Duration) {
	p.meanRoundTrip += (min(roundTrip, maxRoundTrip) - p.meanRoundTrip) / roundTripSmoothing
}

// getNextReadAt returns the earliest time at which to read the inbound connections again.
func (p *pacer) getNextReadAt() time.Duration { return p.lastReadAt + p.interval }

func (p *pacer) isQuiet() bool { return p.interval == 0 && p.meanGap >= quietGap }

func (p *pacer) isBusy() bool { return p.interval > 0 || p.meanGap < busyGap }

// recordIteration records an iteration. Time that it spent waiting for a CPU counts as busy.
func (p *pacer) recordIteration(start, end time.Duration, hasReadInbound bool) {
	// The cap lets the mean fall quickly after a long idle period.
	p.meanGap += (min(start-p.lastStart, 16*quietGap) - p.meanGap) / gapSmoothing
	p.lastStart = start
	if hasReadInbound {
		p.lastReadAt = start
	}
	p.windowBusyTime += end - start
	elapsed := end - p.windowStart
	if elapsed < pacingWindow {
		return
	}
	maxInterval := float64(p.maxNearInterval) * (1 + float64(p.meanRoundTrip)/float64(distantRoundTrip))
	excessWindows := (float64(p.windowBusyTime) - targetUtilization*float64(elapsed)) / float64(pacingWindow)
	p.interval = time.Duration(min(max(float64(p.interval)+pacingGain*excessWindows*maxInterval, 0), maxInterval))
	p.windowStart, p.windowBusyTime = end, 0
}
