package admission

import "time"

const (
	// A CommitPipeline admits the work of toleratedLatency at its steady rate, which is a mean over steadyRateLifetime.
	toleratedLatency, steadyRateLifetime = 400 * time.Millisecond, time.Second
)

// CommitPipeline bounds the writes in the log of a range. Its latency also rises without a queue, as when a host or a disk
// slows a store down. A Pipeline would then admit less, which only lowers the throughput. Two rules prevent that:
//
//   - The rate that has passed without being blocked may continue at a longer latency. That allowance fades while work is
//     blocked, so a flood ends with the limit of the Pipeline.
//   - If half of the work has not taken a quarter off the latency, the part that does not follow the work becomes the base
//     latency. A Sender has too small a share of its queue to see that.
//
// journal/slow-commits.md has the gain of each. The zero value is ready for use.
type CommitPipeline struct {
	pipeline Pipeline
	// steadyCost is the steady rate times toleratedLatency, as of completedAt.
	steadyCost float64
	// observedTime is the time that steadyCost is a mean of. It is less than steadyRateLifetime in a new leadership.
	observedTime           time.Duration
	completedAt, blockedAt time.Duration
	// peakCost and peakLatency are those of the fullest passage since the queue has been standing. Otherwise peakCost is 0.
	peakCost    int32
	peakLatency time.Duration
}

// CheckFullness reports whether further work must wait while usedCost is in the pipeline. While work waits, the owner
// calls it more often than standingInterval.
func (p *CommitPipeline) CheckFullness(usedCost int, now time.Duration) bool {
	isFull := usedCost >= max(p.pipeline.GetLimit(), int(p.steadyCost))
	if isFull {
		p.blockedAt = now
	}
	return isFull
}

// IsLate reports whether the latest work has exceeded the target latency.
func (p *CommitPipeline) IsLate() bool { return p.pipeline.window.lateness.since != 0 }

// IsStanding reports whether all work has been late for a while, and some of it has ended within steadyRateLifetime.
func (p *CommitPipeline) IsStanding(now time.Duration) bool {
	return p.pipeline.window.lateness.isStanding && now-p.completedAt < steadyRateLifetime
}

// RecordLatency is like that of Pipeline.
func (p *CommitPipeline) RecordLatency(passage Passage, usedCost int, latency, now time.Duration) {
	// A stall ages the rate by only standingInterval, so that its backlog gets the whole allowance.
	elapsed := min(now-p.completedAt, standingInterval)
	p.observedTime = min(max(p.observedTime+elapsed, standingInterval), steadyRateLifetime)
	p.steadyCost *= 1 - float64(elapsed)/float64(p.observedTime)
	if p.completedAt = now; now-p.blockedAt >= standingInterval {
		p.steadyCost += float64(passage.Cost) * float64(toleratedLatency) / float64(p.observedTime)
	}
	switch {
	case !p.pipeline.window.lateness.isStanding:
		p.peakCost = 0
	case passage.UsedCost >= p.peakCost:
		p.peakCost, p.peakLatency = passage.UsedCost, latency
	// The latency may include that of later work, which has joined the same entry.
	case max(passage.UsedCost, int32(usedCost)) <= p.peakCost/2 && latency >= p.peakLatency*3/4:
		ownWait := max(0, p.peakLatency-latency) * time.Duration(passage.UsedCost) / time.Duration(p.peakCost-passage.UsedCost)
		p.pipeline.baseLatency, p.peakCost = min(max(p.pipeline.baseLatency, latency-ownWait), maxBaseLatency), 0
	}
	p.pipeline.RecordLatency(passage, usedCost, latency, now)
}
