package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A probe sends probePingCount pings, probeInterval apart. It counts pings, not clock time, so that
// a pause of this process is not held against the witness. For the same reason each ping waits until the
// system range's majority has answered since the last, which it does not if this controller is cut off.
const (
	probePingCount = 8
	// longProbePingCount applies unless all caches answer too. The revocation would then wait for the
	// leases anyway, and so could the writes after a needless one.
	longProbePingCount = 32
	probeInterval      = 50 * time.Millisecond
	// returnPingTimeout is shorter than the timeout of the heartbeat that waits for the pings.
	returnPingTimeout = time.Second
	returnPingCount   = int(returnPingTimeout / probeInterval)
	// A sole blocker receives no range for exclusionFactor dead timeouts.
	exclusionFactor = 2
)

// handleBlockingWitnesses probes the witnesses for which the writes of store wait. It revokes one that keeps
// blocking a range which has already lost another, even if it answers the controller.
func (v *revoker) handleBlockingWitnesses(store *node, report *wire.StoreReport) {
	for _, id := range report.BlockingWitnessIds {
		v.probeWitness(id)
	}
	for _, id := range report.SoleBlockerIds {
		if n := v.members.find(id); n != nil && !n.isStore() && !n.IsRevoking && !v.members.isFenced(store.Id) {
			// Under its next ID it would replace itself, and block the range again.
			v.exclusions[n.Node.Address] = &delay{renewedAt: v.cell.uptime, isSet: true}
			v.members.retire(n, "it blocks writes, although it answers the controller")
		}
	}
}

// isExcluded reports whether the witness at address has recently been revoked as a sole blocker.
func (v *revoker) isExcluded(address string) bool {
	exclusion := v.exclusions[address]
	return exclusion != nil && exclusion.isActive(v.cell.uptime, exclusionFactor*v.cell.config.DeadTimeout)
}

// probeWitness revokes a witness that blocks a store's writes, unless it answers the controller.
//
// A new ID costs the cached entries of the witness's ranges. So silence alone is tolerated for half
// the dead timeout, and so is a witness that only the reporting store cannot reach.
func (v *revoker) probeWitness(id uint32) {
	n := v.members.find(id)
	if n == nil || n.isStore() || n.IsRevoking || n.isProbing {
		return
	}
	n.isProbing = true
	peers := v.cell.stores.peers
	witness, pingCount := &probeTarget{peer: peers.GetMember(n.getMember())}, 0
	var caches []*probeTarget
	for _, cache := range v.members.registry.registrations {
		caches = append(caches, &probeTarget{peer: peers.Get(cache.Address)})
	}
	isLeaderConfirmed := false
	sendPings := func() {
		pingCount++
		isLeaderConfirmed = false
		v.cell.term.Range.ConfirmLeadership(func() { isLeaderConfirmed = true })
		witness.sendPing()
		for _, cache := range caches {
			cache.sendPing()
		}
	}
	sendPings()
	event.Every(v.cell.loop, probeInterval, func() bool {
		caches = slices.DeleteFunc(caches, func(cache *probeTarget) bool { return cache.hasAnswered })
		switch {
		case witness.hasAnswered || n.IsRevoking:
			n.isProbing = false
		case !isLeaderConfirmed:
		case pingCount >= probePingCount && len(caches) == 0 || pingCount == longProbePingCount:
			n.isProbing, n.HasFailedProbe = false, v.cell.getClusterVersion() >= clusterversion.V5
			v.members.retire(n, "it blocks writes and does not answer")
			n.isRevocationCancellable = true
		default:
			sendPings()
		}
		return n.isProbing
	})
}

// probeReturningWitness answers the heartbeat r of a witness that has failed a probe. If it answers a
// ping before its revocation is finished, it keeps its ID. Under a new ID it could not acknowledge
// the entries that add it to its ranges, so their writes would stay blocked.
func (v *revoker) probeReturningWitness(r request, n *node) {
	witness, pingCount := &probeTarget{peer: v.cell.stores.peers.GetMember(n.getMember())}, 0
	witness.peer.Close() // The connection may lead to an earlier run, or be in TCP's backoff.
	witness.sendPing()
	event.Every(v.cell.loop, probeInterval, func() bool {
		pingCount++
		if !witness.hasAnswered && pingCount < returnPingCount {
			witness.sendPing()
			return true
		}
		if witness.hasAnswered && n.isRevocationCancellable && v.members.find(n.Id) == n {
			v.cancelRevocation(n)
		}
		if n.IsRevoking {
			n.isRevocationCancellable = false
			v.cell.replyToHeartbeat(r, &wire.HeartbeatResponse{NodeId: n.Id, IsRetired: true})
		} else {
			v.renewLease(r, n)
		}
		return false
	})
}

func newPing() *wire.Message { return &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}} }

type probeTarget struct {
	peer        *rpc.Peer
	hasAnswered bool
}

func (t *probeTarget) sendPing() {
	t.peer.Call(newPing(), longProbePingCount*probeInterval, func(reply *wire.Message) {
		t.hasAnswered = t.hasAnswered || reply.GetError() == nil
	})
}
