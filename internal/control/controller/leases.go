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

// grantLease sends response with a lease. response must show the state from after r arrived.
func (c *cellController) grantLease(r request, response *wire.HeartbeatResponse) {
	response.LeaseMilliseconds, response.IntervalMilliseconds = uint32(c.config.LeaseDuration.Milliseconds()), c.getIdleInterval()
	if len(response.LimitUsages) > 0 { // The shares of a limit take a few heartbeats to settle.
		response.IntervalMilliseconds = min(response.IntervalMilliseconds, uint32(member.HeartbeatInterval.Milliseconds()))
	}
	c.term.Range.ConfirmLeadership(func() { c.replyToHeartbeat(r, response) })
}

// runAfterLeases calls callback once every lease has run out that predates the commits so far.
func (m *membership) runAfterLeases(callback func()) {
	c, lease := m.cell, time.Duration(m.record.MaxLeaseMilliseconds)*time.Millisecond
	c.storage.runAfterCommits(func() { c.loop.After(addDriftMargin(lease), callback) })
}

func addDriftMargin(lease time.Duration) time.Duration { return lease + lease/driftMarginDivisor }

// recordLeaseDuration makes the record cover the leases of this controller and, until they have run
// out, those of earlier ones, which may have had another setting. It reports whether the record changed.
func (m *membership) recordLeaseDuration() bool {
	own, earlier := uint32(m.cell.config.LeaseDuration.Milliseconds()), m.record.MaxLeaseMilliseconds
	m.record.MaxLeaseMilliseconds = max(own, earlier)
	if own < earlier {
		m.runAfterLeases(func() {
			m.record.MaxLeaseMilliseconds = own
			m.save()
		})
	}
	return own > earlier
}

// awaitUnregisteredCaches permits revocations by confirmation once the leases of disk format 1 have run out.
func (m *membership) awaitUnregisteredCaches() {
	if m.record.MayHaveUnregisteredCaches {
		m.runAfterLeases(func() {
			m.record.MayHaveUnregisteredCaches = false
			m.save()
		})
	}
}

func (m *membership) renewLease(r request, n *node) {
	n.recordHeartbeat(r.conn, m.cell.uptime)
	m.updateState(n)
	m.cell.grantLease(r, &wire.HeartbeatResponse{NodeId: n.Id, Registrations: m.registry.getList(), RecoveryFence: m.getMissingFence(n)})
}

func (m *membership) startRevocation(n *node, reason string) {
	m.cell.events.add("revoke", 0, "witness %s with ID %d gets no further lease: %s", n.getName(), n.Id, reason)
	n.IsRevoking = true
	m.updateState(n)
	m.save()
	m.awaitRevocation(n)
	m.cell.storage.runAfterCommits(func() {
		m.notifyCaches()
		m.finishConfirmedRevocations()
	})
}

// awaitRevocation requires that the current version of the membership has the intent to revoke n.
func (m *membership) awaitRevocation(n *node) {
	n.intentVersion = m.record.Version
	n.haveLeasesRunOut = false
	awaitedVersion := n.intentVersion
	m.runAfterLeases(func() {
		if n.intentVersion == awaitedVersion {
			n.haveLeasesRunOut = true
			m.finishExpiredRevocation(n)
		}
	})
}

func (m *membership) cancelRevocation(n *node) {
	m.cell.events.add("join", 0, "witness %s keeps ID %d: it answers again", n.getName(), n.Id)
	n.IsRevoking, n.isRevocationCancellable, n.HasFailedProbe, n.HasExited = false, false, false, false
	m.save()
	m.cell.storage.runAfterCommits(m.notifyCaches)
}

func (m *membership) notifyCaches() {
	for _, cache := range m.registry.registrations {
		sendRosterChange(cache.conn)
		if cache.PortBinding != nil {
			m.registry.requestRegistration(cache) // A successor's registration would end this one.
		}
	}
}

func (m *membership) finishConfirmedRevocations() {
	if m.record.MayHaveUnregisteredCaches {
		return
	}
	for _, n := range slices.Clone(m.nodes) {
		if n.IsRevoking && m.registry.haveAllConfirmed(n) {
			m.finishRevocation(n, "no cache asks it")
		}
	}
}

func (m *membership) finishReleasedRevocation(witnessID uint32) {
	m.registry.recordFencedWitness(witnessID)
	if n := m.find(witnessID); n != nil && n.IsRevoking {
		m.finishRevocation(n, "it has given up the ID")
	}
}

func (m *membership) finishRevocation(n *node, reason string) {
	m.cell.events.add("revoke", 0, "witness %s with ID %d is revoked: %s", n.getName(), n.Id, reason)
	m.remove(n)
	m.cell.storage.runAfterCommits(m.notifyStores)
}

func (m *membership) notifyStores() {
	for _, n := range m.nodes {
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
func (m *membership) getStoreRoster() *wire.Roster {
	roster := m.getRoster(func(*node) bool { return true })
	roster.FencedStoreIds = m.record.RecoveryFence.GetStoreIds()
	if m.cell.getClusterVersion() >= clusterversion.V5 && !m.record.MayHaveUnregisteredCaches {
		roster.Unfenced = m.registry.listUnfencedWitnesses()
	}
	return roster
}

// getCacheRoster returns the roster that also omits the witnesses that are about to be revoked.
func (m *membership) getCacheRoster() *wire.Roster {
	return m.getRoster(func(witness *node) bool { return !witness.IsRevoking })
}

// getRoster returns a roster of the current membership. It may be sent once that is committed.
func (m *membership) getRoster(isListed func(witness *node) bool) *wire.Roster {
	roster := &wire.Roster{Cell: m.cell.term.Cell, Version: m.record.Version, LastIssuedId: m.record.LastIssuedId}
	for _, n := range m.nodes {
		if !n.isStore() && isListed(n) {
			roster.WitnessIds = append(roster.WitnessIds, n.Id)
		}
	}
	return roster
}
