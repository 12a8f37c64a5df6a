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
