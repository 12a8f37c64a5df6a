package clientcore

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxUnsentBytes is the output at which a connection accepts no new operations.
const maxUnsentBytes = 16 << 20

// cacheConn is the connection to one cache, with the attempts in flight on it.
type cacheConn struct {
	loop    event.Loop
	peer    *rpc.Peer
	onReply func(cache *cacheConn, o *Operation, reply *wire.Message)

	// attempts holds every attempt object, in flight or free. Reusing them saves a closure per call.
	attempts     []*attempt
	freeAttempts []*attempt
	// inFlightCount counts the attempts that have an operation.
	inFlightCount int
	// avoidUntil is when a cache that was cut off from the stores gets its keys back.
	avoidUntil time.Duration
	// overloadPercent is from the cache's latest reply. admission.OverloadMeter defines it.
	overloadPercent uint32

	batch batch

	congestion congestionEstimator
	// held lists the attempts that wait because of congestion. It is empty while inFlightCount is 0.
	held []*Operation
	// lastSentAt is the iteration of the latest write, which further attempts can still join.
	lastSentAt time.Duration
}

type attempt struct {
	// operation is nil while the attempt is free or abandoned.
	operation   *Operation
	handleReply func(reply *wire.Message)
}

func newCacheConn(loop event.Loop, address string, onReply func(*cacheConn, *Operation, *wire.Message)) *cacheConn {
	return &cacheConn{loop: loop, peer: rpc.NewPeer(loop, address), onReply: onReply}
}

func (c *cacheConn) isBackedUp() bool { return c.peer.BufferedBytes() > maxUnsentBytes }

func (c *cacheConn) isAvoided() bool { return c.loop.Now() < c.avoidUntil }

// isAwaitingProbe reports whether the cache is unresponsive and already has an attempt. Like a
// half-open circuit breaker, it then gets no further one.
func (c *cacheConn) isAwaitingProbe() bool {
	return c.inFlightCount > 0 && !c.peer.IsResponsive()
}

func (c *cacheConn) newSilenceError() *wire.Message {
	return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "cache %s is not responding", c.peer.Address())
}

func (c *cacheConn) isIdle() bool { return c.inFlightCount == 0 && len(c.batch.operations) == 0 }

// sendAttempt sends o, at once unless the connection is congested. onReply is called for it exactly
// once, after sendAttempt has returned.
func (c *cacheConn) sendAttempt(o *Operation) {
	now, releaseAt := c.loop.Now(), c.lastSentAt+c.congestion.getSendInterval()
	if now >= releaseAt || c.inFlightCount == 0 || c.lastSentAt == now || o.deadline < now+2*maxSendInterval {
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
	o.sentAt = c.loop.Now()
	c.lastSentAt = o.sentAt
	if o.isCanceled {
		c.loop.Post(func() { c.onReply(c, o, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the operation was canceled")) })
		return
	}
	a := c.allocateAttempt()
	a.operation = o
	c.inFlightCount++
	timeout := maxAttemptTimeout
	if o.hasLongAttempts {
		timeout = longAttemptTimeout
	}
	// A page fits no datagram, and is too expensive to ask for twice. A long attempt would notice a loss late.
	o.message.MayBeLost = o.message.GetList() == nil && !o.hasLongAttempts && c.peer.TryDatagrams()
	c.peer.Call(&o.message, min(max(o.deadline-c.loop.Now(), time.Millisecond), timeout), a.handleReply)
}

func (c *cacheConn) allocateAttempt() *attempt {
	if last := len(c.freeAttempts) - 1; last >= 0 {
		a := c.freeAttempts[last]
		c.freeAttempts = c.freeAttempts[:last]
		return a
	}
	a := &attempt{}
	a.handleReply = func(reply *wire.Message) {
		if reply.CallId != 0 { // A timeout or a connection error has none.
			c.overloadPercent = reply.OverloadPercent
		}
		c.freeAttempts = append(c.freeAttempts, a)
		c.finishAttempt(a, reply)
	}
	c.attempts = append(c.attempts, a)
	return a
}

func (c *cacheConn) finishAttempt(a *attempt, reply *wire.Message) {
	if o := a.operation; o != nil {
		a.operation = nil
		c.inFlightCount--
		if reply.GetGetReply() != nil {
			c.congestion.recordLatency(c.loop.Now()-o.sentAt, c.loop.Now())
		}
		if c.inFlightCount == 0 {
			c.releaseHeldAttempts()
		}
		c.onReply(c, o, reply)
	}
}

// abandonAttempts fails the selected attempts in flight. Their replies, should they arrive, are ignored.
func (c *cacheConn) abandonAttempts(isSelected func(*Operation) bool) {
	reply := c.newSilenceError()
	for _, a := range c.attempts {
		if a.operation != nil && isSelected(a.operation) {
			c.finishAttempt(a, reply)
		}
	}
}
