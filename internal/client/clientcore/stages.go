package clientcore

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// stageSampleInterval is the number of successful operations per call of Config.OnSample.
const stageSampleInterval = 16

// Stages divides the latency of a successful operation. The durations add up to it.
type Stages struct {
	Kind method.Kind
	// Queue precedes the first attempt: the wait for a batch, the send interval, credit or a responsive cache.
	Queue time.Duration
	// Retry lasts from the first attempt to the start of the one that has succeeded.
	Retry time.Duration
	// Network is the round trip of that attempt, with the queues of both machines, less Server.
	Network time.Duration
	// Server is the time for which the cache has held the request, rounded down to milliseconds.
	Server time.Duration
	// IsCacheHit is set if the cache has waited only for witnesses.
	IsCacheHit bool
}

// GetTotal returns the latency.
func (s Stages) GetTotal() time.Duration { return s.Queue + s.Retry + s.Network + s.Server }

// sampleStages counts the attempt that has completed its operation with reply.
func (c *Client) sampleStages(winner *attemptState, reply *wire.Message) {
	if c.successCount++; c.onSample == nil || c.successCount%stageSampleInterval != 0 {
		return
	}
	o, roundTrip := winner.operation, c.loop.Now()-winner.sentAt
	heldTime := min(time.Duration(max(reply.HeldMilliseconds, 1)-1)*time.Millisecond, roundTrip)
	c.onSample(Stages{
		Kind: o.method.Kind, Queue: o.firstAttemptAt - o.startedAt, Retry: winner.sentAt - o.firstAttemptAt,
		Network: roundTrip - heldTime, Server: heldTime, IsCacheHit: reply.GetGetReply().GetIsCacheHit(),
	})
}
