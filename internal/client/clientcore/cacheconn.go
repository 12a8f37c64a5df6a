package clientcore

import (
	"cmp"
	"fmt"
	"math"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// largeWriteBytes exceeds a datagram. The reply to such a write takes the stream, and so shows that the
// stream works while a ping waits behind a backlog.
const largeWriteBytes = 1500

// crowdedDelay is the send interval, or the time of a handshake, from which a cache counts as crowded.
const crowdedDelay = 100 * time.Millisecond

// cacheConn is the connection to one cache, with the attempts in flight on it.
type cacheConn struct {
	client *Client
	loop   event.Loop
	peer   *rpc.Peer
	sender *admission.Sender[*Operation]

	slowness slownessMeter
	// Until floodEndsAt, the store beside the cache counts as flooded.
	floodEndsAt time.Duration
	hedges      hedgePacer
	// health has the latency of gets.
	health                    rpc.HealthTracker
	writeLatency, listLatency rpc.LatencyEstimator

	// unhedged holds, by method.Kind, the attempts in flight that have an operation and no sibling.
	unhedged [method.KindWrite + 1]attemptList
	// freeAttempts are reused, which saves a closure per call.
	freeAttempts []*attempt
	// inFlightCount counts the attempts that have an operation.
	inFlightCount int

	// handshakeTime is that of a connection that the watcher has shared, until its first success.
	handshakeTime time.Duration
	// wasCrowded lasts until the send interval is half of crowdedDelay. Otherwise a dip would make all clients dial at once.
	wasCrowded bool
	// hasFailedCall is set once a call may have needed another cache.
	hasFailedCall bool

	batch batch
	offer affinityOffer
}

// attempt is one call of an operation.
type attempt struct {
	attemptState
	handleReply func(reply *wire.Message)
	ticket      admission.Ticket
	// list, unless it is nil, holds the attempt between previous and next.
	list           *attemptList
	previous, next *attempt
}

type attemptState struct {
	cache *cacheConn
	// operation is nil while the attempt is free, and after its sibling has ended the operation.
	operation *Operation
	// sibling is the operation's other attempt in flight, or nil. One of the two is a hedge.
	sibling            *attempt
	sentAt             time.Duration
	mayBeLost, isHedge bool
}

func newCacheConn(client *Client, address string) *cacheConn {
	peer := rpc.NewPeer(client.loop, address)
	c := &cacheConn{
		client: client, loop: client.loop, peer: peer, health: rpc.NewHealthTracker(peer, &hedgePolicy),
		writeLatency: rpc.NewLatencyEstimator(&hedgePolicy), listLatency: rpc.NewLatencyEstimator(&hedgePolicy),
	}
	// Config.MaxOutstanding and latestStart bound the queue.
	c.sender = admission.NewSender(admission.SenderConfig[*Operation]{
		Loop: c.loop, Peer: peer, MaxCost: math.MaxInt, MaxWait: math.MaxInt64, IgnoresSendInterval: client.batcher.maxDelay < 0,
		Send: func(o *Operation, ticket admission.Ticket, _ time.Duration) { c.callPeer(o, ticket) }, Shed: c.shedAttempt,
	})
	c.sender.OnWait, c.sender.GetOwnSendInterval = client.recordPacketWait, client.getOwnSendInterval
	return c
}

// getLatency returns the latency of the operations of kind.
func (c *cacheConn) getLatency(kind method.Kind) *rpc.LatencyEstimator {
	switch kind {
	case method.KindLookup:
		return &c.health.Latency
	case method.KindWrite:
		return &c.writeLatency
	default:
		return &c.listLatency
	}
}

// getHedgeDelay is at least that of gets. In a large fleet a connection carries less than one LIST per
// second, whose own estimate would lag behind a queue, and every page would then be fetched twice.
func (c *cacheConn) getHedgeDelay(kind method.Kind) time.Duration {
	return max(c.getLatency(kind).GetHedgeDelay(), c.health.Latency.GetHedgeDelay())
}

// recordLatency records the success of an attempt of o.
func (c *cacheConn) recordLatency(o *Operation, sentAt time.Duration) {
	c.handshakeTime, c.wasCrowded = 0, c.hasCrowdedInterval()
	if now := c.loop.Now(); o.method.Kind == method.KindLookup {
		c.health.RecordReply(sentAt, now)
	} else {
		c.getLatency(o.method.Kind).Record(now - sentAt)
	}
}

// checkPendingProbe reports whether the cache is unresponsive and already has an attempt. Like a
// half-open circuit breaker, it then gets no further one.
func (c *cacheConn) checkPendingProbe() bool {
	return c.inFlightCount > 0 && !c.peer.CheckResponsiveness()
}

// isCrowded reports whether c should get the calls of the cell's caches that have no connection. Other clients may still
// wait for their first handshake, and the further ones of all clients would take more CPU than the caches have left.
func (c *cacheConn) isCrowded() bool {
	return !c.hasFailedCall && (c.hasCrowdedInterval() || c.handshakeTime > crowdedDelay) && c.peer.IsConnected() && c.peer.CheckResponsiveness()
}

func (c *cacheConn) hasCrowdedInterval() bool {
	interval := c.sender.GetSendInterval()
	return interval > crowdedDelay || c.wasCrowded && interval > crowdedDelay/8
}

func (c *cacheConn) hasSlowHandshake() bool {
	return c.peer.IsDialing() && c.peer.GetLastError() == nil && c.peer.GetSilence() >= hedgePolicy.MinDelay
}

func (c *cacheConn) newSilenceError() *wire.Message {
	return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "cache %s is not responding", c.peer.Address())
}

func (c *cacheConn) isIdle() bool {
	return c.inFlightCount == 0 && len(c.batch.operations) == 0 && c.sender.IsEmpty()
}

// sendAttempt sends o as soon as there is credit. It calls no callback of an operation before it returns.
func (c *cacheConn) sendAttempt(o *Operation) {
	if ticket, isSpent := c.sender.TrySpend(o.getWork()); isSpent {
		c.callPeer(o, ticket)
	} else {
		c.sender.Enqueue(o.getWork(), o)
	}
}

// errNoCredit is shared, because a flood fails millions of calls with it.
var errNoCredit = rpc.NewShedError(fmt.Sprintf(
	"the cluster is overloaded: the account's calls wait in the client's queue for 1/%d of their timeout", creditWaitDivisor))

// shedAttempt ends an operation that has waited for credit until latestStart. A silent cache grants none, without being overloaded.
func (c *cacheConn) shedAttempt(o *Operation, _ time.Duration) {
	if c.hasFailedCall = true; c.peer.CheckResponsiveness() {
		c.client.abortOperation(o, errNoCredit)
	} else {
		c.client.waitForCache(o, c.newSilenceError().GetError(), minCacheWait)
	}
}

// redirectWaitingAttempts picks a cache again, in a later iteration, for the selected operations that wait for credit.
func (c *cacheConn) redirectWaitingAttempts(isSelected func(*Operation) bool) {
	operations, failure := c.sender.Extract(isSelected), errNoCredit
	if len(operations) == 0 {
		return
	}
	if !c.peer.CheckResponsiveness() {
		failure = c.newSilenceError().GetError()
	}
	c.loop.Post(func() {
		for _, o := range operations {
			c.client.resendOperation(o, failure, minCacheWait)
		}
	})
}

func (c *cacheConn) callPeer(o *Operation, ticket admission.Ticket) {
	if o.isCanceled {
		c.sender.Refund(&ticket)
		c.loop.Post(func() { c.client.finishOperation(o, nil, nil) })
		return
	}
	// A large write fits no datagram, and a long attempt would notice a loss late. Concurrent pages can fill the
	// stream, and a cache with such a backlog drops datagrams.
	isConcurrentPage := o.method.Kind == method.KindPage && c.unhedged[method.KindPage].first != nil
	mayBeLost := !isConcurrentPage && o.requestBytes < largeWriteBytes && !o.hasLongAttempts && c.peer.TryDatagrams()
	c.unhedged[o.method.Kind].pushBack(c.startAttempt(o, ticket, mayBeLost))
}

func (c *cacheConn) startAttempt(o *Operation, ticket admission.Ticket, mayBeLost bool) *attempt {
	now, a := c.loop.Now(), c.allocateAttempt()
	a.attemptState, a.ticket = attemptState{cache: c, operation: o, sentAt: now, mayBeLost: mayBeLost}, ticket
	o.firstAttemptAt, o.sentAt, o.message.MayBeLost = cmp.Or(o.firstAttemptAt, now), now, mayBeLost
	c.inFlightCount++
	timeout := maxAttemptTimeout
	if o.hasLongAttempts {
		timeout = longAttemptTimeout
	}
	c.callWithVersionCheck(a, min(max(o.deadline-now, time.Millisecond), timeout))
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
		c.sender.Settle(&a.ticket, admission.ReadGrant(reply))
		if a.operation != nil {
			a.countEnd()
			c.client.handleReply(&a.attemptState, reply)
			a.operation = nil
		}
		c.freeAttempts = append(c.freeAttempts, a)
	}
	return a
}

// detachOperation makes the attempt ignore its reply.
func (a *attempt) detachOperation() {
	a.operation = nil
	a.countEnd()
}

func (a *attempt) countEnd() {
	a.cache.inFlightCount--
	if a.list != nil {
		a.list.remove(a)
	}
}
