package cache

import (
	"time"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// hedgePolicy applies to checks and fetches.
var hedgePolicy = rpc.HedgePolicy{MinDelay: tickInterval, MaxDelay: 50 * time.Millisecond, DeviationFactor: 4}

// remote is a store or a witness.
type remote struct {
	id     uint32
	peer   *rpc.Peer
	health rpc.HealthTracker
}

func newRemote(id uint32, peer *rpc.Peer) remote {
	return remote{id: id, peer: peer, health: rpc.NewHealthTracker(peer, &hedgePolicy)}
}

// getHedgeDelay returns the age at which a call to another node is also sent to this one.
func (r *remote) getHedgeDelay() time.Duration { return r.health.Latency.GetHedgeDelay() }

// getRoundTripAllowance returns how long after its timeout a call still takes a reply. The node counts that timeout from
// the request's arrival. The result is 0 for a prompt node, and covers any round trip at which the node is responsive.
func (r *remote) getRoundTripAllowance() time.Duration { return 2 * r.peer.GetExtraDelay() }
