package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// maxHopCount bounds how often caches forward one request. While a range moves between cells, two
	// caches may each believe that it is in the other's cell.
	maxHopCount = 3
	// maxSpanHintDelay lets a span share a packet with the reply to the request that it was sent for.
	maxSpanHintDelay = 50 * time.Millisecond
	// minLeaderOutage exceeds an election, during which no other cache would reach a leader either.
	minLeaderOutage = time.Second
)

// nextHop is where a request goes on its way to another cache: to cache or, if that is nil, to the
// worker at workerIndex.
type nextHop struct {
	cache       *remoteCache
	workerIndex int
}

// routeKey returns the range that the operation should ask for key. It returns nil if it has
// instead forwarded the operation to another cache, or scheduled a retry.
//
// Cells are only a matter of efficiency: a descriptor names its own witnesses and stores, so a
// request that cannot be forwarded is served through whichever route is known or can be looked up.
func (o *operation) routeKey(key []byte, keyHash uint64) *rangeState {
	router := o.worker.router
	o.target, o.routesVersion = router.findRange(key), router.routes.GetVersion()
	if o.tryForwardWithinCell(keyHash) {
		return nil
	}
	if router.isOwnRange(o.target) {
		return o.target
	}
	span := router.spans.findSpan(key)
	if span == nil {
		router.loader.requestSpan(key)
	}
	cell := router.findForeignCell(key, o.target)
	mayForward := cell != nil && o.hopCount < maxHopCount
	if mayForward {
		if hop, isFound := o.worker.findNextHop(cell, keyHash); isFound {
			if span.GetCell() == cell.Id {
				o.sendSpanHint(span)
			}
			o.forwardCell = cell.Id
			o.task.forwardTo(hop)
			return nil
		}
	}
	// Nothing else updates a route of another cell whose replicas have all moved, or a span from an outdated directory.
	if o.target == nil || o.target.isDenied() || !o.target.checkMajority() {
		if mayForward {
			router.finder.lookUpRoute(cell.Id, key)
		}
		if span != nil {
			router.refresher.requestSpan(key)
		}
	}
	if o.target == nil {
		o.retryLater("no route to the key's range is known")
	}
	return o.target
}

// tryForwardWithinCell passes every second attempt to the cell's next cache while this one cannot reach the range's
// leader. The attempts in between learn of a new leader or cell.
func (o *operation) tryForwardWithinCell(keyHash uint64) bool {
	router := o.worker.router
	if o.retryCount%2 == 0 || o.hopCount >= maxHopCount || o.target == nil || o.target.cell != router.cell || !o.target.isUnreachable(minLeaderOutage) {
		return false
	}
	cache := router.pickNextCache(keyHash)
	if cache != nil {
		o.task.forwardTo(nextHop{cache: cache})
	}
	return cache != nil
}

// findNextHop returns false if this worker forwards to cell, and no cache of that is responsive.
func (w *worker) findNextHop(cell *wire.Cell, keyHash uint64) (hop nextHop, isFound bool) {
	if index := w.relay.findForwarder(cell.Id, len(w.router.cells.Cells())); index != w.relay.ownIndex {
		return nextHop{workerIndex: index}, true
	}
	hop.cache = w.router.pickCache(cell, keyHash)
	return hop, hop.cache != nil
}

// sendSpanHint tells a native client where to send its next requests for the keys of span.
func (o *operation) sendSpanHint(span *wire.Span) {
	if conn, isNative := o.client.(event.Conn); isNative && o.hopCount == 0 && !o.isIndirect {
		hint := wrapRoutingUpdate(&wire.RoutingUpdate{Spans: []*wire.Span{span}})
		hint.MayBeLost = o.mayBeLost
		conn.SendWithin(hint, maxSpanHintDelay)
	}
}

// forwardMessage sends message to hop, and calls done with a reply that is not worth a retry.
func (o *operation) forwardMessage(hop nextHop, message *wire.Message, done func(reply *wire.Message)) {
	// The other cache enforces maxAge, and only it knows whether the range is electing.
	o.isForwarded, o.forwardCache, o.isWaitingForLeader = true, hop.cache, true
	attempt := o.attempt
	handleReply := func(reply *wire.Message) {
		if o.attempt != attempt {
			return
		}
		switch failure := reply.GetError(); {
		case failure.GetCode() == wire.Code_CODE_UNAVAILABLE, failure.GetNeedsLaterVersion(): // This cache has seen the finalization.
			o.abandonForward(failure.Message)
		case failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED && o.hasUncertainAttempt:
			o.fail(wire.Code_CODE_UNAVAILABLE, failure.Message)
		default:
			if failure != nil {
				failure.IsCacheSaturated = false // It describes the other cache.
			}
			done(reply)
		}
	}
	message.IsBackground = o.worker.isSentAsBackground(o.class)
	if hop.cache != nil {
		o.worker.stats.forwards.Add(1)
		message.HopCount = o.hopCount + 1
		hop.cache.forwardRequest(o, message, handleReply)
	} else {
		message.HopCount = max(o.hopCount, 1) // This worker has counted the request as a client's.
		o.worker.relay.callWorker(hop.workerIndex, message, o.deadline-o.worker.loop.Now(), handleReply)
	}
}

func (o *operation) pollForward() {
	if o.forwardCache != nil && !o.forwardCache.peer.CheckResponsiveness() {
		o.abandonForward("cache " + o.forwardCache.peer.Address() + " is unresponsive")
	}
}

func (o *operation) abandonForward(cause string) {
	// The span map can be outdated too, and only a success ends the denial of a local route. So that gets one more attempt.
	if state := o.target; state != nil && state.cell == o.worker.router.cell && state.isDenied() {
		state.mismatchCount = len(state.replicas) - 1
	}
	o.recordUncertainAttempt()
	o.isWaitingForLeader = false
	o.retryLater(cause)
}

// hasLeaderChanged reports whether a call for the leader of key, which routeKey has routed, would no
// longer go to store.
func (o *operation) hasLeaderChanged(key []byte, store *storeClient) bool {
	target := o.target
	if router := o.worker.router; o.routesVersion != router.routes.GetVersion() {
		target = router.findRange(key)
	}
	return target == nil || target.pickLeader() != store
}
