package cache

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// A loop's request limit stays between Config.MaxInFlightCost and that over minRequestLimitDivisor.
	minRequestLimitDivisor = 4
	// A punctual tick counts as this much served work, which restores the default limit within a second.
	onTimeTickCost = 1024
	// accountStallDivisor gives the part of the request limit that accountStallLimiter has.
	accountStallDivisor = 16
	// One request counts for at most 1/maxCostDivisor of the request limit.
	maxCostDivisor = 4
)

// worker is the part of a cache that belongs to one loop. It handles inbound connections, and
// holds the components that the loop's operations share.
type worker struct {
	loop     event.Loop
	handlers handlerTable

	entries *entryBatcher
	router  *router
	relay   *relay
	poller  *poller
	checker *checker
	fetcher *fetcher
	writer  *writer
	stats   stats

	// requestLimit falls while the loop's iterations are long. A loop that admitted everything would
	// get slower until its misses timed out or exceeded the store limits, and only hits got through.
	requestLimit *admission.AdaptiveLimit
	// requestLimiter admits requests up to requestLimit, fairly per account.
	requestLimiter *admission.FairLimiter
	// garbageLimiter admits pages of the garbage queue, fairly per account. It has half the capacity, because
	// collectors page without a pause, and those of several accounts would otherwise keep requestLimiter full.
	garbageLimiter *admission.FairLimiter
	// stallLimiter admits operations older than stallAge, fairly per range. It has half the
	// capacity, so that an unavailable range cannot fill requestLimiter and starve the others.
	stallLimiter *admission.FairLimiter
	// accountStallLimiter admits what stallLimiter refuses, fairly per account, so that one account
	// cannot use up a range's share at the expense of the others.
	accountStallLimiter *admission.FairLimiter
	isStopping          bool

	getPool   pool[get]
	writePool pool[write]
	replies   replyMessages
	// valueBuffer is scratch space of write.fillEntry.
	valueBuffer []byte
}

func newWorker(loop event.Loop, config *Config, entries *entrytable.Table, spans *sharedSpans, register func(cell uint32)) *worker {
	grants := newGrantTable(register)
	w := &worker{
		loop:           loop,
		entries:        newEntryBatcher(loop, entries),
		router:         newRouter(loop, config.Node, spans, grants),
		requestLimit:   admission.NewAdaptiveLimit(config.MaxInFlightCost/minRequestLimitDivisor, config.MaxInFlightCost),
		checker:        newChecker(loop, grants, config),
		requestLimiter: admission.NewFairLimiter(config.MaxInFlightCost),
		garbageLimiter: admission.NewFairLimiter(max(1, config.MaxInFlightCost/2)),
		stallLimiter:   admission.NewFairLimiter(config.MaxInFlightCost / 2),

		accountStallLimiter: admission.NewFairLimiter(config.MaxInFlightCost / accountStallDivisor),
	}
	w.poller = newPoller(loop, w.adaptRequestLimit)
	w.fetcher = newFetcher(w, config)
	w.writer = newWriter(loop, w.router, config)
	w.getPool, w.writePool = newPool[get](config), newPool[write](config)
	w.replies.initialize()
	w.registerHandlers()
	return w
}

func (w *worker) adaptRequestLimit(tickScheduledAt, now time.Duration) {
	w.requestLimit.RecordSuccess(tickScheduledAt, now, onTimeTickCost)
	w.requestLimiter.SetCapacity(w.requestLimit.Get())
	w.garbageLimiter.SetCapacity(max(1, w.requestLimit.Get()/2))
	w.stallLimiter.SetCapacity(w.requestLimit.Get() / 2)
	w.accountStallLimiter.SetCapacity(w.requestLimit.Get() / accountStallDivisor)
}

// HandleMessage implements event.Handler.
func (w *worker) HandleMessage(conn event.Conn, message *wire.Message) {
	switch {
	case message.GetWatchRouting() != nil:
		w.router.feed.addWatcher(conn, message.GetWatchRouting())
	case message.GetRequestRegistration() != nil:
		w.router.requestRegistration(message.GetRequestRegistration().Cell)
	case message.CallId != 0:
		if conn.Role()&event.RoleNode == 0 {
			message.HopCount = 0 // A forwarded request can pass the request limit.
		}
		w.handleRequest(conn, message)
		w.loop.RecycleMessage(message)
	}
}

// HandleClose implements event.Handler. The connection's operations run to their end.
func (w *worker) HandleClose(conn event.Conn, _ error) { w.router.feed.removeWatcher(conn) }

// admitRequest acquires cost for account and reserves memory for r, or answers r with a refusal.
// dataBytes is what the request and its reply need beyond operationBytes.
func (w *worker) admitRequest(r *request, account uint32, cost, dataBytes int) bool {
	r.reservedBytes = operationBytes + dataBytes
	switch {
	case w.isStopping:
		w.sendReply(*r, w.replies.buildError(wire.Code_CODE_UNAVAILABLE, "the cache is stopping"), 0)
	case w.getClusterID() == 0:
		// The request would wait for routes, and then run in whichever cluster the cache has joined.
		w.sendReply(*r, w.replies.buildError(wire.Code_CODE_UNAVAILABLE, "the cache has not found its cluster yet"), 0)
	case !r.tryAcquireCost(w.requestLimiter, account, cost):
		w.sendReply(*r, w.refuse(shedByCache), 0)
	case !r.client.TryReserve(r.reservedBytes):
		w.requestLimiter.Release(account, cost)
		w.sendReply(*r, w.refuse(shedByMemory), 0)
	default:
		return true
	}
	return false
}

// tryAcquireCost refuses no request that two caches have admitted already. One of them may be this one, where
// the request would compete with itself.
func (r *request) tryAcquireCost(limiter *admission.FairLimiter, account uint32, cost int) bool {
	if r.hopCount < 2 {
		return limiter.TryAcquire(account, cost)
	}
	limiter.Acquire(account, cost)
	return true
}

// capCost returns the part of a request's cost that counts against the limits. At its full cost, a low limit would
// refuse a large request beside any other of its account, and would refuse all accounts while it runs.
func (w *worker) capCost(cost int) int {
	return min(cost, max(1, w.requestLimit.Get()/maxCostDivisor))
}

func (w *worker) getClusterID() uint64 { return w.loop.GetIdentity().ClusterID }

func (w *worker) rejectInvalid(r request, err error) {
	w.sendReply(r, w.replies.buildError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()), 0)
}

// refuse counts a shed request and returns its reply.
func (w *worker) refuse(reason shedReason) *wire.Message {
	w.stats.shed[reason].Add(1)
	reply := w.replies.buildError(wire.Code_CODE_RESOURCE_EXHAUSTED, shedReasons[reason].message)
	// The request limit takes several iterations to reach its minimum, and in a flood each is longer than the last.
	isSaturated := w.requestLimit.IsAtMinimum() || reason == shedByCache && w.requestLimit.IsLowered()
	reply.GetError().IsCacheSaturated, reply.GetError().IsLocalToCache = isSaturated, reason == shedByStoreLimit
	return reply
}

func (w *worker) sendReply(r request, reply *wire.Message, delay time.Duration) {
	w.stats.countReply(&r, reply.GetError().GetCode())
	reply.CallId, reply.MayBeLost = r.callID, r.mayBeLost
	r.client.SendWithin(reply, delay)
}

// drain refuses new requests, and calls done once none is in flight.
func (w *worker) drain(done func()) {
	w.isStopping = true
	w.poller.awaitEmpty(done)
}

func (w *worker) close() {
	w.isStopping = true
	for len(w.poller.entries) > 0 {
		w.poller.entries[0].operation.fail(wire.Code_CODE_UNAVAILABLE, "the cache has stopped")
	}
	// Batches of this iteration are flushed first; they would dial again.
	w.loop.Defer(w.router.close)
}

// runOnWorkers runs task on the loop of each worker, and calls done on the first worker's loop once
// each task has called finish.
func runOnWorkers(workers []*worker, task func(w *worker, finish func()), done func()) {
	remainingCount := len(workers)
	countWorker := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, w := range workers {
		w.loop.Post(func() { task(w, func() { workers[0].loop.Post(countWorker) }) })
	}
}

func (w *worker) hashAccount(account, bucket string) uint32 {
	return keys.HashAccount(w.loop.GetIdentity().ClusterID, account, bucket)
}
