package controller

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A lease does not run out on a machine whose clocks have stopped. So if a witness is revoked while it
// and a cache are silent, it may still answer that cache: it is unfenced. A stale read needs the answers
// of two revoked witnesses, so each registration may have one unfenced witness, and never a second. Every other
// revoked witness is fenced, and counts as an acknowledgement in the commit gate.
//
// The second revocation waits until one of the three nodes confirms, or is known to have exited: its
// address refuses connections or has another process, or an operator has removed it. That evidence
// counts only after the leases, so a false refusal is harmless unless the clocks have stopped too.

// mayAsk reports whether cache may lack the news that witness is revoking.
func (cache *registration) mayAsk(witness *node) bool {
	return cache.confirmedRosterVersion < witness.intentVersion
}

// mayAnswer reports whether the witness n may still accept the checks of cache.
func (n *node) mayAnswer(cache *registration) bool {
	return !n.HasExited && (!cache.IsExpiring || n.confirmedListVersion < cache.expiryVersion)
}

func (v *revoker) mayQuorumAnswer(cache *registration) bool {
	witnessCount := 0
	if cache.UnfencedWitness != nil {
		witnessCount++
	}
	for _, n := range v.members.nodes {
		if !n.isStore() && n.mayAnswer(cache) {
			witnessCount++
		}
	}
	return witnessCount >= routing.WitnessQuorum
}

// hasExited reports whether the address of cache refuses connections or has a later process.
func (g *registry) hasExited(cache *registration) bool {
	return cache.hasExited || cache.IsExpiring && g.hasSuccessor(cache)
}

func (g *registry) hasSuccessor(cache *registration) bool {
	return slices.ContainsFunc(g.registrations, func(other *registration) bool { return other.Address == cache.Address && other.Id > cache.Id })
}

// listUsers returns the caches that only a clock keeps from using a revoking witness.
func (g *registry) listUsers(witness *node) []*registration {
	return slices.DeleteFunc(slices.Clone(g.registrations), func(cache *registration) bool {
		return !cache.mayAsk(witness) || !witness.mayAnswer(cache) || g.hasExited(cache)
	})
}

// findBlocker returns a cache for which witness would be the second unfenced one, or nil.
func (g *registry) findBlocker(witness *node) *registration {
	for _, cache := range g.listUsers(witness) {
		if cache.UnfencedWitness != nil {
			return cache
		}
	}
	return nil
}

// recordFencedWitness notes that a revoked witness answers no cache any more.
func (g *registry) recordFencedWitness(witnessID uint32) {
	for _, cache := range g.registrations {
		if cache.UnfencedWitness != nil && cache.UnfencedWitness.Id == witnessID {
			cache.UnfencedWitness = nil
			g.members.save()
			g.members.cell.storage.runAfterCommits(g.members.cell.revoker.notifyStores)
		}
	}
}

func (g *registry) listUnfencedWitnesses() *wire.UnfencedWitnesses {
	unfenced := &wire.UnfencedWitnesses{}
	for _, cache := range g.registrations {
		if id := cache.UnfencedWitness.GetId(); id != 0 && !slices.Contains(unfenced.Ids, id) {
			unfenced.Ids = append(unfenced.Ids, id)
		}
	}
	return unfenced
}

func (v *revoker) awaitsEvidence(n *node) bool {
	return n.IsRevoking && n.haveLeasesRunOut && v.members.find(n.Id) == n
}

// isBlocked reports whether the revocation of n cannot end until a node returns or is removed.
func (v *revoker) isBlocked(n *node) bool {
	return v.awaitsEvidence(n) && v.members.registry.findBlocker(n) != nil
}

// finishExpiredRevocation revokes n after its leases, or looks for the evidence that is missing for that.
func (v *revoker) finishExpiredRevocation(n *node) {
	if !v.awaitsEvidence(n) {
		return
	}
	if blocker := v.members.registry.findBlocker(n); blocker != nil {
		v.probeLeaseHolders(n, blocker)
		return
	}
	for _, cache := range v.members.registry.listUsers(n) {
		cache.UnfencedWitness, cache.fenceVersion = n.getMember(), n.intentVersion
	}
	v.finishRevocation(n, "the leases have run out")
}

func (v *revoker) retryBlockedRevocations() {
	for _, n := range slices.Clone(v.members.nodes) {
		v.finishExpiredRevocation(n)
	}
}

// probeLeaseHolders finds out whether n, cache or the cache's unfenced witness has exited.
func (v *revoker) probeLeaseHolders(n *node, cache *registration) {
	peers, unfenced, intentVersion := v.cell.stores.peers, cache.UnfencedWitness, n.intentVersion
	probeAddress := func(peer *rpc.Peer, recordExit func()) {
		probeExit(peer, func(hasExited bool) {
			if hasExited && v.awaitsEvidence(n) && n.intentVersion == intentVersion {
				recordExit()
			}
		})
	}
	probeAddress(peers.GetMember(n.getMember()), func() { v.finishRevocation(n, "the leases have run out, and it has exited") })
	probeAddress(peers.GetMember(unfenced), func() { v.members.registry.recordFencedWitness(unfenced.Id) })
	probeAddress(peers.Get(cache.Address), func() { cache.hasExited = true })
	// A later process at the address shows itself by a registration, which it may not need by itself.
	v.members.registry.requestRegistration(cache)
}

// probeExit tells done whether the address of peer refuses connections or has another node.
func probeExit(peer *rpc.Peer, done func(hasExited bool)) {
	peer.Call(newPing(), returnPingTimeout, func(reply *wire.Message) {
		_, hasOtherNode := errors.AsType[*event.WrongNodeError](peer.GetLastError())
		done(reply.GetError().GetCode() == wire.Code_CODE_UNAVAILABLE && (hasOtherNode || errors.Is(peer.GetLastError(), syscall.ECONNREFUSED)))
	})
}

// declareExited takes an operator's word that the revoking witness n is gone. Nothing else sets HasExited,
// so the controller that finishes the revocation can tell a removal from a crash.
func (v *revoker) declareExited(n *node) {
	n.HasExited = true
	v.members.save()
	v.finishExpiredRevocation(n)
}

// mayBlockWrites reports whether a range may have witness and a second one that does not work.
func (v *revoker) mayBlockWrites(witness *node) bool {
	isSecondFailure := func(id uint32) bool {
		other := v.members.find(id)
		return other != witness && (other == nil || !other.isWorking())
	}
	return !v.cell.coverage.isComplete() || slices.ContainsFunc(v.cell.ranges.summaries, func(summary *placement.Range) bool {
		return slices.Contains(summary.Witnesses, witness.Id) && slices.ContainsFunc(summary.Witnesses, isSecondFailure)
	})
}

func (v *revoker) describeBlockedRevocations() (descriptions []string) {
	for _, n := range v.members.nodes {
		if v.isBlocked(n) && v.mayBlockWrites(n) {
			cache := v.members.registry.findBlocker(n)
			descriptions = append(descriptions, fmt.Sprintf(
				`Writes to ranges with the witnesses %[1]s and %[2]s wait, because both are silent and may still answer the silent cache %[3]s. `+
					`Start or reconnect one of the three. If %[1]s is switched off for good, run "zephyr remove %[4]s".`,
				n.getName(), cache.UnfencedWitness.Address, cache.Address, n.Node.Address))
		}
	}
	return descriptions
}
