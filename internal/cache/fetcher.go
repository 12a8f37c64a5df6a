package cache

import (
	"bytes"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// Each fetch earns its cost in hedge credit, and a hedge spends hedgeCost times its cost. So
	// hedges add at most 5% to the load on stores that are slow because they are busy.
	hedgeCost      = 20
	maxHedgeCredit = 256 * hedgeCost

	inlineKeyBytes = 128
)

// storeClient is one loop's view of a store.
type storeClient struct {
	remote
	sender *admission.Sender[pendingCall]
}

func newStoreClient(loop event.Loop, id uint32, peer *rpc.Peer) *storeClient {
	return &storeClient{remote: newRemote(id, peer), sender: newSender(loop, peer)}
}

// fetch reads one key or scan from a replica, for one or more reads.
type fetch struct {
	fetchState
	// These back key and waiters, if they are large enough.
	waiterStorage [1]readHandle
	keyStorage    [inlineKeyBytes]byte
}

type fetchState struct {
	target      *rangeState
	key         []byte
	fillKey     uint64
	scan        *wire.Scan
	work        admission.Work
	minPosition routing.Position
	isFallback  bool

	waiters []readHandle // emptied when the outcome is delivered
	store   *storeClient // of the first call
	sentAt  time.Duration
	// callCount counts the batches and senders that hold the fetch. It is recycled when the last one ends.
	callCount int
	// hedgedAt is 0 unless a second replica was asked.
	hedgedAt time.Duration
}

// fetcher sends reads to stores: it merges fetches of one key, picks replicas that have credit,
// hedges, and fills the entry table with the results.
type fetcher struct {
	worker *worker
	// fills holds the point fetches that other reads may join, by getFillKey. Joining is safe because
	// each read tests the result against its own barrier. A fallback is never joined: it is fresh
	// only for requests that arrived before it was sent.
	fills       intmap.Map[*fetch]
	hedgeCredit int
	local       localReader
	memory      memoryReader

	flusher   *event.Trigger
	open      []*readBatch
	fetchPool pool[fetch]
	batchPool pool[readBatch]
}

func newFetcher(w *worker, config *Config) *fetcher {
	f := &fetcher{worker: w, hedgeCredit: maxHedgeCredit}
	f.fetchPool, f.batchPool = newPool[fetch](config), newPool[readBatch](config)
	f.flusher = event.NewTrigger(w.loop, f.flushBatches)
	f.memory.initialize(f)
	return f
}

// getFillKey separates the fetches of one key by account and class, because a fetch waits and is shed as their work.
func (r *read) getFillKey() uint64 { return r.keyHash ^ (uint64(r.account)<<32 | uint64(r.class)) }

// startFetch makes r wait for a result at minPosition or later, or for the fill of its key that is
// already in flight, whatever its position.
func (f *fetcher) startFetch(r *read, minPosition routing.Position) {
	if f.memory.tryStart(r, minPosition) {
		return
	}
	if fill := f.fills.Get(r.getFillKey()); fill != nil && fill.target == r.target && bytes.Equal(fill.key, r.key) {
		f.worker.stats.joinedFills.Add(1)
		fill.addWaiter(r)
		return
	}
	if f.local.tryStart(r, minPosition) {
		return
	}
	var (
		store   *storeClient
		ticket  admission.Ticket
		isSpent bool
	)
	now, work, firstIndex := f.worker.loop.Now(), r.getStoreWork(), r.target.leaderIndex
	isFirstScan := r.scan != nil && r.retryCount == 0
	if isFirstScan {
		firstIndex = r.target.getScanReplicaIndex(r.key)
	}
	// With a minimum position only the leader is tried, because a follower learns of a commit a round trip later.
	if isFirstScan || minPosition == 0 || !r.target.replicas[firstIndex].health.CheckHealth(now) {
		store, ticket, isSpent = pickHealthyReplica(r.target, firstIndex, work, now)
	}
	if store == nil {
		// A replica that is only slow is still better than a refusal.
		if store = r.target.pickLeader(); store == nil {
			r.retryLater("no replica of the range is responsive")
			return
		}
		ticket, isSpent = store.sender.TrySpend(work)
	}
	started := f.beginFetch(r, store, minPosition)
	if isSpent {
		f.enqueueFetch(started, store, ticket)
	} else {
		f.awaitCredit(started)
	}
}

// beginFetch returns a fetch for r that other reads may join, and that has no call yet.
func (f *fetcher) beginFetch(r *read, store *storeClient, minPosition routing.Position) *fetch {
	started := f.newFetch(r, store, minPosition)
	if r.scan == nil {
		f.fills.Set(started.fillKey, started)
	}
	switch {
	case f.local.reader != nil && f.local.findReplica(r.target) == nil:
		f.worker.recordRemoteRange(r)
	case r.scan == nil:
		f.worker.load.fetchCount++
	}
	f.hedgeCredit = min(f.hedgeCredit+started.work.Cost, maxHedgeCredit)
	return started
}

// startFallback makes r wait for a ReadIndex read at the leader.
func (f *fetcher) startFallback(r *read) {
	if leader := r.target.pickLeader(); leader != nil {
		f.awaitCredit(f.newFetch(r, leader, 0))
	} else {
		r.retryLater("no replica of the range is responsive")
	}
}

// pickHealthyReplica spends the credit of the first healthy replica that has any. Otherwise it returns the first healthy
// one, or nil. For a key, firstIndex is the leader, which is freshest and so partitions the page caches.
func pickHealthyReplica(target *rangeState, firstIndex int, work admission.Work, now time.Duration) (store *storeClient, ticket admission.Ticket, isSpent bool) {
	target.pickReplica(firstIndex, func(replica *storeClient) bool {
		if !replica.health.CheckHealth(now) {
			return false
		}
		ticket, isSpent = replica.sender.TrySpend(work)
		if isSpent || store == nil {
			store = replica
		}
		return isSpent
	})
	return store, ticket, isSpent
}

// awaitCredit makes the first call of pending once its store has credit.
func (f *fetcher) awaitCredit(pending *fetch) {
	pending.callCount++
	pending.store.sender.Enqueue(pending.work, func(ticket *admission.Ticket, wait time.Duration) { f.resumeFetch(pending, ticket, wait) })
}

// resumeFetch ends the wait of awaitCredit. ticket is nil if the fetch is shed.
func (f *fetcher) resumeFetch(pending *fetch, ticket *admission.Ticket, wait time.Duration) {
	isAwaited := pending.recordQueueWait(wait)
	if ticket != nil && isAwaited {
		pending.callCount--
		f.enqueueFetch(pending, pending.store, *ticket)
		return
	}
	if ticket != nil {
		pending.store.sender.Refund(ticket)
	}
	f.finishCall(pending, pending.store, candidate{}, errNoCredit)
}

func (f *fetcher) newFetch(r *read, store *storeClient, minPosition routing.Position) *fetch {
	started := f.fetchPool.take()
	started.fetchState = fetchState{
		target: r.target, key: append(started.keyStorage[:0], r.key...), fillKey: r.getFillKey(), scan: r.scan,
		work: r.getStoreWork(), minPosition: minPosition, isFallback: r.isFallback,
		waiters: started.waiterStorage[:0], store: store, sentAt: f.worker.loop.Now(),
	}
	started.addWaiter(r)
	return started
}

// recordQueueWait adds wait to the reads that still wait for p, and reports whether there are any.
func (p *fetch) recordQueueWait(wait time.Duration) (isAwaited bool) {
	for _, waiter := range p.waiters {
		if waiter.isCurrent() {
			waiter.read.queueWait += wait
			isAwaited = true
		}
	}
	return isAwaited
}

func (p *fetch) addWaiter(r *read) {
	r.fetch = p
	p.waiters = append(p.waiters, r.getHandle())
}

// hedgeIfSlow sends pending to a second replica. A hedge away from an unhealthy store is free, because
// it replaces load and new fetches avoid that store. A fetch with a minimum position is hedged
// late: it is probably waiting for a commit, which no other replica would see sooner.
func (f *fetcher) hedgeIfSlow(pending *fetch, now time.Duration) {
	age, price := now-pending.sentAt, 0
	if pending.hedgedAt != 0 || age < hedgePolicy.MinDelay {
		return
	}
	if pending.store.health.CheckHealth(now) {
		price = hedgeCost * pending.work.Cost
		if price > f.hedgeCredit || pending.minPosition != 0 && age < hedgePolicy.MaxDelay {
			return
		}
	}
	var ticket admission.Ticket
	if store := pending.target.pickReplica(pending.target.leaderIndex, func(store *storeClient) (isSpent bool) {
		if store != pending.store && age >= store.getHedgeDelay() && store.health.CheckHealth(now) {
			ticket, isSpent = store.sender.TrySpend(pending.work)
		}
		return isSpent
	}); store != nil {
		pending.hedgedAt = now
		f.hedgeCredit -= price
		f.worker.stats.hedgedFetches.Add(1)
		f.enqueueFetch(pending, store, ticket)
	}
}

// recordWinningHedge blames the first store and refunds the hedge, if winner has answered promptly.
func (f *fetcher) recordWinningHedge(pending *fetch, winner *storeClient) {
	if now := f.worker.loop.Now(); now-pending.hedgedAt < winner.getHedgeDelay() {
		pending.store.health.Penalize(pending.sentAt, now)
		f.hedgeCredit = min(f.hedgeCredit+hedgeCost*pending.work.Cost, maxHedgeCredit)
	}
}

// finishCall ends one call of pending, with a result or a failure. The first result, or else the
// last failure, goes to the waiters.
func (f *fetcher) finishCall(pending *fetch, store *storeClient, result candidate, failure *wire.Error) {
	pending.callCount--
	if len(pending.waiters) > 0 && (failure == nil || pending.callCount == 0) {
		if store != pending.store && failure == nil {
			f.recordWinningHedge(pending, store)
		}
		f.deliverOutcome(pending, result, failure)
	}
	if pending.callCount == 0 {
		f.fetchPool.put(pending, cap(pending.key)+getCapacityBytes(pending.waiters))
	}
}

func (f *fetcher) deliverOutcome(pending *fetch, result candidate, failure *wire.Error) {
	if f.fills.Get(pending.fillKey) == pending {
		f.fills.Set(pending.fillKey, nil)
	}
	if failure == nil && pending.scan == nil && len(pending.target.witnesses) > 0 {
		f.worker.entries.store(pending.key,
			entrytable.Entry{Tag: pending.target.tag, Position: result.position, Value: result.value})
	}
	for _, waiter := range pending.waiters {
		switch {
		case !waiter.isCurrent():
		case failure != nil:
			waiter.read.handleFetchFailure(pending, failure)
		default:
			waiter.read.handleFetchResult(result)
		}
	}
	pending.waiters = resetSlice(pending.waiters)
}
