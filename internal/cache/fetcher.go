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
	// The bounds of one loop's adaptive limit on the cost of its fetches at one store.
	minStoreLimit = 256
	maxStoreLimit = 4096
	// storePauseTolerance covers a store that is descheduled or throttled by its CPU quota.
	storePauseTolerance = 100 * time.Millisecond
	// fallbackLimit bounds the cost of one loop's ReadIndex reads, which only leaders can serve.
	fallbackLimit = maxStoreLimit

	// Each fetch earns its cost in hedge credit, and a hedge spends hedgeCost times its cost. So
	// hedges add at most 5% to the load on stores that are slow because they are busy.
	hedgeCost      = 20
	maxHedgeCredit = 256 * hedgeCost

	inlineKeyBytes = 128
)

// storeClient is one loop's view of a store.
type storeClient struct {
	remote
	limit   *admission.AdaptiveLimit
	limiter *admission.FairLimiter // of fetches in flight; its capacity follows limit
	reads   readLimiter
	writes  writeLimiter
}

func newStoreClient(id uint32, peer *rpc.Peer) *storeClient {
	limit := admission.NewAdaptiveLimit(minStoreLimit, maxStoreLimit)
	limit.SetPauseTolerance(storePauseTolerance)
	return &storeClient{
		remote: newRemote(id, peer), limit: limit, limiter: admission.NewFairLimiter(limit.Get()),
		reads: newReadLimiter(&fetchPolicy), writes: newWriteLimiter(peer),
	}
}

func (s *storeClient) tryAcquireFetch(account uint32, cost int, now time.Duration) bool {
	if !s.limiter.TryAcquire(account, cost) {
		return false
	}
	if !s.reads.tryAcquire(account, now) {
		s.limiter.Release(account, cost)
		return false
	}
	return true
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
	keyHash     uint64
	scan        *wire.Scan
	account     uint32
	cost        int
	minPosition routing.Position
	isFallback  bool

	waiters []readHandle // emptied when the outcome is delivered
	store   *storeClient // of the first call
	sentAt  time.Duration
	// callCount counts the batches that hold the fetch. It is recycled when the last one ends.
	callCount int
	// hedgedAt is 0 unless a second replica was asked.
	hedgedAt time.Duration
}

// fetcher sends reads to stores: it merges fetches of one key, picks replicas within their limits,
// hedges, and fills the entry table with the results.
type fetcher struct {
	worker *worker
	// fills holds the point fetches that other reads may join, by key hash. Joining is safe because
	// each read tests the result against its own barrier. A fallback is never joined: it is fresh
	// only for requests that arrived before it was sent.
	fills           intmap.Map[*fetch]
	fallbackLimiter *admission.FairLimiter
	hedgeCredit     int

	flusher   *event.Trigger
	open      []*readBatch
	fetchPool pool[fetch]
	batchPool pool[readBatch]
}

func newFetcher(w *worker, config *Config) *fetcher {
	f := &fetcher{worker: w, fallbackLimiter: admission.NewFairLimiter(fallbackLimit), hedgeCredit: maxHedgeCredit}
	f.fetchPool, f.batchPool = newPool[fetch](config), newPool[readBatch](config)
	f.flusher = event.NewTrigger(w.loop, f.flushBatches)
	return f
}

// startFetch makes r wait for a result at minPosition or later, or for the fill of its key that is
// already in flight, whatever its position.
func (f *fetcher) startFetch(r *read, minPosition routing.Position) {
	if fill := f.fills.Get(r.keyHash); fill != nil && fill.target == r.target && bytes.Equal(fill.key, r.key) {
		f.worker.stats.joinedFills.Add(1)
		fill.addWaiter(r)
		return
	}
	var store *storeClient
	switch {
	case r.scan != nil && r.retryCount == 0:
		store = f.acquireHealthyReplica(r.target, r.target.getScanReplicaIndex(r.key), r.account, r.cost)
	case minPosition == 0 || !r.target.replicas[r.target.leaderIndex].health.CheckHealth(f.worker.loop.Now()):
		// Otherwise the leader is better, because a follower learns of a commit a round trip later.
		store = f.acquireHealthyReplica(r.target, r.target.leaderIndex, r.account, r.cost)
	}
	if store == nil {
		// A replica that is only slow is still better than a refusal.
		if store = r.target.pickLeader(); store == nil {
			r.retryLater("no replica of the range is responsive")
			return
		}
		if !store.tryAcquireFetch(r.account, r.cost, f.worker.loop.Now()) {
			r.shed(shedByStoreLimit)
			return
		}
	}
	started := f.newFetch(r, store, minPosition)
	if r.scan == nil {
		f.fills.Set(r.keyHash, started)
	}
	f.hedgeCredit = min(f.hedgeCredit+r.cost, maxHedgeCredit)
	f.enqueueFetch(started, store)
}

// startFallback makes r wait for a ReadIndex read at the leader.
func (f *fetcher) startFallback(r *read) {
	switch leader := r.target.pickLeader(); {
	case leader == nil:
		r.retryLater("no replica of the range is responsive")
	case !f.fallbackLimiter.TryAcquire(r.account, r.cost):
		r.shed(shedByFallbackLimit)
	default:
		f.enqueueFetch(f.newFetch(r, leader, 0), leader)
	}
}

// acquireHealthyReplica prefers the replica at firstIndex. For a key that is the leader, which is
// freshest and so partitions the page caches.
func (f *fetcher) acquireHealthyReplica(target *rangeState, firstIndex int, account uint32, cost int) *storeClient {
	now := f.worker.loop.Now()
	return target.pickReplica(firstIndex, func(store *storeClient) bool {
		return store.health.CheckHealth(now) && store.tryAcquireFetch(account, cost, now)
	})
}

func (f *fetcher) newFetch(r *read, store *storeClient, minPosition routing.Position) *fetch {
	started := f.fetchPool.take()
	started.fetchState = fetchState{
		target: r.target, key: append(started.keyStorage[:0], r.key...), keyHash: r.keyHash, scan: r.scan,
		account: r.account, cost: r.cost, minPosition: minPosition, isFallback: r.isFallback,
		waiters: started.waiterStorage[:0], store: store, sentAt: f.worker.loop.Now(),
	}
	started.addWaiter(r)
	return started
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
		price = hedgeCost * pending.cost
		if price > f.hedgeCredit || pending.minPosition != 0 && age < hedgePolicy.MaxDelay {
			return
		}
	}
	if store := pending.target.pickReplica(pending.target.leaderIndex, func(store *storeClient) bool {
		return store != pending.store && age >= store.getHedgeDelay() && store.health.CheckHealth(now) &&
			store.tryAcquireFetch(pending.account, pending.cost, now)
	}); store != nil {
		pending.hedgedAt = now
		f.hedgeCredit -= price
		f.worker.stats.hedgedFetches.Add(1)
		f.enqueueFetch(pending, store)
	}
}

// recordWinningHedge blames the first store and refunds the hedge, if winner has answered promptly.
func (f *fetcher) recordWinningHedge(pending *fetch, winner *storeClient) {
	if now := f.worker.loop.Now(); now-pending.hedgedAt < winner.getHedgeDelay() {
		pending.store.health.Penalize(pending.sentAt, now)
		f.hedgeCredit = min(f.hedgeCredit+hedgeCost*pending.cost, maxHedgeCredit)
	}
}

// finishCall ends one call of pending, with a result or a failure. The first result, or else the
// last failure, goes to the waiters.
func (f *fetcher) finishCall(pending *fetch, store *storeClient, result candidate, failure *wire.Error) {
	if pending.isFallback {
		f.fallbackLimiter.Release(pending.account, pending.cost)
	} else {
		store.limiter.Release(pending.account, pending.cost)
		store.reads.release(pending.account)
	}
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
	if f.fills.Get(pending.keyHash) == pending {
		f.fills.Set(pending.keyHash, nil)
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
