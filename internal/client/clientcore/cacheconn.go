package clientcore

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxUnsentBytes is the output at which a connection accepts no new operations.
const maxUnsentBytes = 16 << 20

// largeWriteBytes exceeds a datagram. The reply to such a write takes the stream, and so shows that the
// stream works while a ping waits behind a backlog.
const largeWriteBytes = 1500

// cacheConn is the connection to one cache, with the attempts in flight on it.
type cacheConn struct {
	loop    event.Loop
	peer    *rpc.Peer
	onReply func(ended *attemptState, reply *wire.Message)

	// health has the latency of gets.
	health                    rpc.HealthTracker
	writeLatency, listLatency rpc.LatencyEstimator

	// attempts holds every attempt object, in flight or free. Reusing them saves a closure per call.
	attempts     []*attempt
	freeAttempts []*attempt
	// inFlightCount counts the attempts that have an operation.
	inFlightCount int

	batch batch
	limit attemptLimit

	// congestion gets no samples unless mayHold is set.
	congestion rpc.CongestionEstimator
	mayHold    bool
	// held lists the attempts that wait because of congestion. It is empty while inFlightCount is 0.
	held []*Operation
	// lastSentAt is the iteration of the latest write, which further attempts can still join.
	lastSentAt time.Duration
}

// attempt is one call of an operation.
type attempt struct {
	attemptState
	handleReply func(reply *wire.Message)
}

type attemptState struct {
	cache *cacheConn
	// operation is nil while the attempt is free, and after its sibling has ended the operation.
	operation *Operation
	// sibling is the operation's other attempt in flight, or nil. One of the two is a hedge.
	sibling                   *attempt
	sentAt                    time.Duration
	isGet, mayBeLost, isHedge bool
}

func newCacheConn(loop event.Loop, address string, mayHold bool, onReply func(*attemptState, *wire.Message)) *cacheConn {
	peer := rpc.NewPeer(loop, address)
	c := &cacheConn{
		loop: loop, peer: peer, onReply: onReply, mayHold: mayHold, health: rpc.NewHealthTracker(peer, &hedgePolicy),
		writeLatency: rpc.NewLatencyEstimator(&hedgePolicy), listLatency: rpc.NewLatencyEstimator(&hedgePolicy),
	}
	peer.OnSaturation = func() { c.limit.recordSaturation(c.countPendingAttempts(), loop.Now()) }
	return c
}

// getLatency returns the latency of the operations of o's type.
func (c *cacheConn) getLatency(o *Operation) *rpc.LatencyEstimator {
	switch {
	case o.getAllocation != nil:
		return &c.health.Latency
	case o.isWrite():
		return &c.writeLatency
	default:
		return &c.listLatency
	}
}

// getHedgeDelay is at least that of gets. In a large fleet a connection carries less than one LIST per
// second, whose own estimate would lag behind a queue, and every page would then be fetched twice.
func (c *cacheConn) getHedgeDelay(o *Operation) time.Duration {
	return max(c.getLatency(o).GetHedgeDelay(), c.health.Latency.GetHedgeDelay())
}

// recordLatency records the success of an attempt of o.
func (c *cacheConn) recordLatency(o *Operation, sentAt time.Duration) {
	if now := c.loop.Now(); o.getAllocation != nil {
		c.health.RecordReply(sentAt, now)
	} else {
		c.getLatency(o).Record(now - sentAt)
	}
}

func (c *cacheConn) isBackedUp() bool { return c.peer.BufferedBytes() > maxUnsentBytes }

// checkPendingProbe reports whether the cache is unresponsive and already has an attempt. Like a
// half-open circuit breaker, it then gets no further one.
func (c *cacheConn) checkPendingProbe() bool {
	return c.inFlightCount > 0 && !c.peer.CheckResponsiveness()
}

func (c *cacheConn) newSilenceError() *wire.Message {
	return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "cache %s is not responding", c.peer.Address())
}

func (c *cacheConn) isIdle() bool {
	return c.inFlightCount == 0 && len(c.batch.operations) == 0 && len(c.limit.waiting) == 0
}

// sendAttempt sends o, at once unless the connection is congested. onReply is called for it exactly
// once, after sendAttempt has returned.
func (c *cacheConn) sendAttempt(o *Operation) {
	now, releaseAt := c.loop.Now(), c.lastSentAt+c.congestion.GetSendInterval()
	if now >= releaseAt || c.inFlightCount == 0 || c.lastSentAt == now || o.deadline < now+2*rpc.MaxSendInterval {
		c.releaseHeldAttempts()
		c.callPeer(o)
		return
	}
	if c.held = append(c.held, o); len(c.held) == 1 {
		sentAt := c.lastSentAt
		c.loop.After(releaseAt-now, func() {
			if c.lastSentAt == sentAt {
				c.releaseHeldAttempts()
			}
		})
	}
}

func (c *cacheConn) releaseHeldAttempts() {
	for _, o := range c.held {
		c.callPeer(o)
	}
	clear(c.held)
	c.held = c.held[:0]
}

func (c *cacheConn) callPeer(o *Operation) {
	c.lastSentAt = c.loop.Now()
	if o.isCanceled {
		canceled := &attemptState{cache: c, operation: o, sentAt: c.loop.Now()}
		c.loop.Post(func() { c.onReply(canceled, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the operation was canceled")) })
		return
	}
	// A page or a large write fits no datagram, and a long attempt would notice a loss late.
	_, isPage := o.receiver.(listReceiver)
	c.startAttempt(o, !isPage && o.windowBytes < largeWriteBytes && !o.hasLongAttempts && c.peer.TryDatagrams())
}

func (c *cacheConn) startAttempt(o *Operation, mayBeLost bool) *attempt {
	now, a := c.loop.Now(), c.allocateAttempt()
	a.attemptState = attemptState{cache: c, operation: o, sentAt: now, isGet: o.getAllocation != nil, mayBeLost: mayBeLost}
	o.sentAt, o.message.MayBeLost = now, mayBeLost
	c.inFlightCount++
	timeout := maxAttemptTimeout
	if o.hasLongAttempts {
		timeout = longAttemptTimeout
	}
	c.peer.Call(&o.message, min(max(o.deadline-now, time.Millisecond), timeout), a.handleReply)
	return a
}

func (c *cacheConn) allocateAttempt() *attempt {
	if last := len(c.freeAttempts) - 1; last >= 0 {
		a := c.freeAttempts[last]
		c.freeAttempts = c.freeAttempts[:last]
		return a
	}
	a := &attempt{}
	a.handleReply = func(reply *wire.Message) {
		if a.isGet && c.mayHold {
			c.congestion.RecordReply(reply, c.peer.GetPathRoundTrip(), a.sentAt, c.loop.Now())
		}
		if a.operation != nil {
			c.countEndedAttempt()
			c.onReply(&a.attemptState, reply)
			a.operation = nil
		}
		c.freeAttempts = append(c.freeAttempts, a)
	}
	c.attempts = append(c.attempts, a)
	return a
}

// detachOperation makes the attempt ignore its reply.
func (a *attempt) detachOperation() {
	a.operation = nil
	a.cache.countEndedAttempt()
}

func (c *cacheConn) countEndedAttempt() {
	if c.inFlightCount--; c.inFlightCount == 0 {
		c.releaseHeldAttempts()
	}
}
