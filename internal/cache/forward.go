package cache

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxHopCount bounds how often caches forward one request. While a range moves between cells, two
// caches may each believe that it is in the other's cell.
const maxHopCount = 3

// routeKey returns the range that the operation should ask for key. It returns nil if it has
// instead forwarded the operation to another cell, or scheduled a retry.
//
// Cells are only a matter of efficiency: a descriptor names its own witnesses and stores, so a
// request that cannot be forwarded is served through whichever route is known or can be looked up.
func (o *operation) routeKey(key []byte, keyHash uint64) *rangeState {
	router := o.worker.router
	o.target, o.routesVersion = router.findRange(key), router.routes.GetVersion()
	if cell := router.findForeignCell(key, o.target); cell != nil && o.hopCount < maxHopCount {
		if peer := router.pickCache(cell, keyHash); peer != nil {
			o.task.forwardTo(peer)
			return nil
		}
		// Nothing else updates a route of another cell whose replicas have all moved.
		if o.target == nil || o.target.isDenied() || !o.target.hasResponsiveMajority() {
			router.finder.lookUpRoute(cell.Id, key)
		}
	}
	if o.target == nil {
		o.retryLater("no route to the key's range is known")
	}
	return o.target
}

// forwardMessage sends message to peer, and calls done with a reply that is not worth a retry.
func (o *operation) forwardMessage(peer *rpc.Peer, message *wire.Message, done func(reply *wire.Message)) {
	o.worker.stats.forwards.Add(1)
	// The other cache enforces maxAge, and only it knows whether the range is electing.
	o.forwardPeer, o.isWaitingForLeader = peer, true
	message.HopCount = o.hopCount + 1
	attempt := o.attempt
	peer.Call(message, o.deadline-o.worker.loop.Now(), func(reply *wire.Message) {
		if o.attempt != attempt {
			return
		}
		switch failure := reply.GetError(); {
		case failure.GetCode() == wire.Code_CODE_UNAVAILABLE:
			o.abandonForward(failure.Message)
		case failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED && o.hasUncertainAttempt:
			o.fail(wire.Code_CODE_UNAVAILABLE, failure.Message)
		default:
			done(reply)
		}
	})
}

func (o *operation) pollForward() {
	if !o.forwardPeer.IsResponsive() {
		o.abandonForward("cache " + o.forwardPeer.Address() + " is unresponsive")
	}
}

func (o *operation) abandonForward(cause string) {
	o.recordUncertainAttempt()
	o.isWaitingForLeader = false
	o.retryLater(cause)
}

// hasLeaderChanged reports whether a call for the leader of key, which routeKey has routed, would no
// longer go to store.
func (o *operation) hasLeaderChanged(key []byte, store *storeClient) bool {
	target := o.target
	if router := o.worker.router; o.routesVersion != router.routes.GetVersion() {
		target = router.findRange(key) // a key that had a route always has one
	}
	return target.pickLeader() != store
}
