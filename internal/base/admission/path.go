package admission

import "time"

// maxPathDelay keeps a queue that stands for minutes from passing for the path.
const maxPathDelay = 150 * time.Millisecond

// PathDelay is the lowest recent latency to a peer, which no limit can lower. The zero value has no sample.
type PathDelay struct {
	lowest, sampledAt time.Duration
	hasSample         bool
}

// RecordLatency returns the part of latency that is due to queues.
func (p *PathDelay) RecordLatency(latency, now time.Duration) (queueDelay time.Duration) {
	limit := maxPathDelay
	if latency = max(0, latency); p.hasSample {
		limit = min(limit, p.lowest+(now-p.sampledAt)/baselineDriftDivisor)
	}
	p.lowest, p.sampledAt, p.hasSample = min(latency, limit), now, true
	return latency - p.lowest
}
