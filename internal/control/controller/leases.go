package controller

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// A witness answers checks only under a lease, which it counts from when it sent the renewal. A
// revoked witness counts as having acknowledged every write, so its last lease must have run out
// before a store learns of the revocation:
//
//  1. A lease is granted only after a ReadIndex round that started after the renewal arrived. So
//     no earlier controller grants one that was requested after this controller was elected.
//  2. This controller grants none once it has decided to revoke, and commits that intent, so that
//     no later controller does either.
//  3. It waits for a whole lease and a margin, counted from the commit, or from its own start if
//     an earlier controller committed the intent.
//  4. It commits the removal of the ID, and only then sends a roster without it.

// The margin is the lease divided by driftMarginDivisor. It tolerates a witness whose clocks run a
// sixth slower than the controller's.
const driftMarginDivisor = 5

func (m *membership) renewLease(r request, n *node) {
	c := m.cell
	n.recordHeartbeat(r.conn, c.uptime)
	m.updateState(n)
	c.term.Range.ConfirmLeadership(func() {
		response := &wire.HeartbeatResponse{NodeId: n.Id, IsRetired: n.IsRevoking, IntervalMilliseconds: c.getIdleInterval()}
		if !n.IsRevoking {
			response.LeaseMilliseconds = uint32(c.config.LeaseDuration.Milliseconds())
		}
		c.replyToHeartbeat(r, response)
	})
}

func (m *membership) startRevocation(n *node, reason string) {
	m.cell.events.add("revoke", 0, "witness %s with ID %d gets no further lease: %s", n.getName(), n.Id, reason)
	n.IsRevoking = true
	m.updateState(n)
	m.save()
	m.cell.storage.runAfterCommits(func() { m.awaitLeaseExpiry(n) })
}

func (m *membership) awaitLeaseExpiry(n *node) {
	lease := m.cell.config.LeaseDuration
	m.cell.loop.After(lease+lease/driftMarginDivisor, func() {
		m.cell.events.add("revoke", 0, "witness %s with ID %d is revoked", n.getName(), n.Id)
		m.remove(n)
	})
}

// getRoster returns the roster of the current membership. It may be sent once that is committed.
func (m *membership) getRoster() *wire.Roster {
	roster := &wire.Roster{Cell: m.cell.term.Cell, Version: m.record.Version, LastIssuedId: m.record.LastIssuedId}
	for _, n := range m.nodes {
		if !n.isStore() {
			roster.WitnessIds = append(roster.WitnessIds, n.Id)
		}
	}
	return roster
}
