package transport

import "time"

const (
	// inputGapSmoothing is the number of gaps that timedPoller.meanInputGap averages over. They span several of a store's rounds.
	inputGapSmoothing = 64
	// maxEmptyPollCount is how many intervals a loop keeps polling after its last input.
	maxEmptyPollCount = 8
)

// TimedPolling lets a loop with frequent input sleep until a timer, where no message or Post wakes it. Waking a thread on
// another CPU costs the sender about 15 µs in a virtual machine, and a poll that finds several messages costs the receiver
// no more than waking for each. journal/wake-ups.md has the measurements. The zero value never polls.
type TimedPolling struct {
	// Interval is the longest time between the starts of two iterations.
	Interval time.Duration
	// The loop polls while the mean gap between the iterations that have input is below MaxInputGap.
	MaxInputGap time.Duration
	// IsUseful, unless it is nil, must hold too. It runs on the loop.
	IsUseful func() bool
}

// SetPolling replaces LoopConfig.Polling. It must be called on the loop.
func (l *Loop) SetPolling(config TimedPolling) { l.timedPoller = newTimedPoller(config) }

// timedPoller decides when a loop follows its TimedPolling.
type timedPoller struct {
	TimedPolling
	lastInputAt, meanInputGap time.Duration
	// fullReadAt is the last iteration that may have left input in a socket. A sleep after it would cap the rate of a
	// connection at one buffer per Interval.
	fullReadAt time.Duration
}

func newTimedPoller(config TimedPolling) timedPoller {
	return timedPoller{TimedPolling: config, meanInputGap: 2 * config.MaxInputGap}
}

// recordInput records an iteration at now with a socket event or a posted callback.
func (p *timedPoller) recordInput(now time.Duration) {
	// The cap lets the mean fall quickly after an idle period.
	p.meanInputGap += (min(now-p.lastInputAt, 8*p.MaxInputGap) - p.meanInputGap) / inputGapSmoothing
	p.lastInputAt = now
}

// recordRead records a read of byteCount bytes into a buffer of bufferBytes, in the iteration at now.
func (p *timedPoller) recordRead(now time.Duration, byteCount, bufferBytes int) {
	if byteCount == bufferBytes {
		p.fullReadAt = now
	}
}

func (p *timedPoller) isPolling(now time.Duration) bool {
	return p.meanInputGap < p.MaxInputGap && p.fullReadAt != p.lastInputAt &&
		now-p.lastInputAt < maxEmptyPollCount*p.Interval && (p.IsUseful == nil || p.IsUseful())
}
