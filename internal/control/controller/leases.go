package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// Stores stop waiting for a revoked witness, so no cache may use its answers by the time that a
// store learns of the revocation. A witness answers only under a lease, and a cache asks only under
// a lease, whose roster names the witnesses that it may ask. Both count from when the renewal was sent.
//
//  1. A lease is granted only after a ReadIndex round that started after the renewal arrived. So
//     no earlier controller grants one that was requested after this controller was elected.
//  2. This controller commits its intent to revoke. From then on no controller grants the witness
//     a lease, or a cache a lease that names the witness.
//  3. It waits until every registered cache has confirmed such a roster, or the witness reports that
//     it has given up the ID. Otherwise it waits out the leases, counted from the commit, or from its
//     own start if an earlier controller committed the intent, and then applies the rule of fencing.go.
//  4. It commits the removal of the ID, and only then sends stores a roster without it.
//
// Before step 4, stores treat the witness like any other, so the controller may commit a
// cancellation and grant leases again. A later revocation starts again at step 2.

// The margin is the lease divided by driftMarginDivisor. It tolerates a node whose clocks run a
// sixth slower than the controller's.
const driftMarginDivisor = 5

// revoker grants the leases of witnesses, and ends their IDs by the steps above.
type revoker struct {
	cell    *cellController
	members *membership
	// exclusions has, by address, the delay during which a witness receives no range.
	exclusions map[string]*delay
}

// start continues the revocations and the registrations of earlier controllers.
func (v *revoker) start(isFirstController bool) {
	m := v.members
	if !isFirstController && m.record.MaxLeaseMilliseconds == 0 && m.record.LastRegistrationId == 0 {
		m.record.MayHaveUnregisteredCaches = true
	}
	isLeaseLonger := v.recordLeaseDuration()
	m.registry = newRegistry(m)
	if isFirstController || isLeaseLonger {
		m.save()
	}
	for _, n := range m.nodes {
		if n.IsRevoking {
			n.isRevocationCancellable = n.HasFailedProbe
			v.awaitRevocation(n)
		}
	}
	v.awaitUnregisteredCaches()
}

func (v *revoker) tick() {
	v.members.registry.tick()
	v.finishConfirmedRevocations()
	v.retryBlockedRevocations()
}

// grantLease sends response with a lease. response must show the state from after r arrived.
func (c *cellController) grantLease(r request, response *wire.HeartbeatResponse) {
	response.LeaseMilliseconds, response.IntervalMilliseconds = uint32(c.config.LeaseDuration.Milliseconds()), c.getIdleInterval()
	if len(response.LimitUsages) > 0 { // The shares of a limit take a few heartbeats to settle.
		response.IntervalMilliseconds = min(response.IntervalMilliseconds, uint32(member.HeartbeatInterval.Milliseconds()))
	}
	c.term.Range.ConfirmLeadership(func() { c.replyToHeartbeat(r, response) })
}

// runAfterLeases calls callback once every lease has run out that predates the commits so far.
func (v *revoker) runAfterLeases(callback func()) {
	c, lease := v.cell, time.Duration(v.members.record.MaxLeaseMilliseconds)*time.Millisecond
	c.storage.runAfterCommits(func() { c.loop.After(addDriftMargin(lease), callback) })
}

func addDriftMargin(lease time.Duration) time.Duration { return lease + lease/driftMarginDivisor }

// recordLeaseDuration makes the record cover the leases of this controller and, until they have run
// out, those of earlier ones, which may have had another setting. It reports whether the record changed.
func (v *revoker) recordLeaseDuration() bool {
	own, earlier := uint32(v.cell.config.LeaseDuration.Milliseconds()), v.members.record.MaxLeaseMilliseconds
	v.members.record.MaxLeaseMilliseconds = max(own, earlier)
	if own < earlier {
		v.runAfterLeases(func() {
			v.members.record.MaxLeaseMilliseconds = own
			v.members.save()
		})
	}
	return own > earlier
}

// awaitUnregisteredCaches permits revocations by confirmation once the leases of disk format 1 have run out.
func (v *revoker) awaitUnregisteredCaches() {
	if v.members.record.MayHaveUnregisteredCaches {
		v.runAfterLeases(func() {
			v.members.record.MayHaveUnregisteredCaches = false
			v.members.save()
		})
	}
}

func (v *revoker) renewLease(r request, n *node) {
	n.recordHeartbeat(r.conn, v.cell.uptime)
	v.cell.liveness.updateState(n)
	v.cell.grantLease(r, &wire.HeartbeatResponse{NodeId: n.Id, Registrations: v.members.registry.getList(), RecoveryFence: v.cell.recoveries.getMissingFence(n)})
}

func (v *revoker) startRevocation(n *node, reason string) {
	v.cell.events.add("revoke", 0, "witness %s with ID %d gets no further lease: %s", n.getName(), n.Id, reason)
	n.IsRevoking = true
	v.cell.liveness.updateState(n)
	v.members.save()
	v.awaitRevocation(n)
	v.cell.storage.runAfterCommits(func() {
		v.notifyCaches()
		v.finishConfirmedRevocations()
	})
}

// awaitRevocation requires that the current version of the membership has the intent to revoke n.
func (v *revoker) awaitRevocation(n *node) {
	n.intentVersion = v.members.record.Version
	n.haveLeasesRunOut = false
	awaitedVersion := n.intentVersion
	v.runAfterLeases(func() {
		if n.intentVersion == awaitedVersion {
			n.haveLeasesRunOut = true
			v.finishExpiredRevocation(n)
		}
	})
}

func (v *revoker) cancelRevocation(n *node) {
	v.cell.events.add("join", 0, "witness %s keeps ID %d: it answers again", n.getName(), n.Id)
	n.IsRevoking, n.isRevocationCancellable, n.HasFailedProbe, n.HasExited = false, false, false, false
	v.members.save()
	v.cell.storage.runAfterCommits(v.notifyCaches)
}

func (v *revoker) notifyCaches() {
	for _, cache := range v.members.registry.registrations {
		sendRosterChange(cache.conn)
		if cache.PortBinding != nil {
			v.members.registry.requestRegistration(cache) // A successor's registration would end this one.
		}
	}
}

func (v *revoker) finishConfirmedRevocations() {
	if v.members.record.MayHaveUnregisteredCaches {
		return
	}
	for _, n := range slices.Clone(v.members.nodes) {
		if n.IsRevoking && v.members.registry.haveAllConfirmed(n) {
			v.finishRevocation(n, "no cache asks it")
		}
	}
}

func (v *revoker) finishReleasedRevocation(witnessID uint32) {
	v.members.registry.recordFencedWitness(witnessID)
	if n := v.members.find(witnessID); n != nil && n.IsRevoking {
		v.finishRevocation(n, "it has given up the ID")
	}
}

func (v *revoker) finishRevocation(n *node, reason string) {
	v.cell.events.add("revoke", 0, "witness %s with ID %d is revoked: %s", n.getName(), n.Id, reason)
	v.members.remove(n)
	v.cell.storage.runAfterCommits(v.notifyStores)
}

func (v *revoker) notifyStores() {
	for _, n := range v.members.nodes {
		if n.isStore() {
			sendRosterChange(n.conn)
		}
	}
}

// sendRosterChange does nothing if conn is nil. The node's next heartbeat has the same effect.
func sendRosterChange(conn event.Conn) {
	if conn != nil {
		change := &wire.ControlResponse{Body: &wire.ControlResponse_RosterChange{RosterChange: &wire.RosterChange{}}}
		conn.Send(&wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: change}})
	}
}

// getStoreRoster returns the roster that omits the revoked witnesses.
func (v *revoker) getStoreRoster() *wire.Roster {
	roster := v.getRoster(func(*node) bool { return true })
	roster.FencedStoreIds = v.members.record.RecoveryFence.GetStoreIds()
	if v.cell.getClusterVersion() >= clusterversion.V5 && !v.members.record.MayHaveUnregisteredCaches {
		roster.Unfenced = v.members.registry.listUnfencedWitnesses()
	}
	return roster
}

// getCacheRoster returns the roster that also omits the witnesses that are about to be revoked.
func (v *revoker) getCacheRoster() *wire.Roster {
	return v.getRoster(func(witness *node) bool { return !witness.IsRevoking })
}

// getRoster returns a roster of the current membership. It may be sent once that is committed.
func (v *revoker) getRoster(isListed func(witness *node) bool) *wire.Roster {
	roster := &wire.Roster{Cell: v.cell.term.Cell, Version: v.members.record.Version, LastIssuedId: v.members.record.LastIssuedId}
	for _, n := range v.members.nodes {
		if !n.isStore() && isListed(n) {
			roster.WitnessIds = append(roster.WitnessIds, n.Id)
		}
	}
	return roster
}
