package batching

import (
	"cmp"
	"time"
)

// Intake decides how often a loop reads its inbound connections, which bring new work. Replies from
// peers, timers and posted callbacks are never delayed, so a request waits at most once.
//
// An arrival is a connection that shares a read with another. A single client therefore never waits,
// however many requests it sends: it forms batches by itself.
type Intake struct {
	Stage Stage
	// FixedInterval, unless it is 0, is the time between two reads. See DenseIntakeInterval and PacketBudget.
	FixedInterval time.Duration
	// HasUnreadInput makes the next read due at once. The last one has found a full batch, so a wait would only cap the rate.
	HasUnreadInput bool

	pacer      pacer
	lastReadAt time.Duration
}

// RecordRead records an iteration in which connectionCount inbound connections delivered requests.
func (i *Intake) RecordRead(now time.Duration, connectionCount int) {
	if connectionCount > 0 {
		i.lastReadAt = now
		i.pacer.recordArrivals(i.Stage, now, connectionCount-1)
	}
}

// GetInterval returns the time between two reads without FixedInterval.
func (i *Intake) GetInterval() time.Duration { return i.pacer.interval }

// GetNextReadAt returns the earliest time at which to read the inbound connections again.
func (i *Intake) GetNextReadAt() time.Duration {
	if i.HasUnreadInput {
		return i.lastReadAt
	}
	return i.lastReadAt + cmp.Or(i.FixedInterval, i.pacer.interval)
}
