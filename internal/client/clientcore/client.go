// Package clientcore is the asynchronous core of the Go client: routing, batching, failover and
// retries on an [event.Loop]. Package client wraps it in blocking calls, and the load generator
// and the simulation use it directly.
package clientcore

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// The defaults of Config.
const (
	DefaultMaxBatchDelay  = batching.AffinityClientDelay
	DefaultMaxOutstanding = 1 << 16
	DefaultMaxDirectCells = 128
)

const (
	// maxAttemptTimeout divides a long timeout into several attempts. The cache learns it as the
	// request's deadline, so each attempt ends within a second, also one that waits for a leader.
	maxAttemptTimeout = 900 * time.Millisecond
	// longAttemptTimeout replaces it after a timeout without retry budget. A cache itself ends an
	// attempt a second after reading it, unless the attempt waits for a leader.
	longAttemptTimeout = 4 * time.Second
	// An attempt waits for credit for at most 1/creditWaitDivisor of its operation's remaining time. That is also how
	// long the errors of a flood can outlast it.
	creditWaitDivisor = 3
)

// Config configures a Client. A zero field means the default.
type Config struct {
	// ClusterID is the only cluster that the client talks to. It becomes that of the loop. With 0,
	// the client accepts any cache.
	ClusterID uint64
	// CacheAddresses are the native addresses of some caches, at least one. The client learns
	// the others from them.
	CacheAddresses []string
	// ProxyAddress, if set, is the native address of a proxy, which gets all operations for as long as it responds.
	ProxyAddress string
	// Rediscover, if set, returns a replacement for CacheAddresses, or an error. It may block.
	Rediscover func() ([]string, error)
	// MaxBatchDelay is the longest that a request waits for others to share a write with.
	// A cache that lacks CPU for packets can ask for a longer wait. A negative value disables both waits.
	MaxBatchDelay time.Duration
	// MaxOutstanding is the number of unfinished operations at which those of the accounts with the most fail
	// with RESOURCE_EXHAUSTED. Other accounts can exceed it by a quarter. At that number, operations for an unavailable
	// range or cell fail with their last error instead of waiting.
	MaxOutstanding int
	// MaxDirectCells is the number of cells to whose caches the client connects. One of them forwards
	// its requests for the other cells.
	MaxDirectCells int
	// GetRank selects the cache at which a Get starts, in the key's order of the cell's caches. The
	// key's writes go through rank 0.
	GetRank int
	// OnSample, if set, gets the stages of some operations that a cache has answered. Each loop of a Group calls it.
	OnSample func(Stages)
	Logger   *slog.Logger
}

// Client sends operations to caches. All its methods must be called on its loop.
//
// An operation's callback runs exactly once, with either a reply or an error, and never before the
// method that started it has returned. A timeout of 0 means rpc.DefaultTimeout. The request is not
// modified and may be reused at once, but the slices, maps and pointers in it must stay unchanged
// until the callback runs.
type Client struct {
	group          *Group
	loop           event.Loop
	maxOutstanding int
	getRank        int
	onSample       func(Stages)
	successCount   uint
	// outstandingCount counts the operations that are held, in flight, or waiting for credit or a retry.
	outstandingCount int
	longestAttempt   time.Duration
	isClosed         bool
	freeGets         freeList[wire.Message_Get, zephyrv1.GetRequest]
	freePuts         freeList[wire.Message_Put, zephyrv1.PutRequest]
	freeDeletes      freeList[wire.Message_Delete, zephyrv1.DeleteRequest]

	// proxy is nil without Config.ProxyAddress, and watcher in all members of a Group but the first.
	proxy        *proxyConn
	router       *router
	watcher      *routingWatcher
	batcher      batcher
	packets      batching.PacketBudget
	retryBudgets map[uint32]*retryBudget
	// hedgeCheck is periodic, and earlyHedgeCheck follows a useful hedge.
	hedgeCheck, earlyHedgeCheck *event.Trigger
}

// New returns a client and starts to watch routing, or connects to its proxy. It panics if config has no cache address.
func New(loop event.Loop, config Config) *Client {
	return NewGroup([]event.Loop{loop}, config).Members[0]
}

// newMember does not use loop, so it may be called on another.
func newMember(group *Group, loop event.Loop, home homeCell, config Config) *Client {
	c := &Client{
		group:          group,
		loop:           loop,
		maxOutstanding: config.MaxOutstanding,
		getRank:        config.GetRank,
		onSample:       config.OnSample,
		batcher:        batcher{loop: loop, maxDelay: cmp.Or(config.MaxBatchDelay, DefaultMaxBatchDelay)},
		retryBudgets:   map[uint32]*retryBudget{},
	}
	c.hedgeCheck, c.earlyHedgeCheck = event.NewTrigger(loop, c.hedgeOverdueAttempts), event.NewTrigger(loop, c.hedgeOverdueAttempts)
	c.router = newRouter(group, loop, config.CacheAddresses, home, func(address string) *cacheConn { return newCacheConn(c, address) })
	return c
}

// IsReady reports whether the client has received the list of cells, or a reply of its proxy. Until then, operations
// go to the configured caches, which forward them.
func (c *Client) IsReady() bool { return c.watcher.isReady }

// AwaitReady calls done once IsReady holds, or else after timeout. The cells from a seed suffice after half of timeout,
// because the spans only save hops, and the cache that was asked for them may be paused.
func (c *Client) AwaitReady(timeout time.Duration, done func(isReady bool)) {
	w, deadline := c.watcher, c.loop.Now()+timeout
	w.readiness.Wait(deadline-timeout/2, c.IsReady, func(bool) {
		w.readiness.Wait(deadline, func() bool { return w.isReady || w.hasCells() }, func(isReady bool) {
			if isReady {
				w.setReady()
			}
			done(isReady)
		})
	})
}

// GetOutstandingCount returns the number of unfinished operations.
func (c *Client) GetOutstandingCount() int { return c.outstandingCount }

// GetRoutingError returns why the last connection for routing updates failed, or nil.
func (c *Client) GetRoutingError() error { return c.watcher.lastError }

// TakeLongestAttempt returns the duration of the longest attempt that has ended since the last call,
// whether by a reply, a timeout or the success of its hedge.
func (c *Client) TakeLongestAttempt() time.Duration {
	longest := c.longestAttempt
	c.longestAttempt = 0
	return longest
}

// Close closes all connections. Outstanding and later operations fail with UNAVAILABLE; one that is
// waiting for a retry does so when its delay ends.
func (c *Client) Close() {
	if !c.isClosed {
		c.isClosed = true
		if c.watcher != nil {
			c.watcher.stop()
		}
		if c.proxy != nil {
			c.proxy.peer.Close()
		}
		c.batcher.flushAll()
		c.router.close()
	}
}

// startOperation sends the first attempt of o, which routeOperation has routed.
func (c *Client) startOperation(o *Operation, timeout time.Duration) *Operation {
	if c.isClosed {
		return c.rejectOperation(o, newClosedError())
	}
	if !c.group.tryAcquireSlot(o) {
		return c.rejectOperation(o, rpc.NewShedError(fmt.Sprintf("the client has reached its limit of %d outstanding operations", c.maxOutstanding)))
	}
	timeout = cmp.Or(timeout, rpc.DefaultTimeout)
	o.deadline, o.latestStart = c.loop.Now()+timeout, c.loop.Now()+timeout/creditWaitDivisor
	o.client, o.startedAt = c, c.loop.Now()
	c.outstandingCount++
	c.hedgeCheck.ScheduleAfter(hedgeCheckInterval)
	if c.proxy != nil && c.proxy.tryCall(o) {
		return o
	}
	if o.method.Kind != method.KindPage { // A page needs packets of its own.
		c.router.applyAffinity(o)
	}
	if cache := c.router.pickCache(&o.cacheOrder); cache.checkPendingProbe() {
		c.waitForCache(o, cache.newSilenceError().GetError(), minCacheWait)
	} else {
		c.router.dialSpareCache(&o.cacheOrder, cache)
		c.batcher.submit(cache, o, c.outstandingCount)
	}
	return o
}

// rejectOperation fails o, which is not outstanding, in a later iteration.
func (c *Client) rejectOperation(o *Operation, failure *wire.Error) *Operation {
	c.loop.Post(func() { o.complete(nil, failure) })
	return o
}

// removeOutstanding stops counting o.
func (c *Client) removeOutstanding(o *Operation) {
	o.client = nil
	if c.outstandingCount--; !o.isCanceled {
		c.group.releaseSlot(o)
	}
}

func (c *Client) finishOperation(o *Operation, reply *wire.Message, failure *wire.Error) {
	c.removeOutstanding(o)
	o.complete(reply, failure)
	if o.allocation != nil {
		o.allocation.recycle()
	}
}

func (c *Client) handleReply(ended *attemptState, reply *wire.Message) {
	o, cache, failure := ended.operation, ended.cache, reply.GetError()
	if reply.HeldMilliseconds > 0 { // Otherwise the failure is local, or the cache is of version 4.
		c.router.recordOffer(cache, o.cell, reply.AffinityRequestRate)
	}
	if reply.IsStoreFlooded {
		c.router.avoidFloodedCache(cache, o.cell)
	}
	c.longestAttempt = max(c.longestAttempt, c.loop.Now()-ended.sentAt)
	if sibling := ended.sibling; sibling != nil {
		sibling.sibling = nil
		if IsRetryable(failure.GetCode()) || failure.GetNeedsLaterVersion() { // The other copy may be applied, so its reply decides.
			o.isOutcomeUnknown = o.isOutcomeUnknown || o.isWrite() && !failure.NeedsLaterVersion
			sibling.cache.unhedged[o.method.Kind].pushBack(sibling)
			return
		}
		c.longestAttempt = max(c.longestAttempt, c.loop.Now()-sibling.sentAt)
		sibling.detachOperation()
	}
	switch {
	case failure == nil:
		c.recordSuccess(ended)
		c.sampleStages(ended, reply)
		c.deliverReply(o, reply, cache.peer.Address())
	case failure.Code == wire.Code_CODE_FAILED_PRECONDITION: // It has passed the log like any other write.
		c.recordSuccess(ended)
		c.finishOperation(o, nil, failure)
	case failure.NeedsLaterVersion && o.isOutcomeUnknown: // The cache of an earlier attempt may have seen the finalization.
		c.finishOperation(o, nil, newError(wire.Code_CODE_UNAVAILABLE, "an earlier attempt may have been applied, and the last was refused: %s", failure.Message))
	case !IsRetryable(failure.Code):
		c.finishOperation(o, nil, failure)
	case c.isClosed:
		c.finishOperation(o, nil, newClosedError())
	case failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED && reply.QueueWaitMilliseconds > 0 && cache.sender.IsFlowWaiting(o.getWork()) && c.loop.Now() < o.latestStart:
		c.resendOperation(o, failure, minCacheWait) // It takes the credit of another call of its account, and so adds no load.
	default:
		c.retryOperation(ended, failure)
	}
}

// deliverReply finishes o with reply, which is from address and holds no error.
func (c *Client) deliverReply(o *Operation, reply *wire.Message, address string) {
	if !o.receiver.isExpectedReply(reply) {
		c.finishOperation(o, nil, newError(wire.Code_CODE_UNAVAILABLE, "%s answered %T with %T", address, o.message.Body, reply.Body))
		return
	}
	c.finishOperation(o, reply, nil)
	if reply.GetGetReply() != nil {
		c.loop.RecycleMessage(reply)
	}
}

func newError(code wire.Code, format string, arguments ...any) *wire.Error {
	return rpc.NewError(code, format, arguments...).GetError()
}

func newClosedError() *wire.Error {
	return newError(wire.Code_CODE_UNAVAILABLE, "the client is closed")
}
