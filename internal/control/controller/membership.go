package controller

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// membership is the persistent list of the cell's stores and witnesses. An ID is issued once. One
// that was issued and is no longer listed is retired, and for a witness revoked for good.
type membership struct {
	cell *cellController
	// record may be ahead of what is committed. Its members are those of nodes.
	record   *wire.MembershipRecord
	nodes    []*node // by ID
	registry *registry
}

// newMembership takes a nil record for a cell's first controller.
func newMembership(c *cellController, record *wire.MembershipRecord) *membership {
	m := &membership{cell: c, record: record}
	if record == nil {
		m.record = newFoundingRecord(c.term.Bootstrap)
	}
	for _, memberRecord := range m.record.Members {
		m.nodes = append(m.nodes, newNode(memberRecord, c.uptime))
	}
	return m
}

func newFoundingRecord(bootstrap *wire.Bootstrap) *wire.MembershipRecord {
	record := &wire.MembershipRecord{}
	for index, store := range bootstrap.Stores {
		record.LastIssuedId = store.Id
		record.Members = append(record.Members, &wire.MemberRecord{
			Id: store.Id, Incarnation: bootstrap.Incarnations[index], Node: newFounderNode(bootstrap.Cell, store.Address),
		})
	}
	return record
}

// newFounderNode returns what is known of a founder before its first heartbeat with an ID.
func newFounderNode(cell uint32, address string) *wire.Node {
	return &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: cell, Address: address}
}

// save commits the current membership together with extraRecords.
func (m *membership) save(extraRecords ...systemrange.Record) {
	m.record.Version++
	m.record.Members, m.record.Registrations = nil, m.registry.getRecords()
	m.record.CrashedNodes, m.record.CrashedNodesVersion = m.cell.departures.listCrashedNodes(), m.record.Version
	for _, n := range m.nodes {
		m.record.Members = append(m.record.Members, n.MemberRecord)
	}
	m.cell.storage.commit(append(extraRecords, newRecord(membershipKey, m.record))...)
	m.cell.scheduler.requestPlan()
}

// find returns the member with the given ID, or nil.
func (m *membership) find(id uint32) *node {
	if index, ok := slices.BinarySearchFunc(m.nodes, id, func(n *node, id uint32) int { return cmp.Compare(n.Id, id) }); ok {
		return m.nodes[index]
	}
	return nil
}

func (m *membership) handleHeartbeat(r request, heartbeat *wire.Heartbeat) {
	m.cell.revoker.finishReleasedRevocation(heartbeat.ReleasedWitnessId)
	if heartbeat.NodeId == 0 {
		m.register(r, heartbeat)
		return
	}
	c, id := m.cell, heartbeat.NodeId
	n := m.find(id)
	c.drains.resumeDrain(heartbeat)
	switch {
	case routing.GetIssuingCell(id) != c.term.Cell:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "node ID %d was not issued by cell %d", id, c.term.Cell)
	case id > m.record.LastIssuedId:
		// Calling it retired would make a store give up its data on the word of a deposed leader.
		r.fail(wire.Code_CODE_UNAVAILABLE, "node ID %d was issued by a later controller", id)
	case n == nil && m.mustReadmit(heartbeat):
		if !m.claimAddress(r, heartbeat) {
			m.readmit(heartbeat)
			m.handleHeartbeat(r, heartbeat)
		}
	case n != nil && n.isRevocationCancellable && n.Incarnation == heartbeat.Incarnation && n.Node.Address == heartbeat.Node.Address:
		c.revoker.probeReturningWitness(r, n)
	case n == nil || n.IsRevoking:
		c.replyToHeartbeat(r, &wire.HeartbeatResponse{NodeId: id, IsRetired: true, ReplacingRanges: m.listReplacingRanges(heartbeat.Store)})
	case n.Incarnation != heartbeat.Incarnation || n.Node.Role != heartbeat.Node.Role || n.Node.Address != heartbeat.Node.Address:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "node ID %d belongs to another data directory, at %s; was cell %d initialized twice?",
			id, n.Node.Address, c.term.Cell)
	default:
		if !proto.Equal(n.Node, heartbeat.Node) {
			n.Node = heartbeat.Node
			m.save()
		}
		n.startedAt, n.isStopPending = heartbeat.StartedUnixNanoseconds, heartbeat.IsStopPending
		c.liveness.probeMember(n)
		if n.isStore() {
			c.handleStoreHeartbeat(r, n, heartbeat.Store)
		} else {
			n.confirmedListVersion = max(n.confirmedListVersion, heartbeat.ConfirmedRosterVersion)
			n.recoveryFenceVersion, n.health = heartbeat.RecoveryFenceVersion, heartbeat.Health
			c.revoker.renewLease(r, n)
		}
	}
}

// register issues an ID, or repeats the one that the incarnation was given.
func (m *membership) register(r request, heartbeat *wire.Heartbeat) {
	c := m.cell
	if slices.Contains(c.term.Bootstrap.Incarnations, heartbeat.Incarnation) {
		m.refuseFounder(r, heartbeat)
		return
	}
	if index := slices.IndexFunc(m.nodes, func(n *node) bool { return n.Incarnation == heartbeat.Incarnation && !n.IsRevoking }); index >= 0 {
		c.replyToHeartbeat(r, &wire.HeartbeatResponse{NodeId: m.nodes[index].Id})
		return
	}
	if m.record.LastIssuedId == routing.NewNodeID(c.term.Cell, routing.MaxSerial) {
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "cell %d has issued all of its %d node IDs", c.term.Cell, routing.MaxSerial)
		return
	}
	if m.claimAddress(r, heartbeat) {
		return
	}
	m.record.LastIssuedId++
	n := m.add(m.record.LastIssuedId, heartbeat)
	c.events.add("join", 0, "%s %s joined with ID %d", member.FormatRole(n.Node.Role), n.getName(), n.Id)
	c.replyToHeartbeat(r, &wire.HeartbeatResponse{NodeId: n.Id})
}

// refuseFounder answers a founder that has no ID. If it has used its ID before, its disk is a copy
// from before "zephyr init", and it needs a new incarnation.
func (m *membership) refuseFounder(r request, heartbeat *wire.Heartbeat) {
	if slices.ContainsFunc(m.nodes, func(n *node) bool {
		return n.Incarnation == heartbeat.Incarnation && proto.Equal(n.Node, newFounderNode(m.cell.term.Cell, n.Node.Address))
	}) {
		r.fail(wire.Code_CODE_UNAVAILABLE, "store %s is a founder of the cell and waits for \"zephyr init\"", heartbeat.Node.Address)
	} else {
		m.cell.replyToHeartbeat(r, &wire.HeartbeatResponse{IsRetired: true})
	}
}

// mustReadmit reports whether heartbeat is from a retired store whose data a range may need. An empty
// directory can have taken its address for a while, and a move that was planned before the
// retirement can have added the store since.
func (m *membership) mustReadmit(heartbeat *wire.Heartbeat) bool {
	if heartbeat.Node.Role != wire.NodeRole_NODE_ROLE_STORE {
		return false
	}
	id, ranges := heartbeat.NodeId, m.cell.ranges
	return m.cell.ranges.isNeeded(id) || slices.ContainsFunc(heartbeat.Store.GetReplicas(), func(route *wire.Route) bool {
		held := route.GetRange()
		if held == nil {
			return false
		}
		newest := ranges.routes.Find(held.StartKey).GetRange()
		return newest == nil || !routing.IsReplicaObsolete(held, id, newest)
	})
}

// listReplacingRanges returns the range that has the first key of each replica in report.
func (m *membership) listReplacingRanges(report *wire.StoreReport) (descriptors []*wire.Descriptor) {
	for _, route := range report.GetReplicas() {
		if newest := m.cell.ranges.routes.Find(route.GetRange().GetStartKey()); newest != nil {
			descriptors = append(descriptors, newest.Range)
		}
	}
	return descriptors
}

// readmit lists a retired store under its ID again.
func (m *membership) readmit(heartbeat *wire.Heartbeat) {
	n := m.add(heartbeat.NodeId, heartbeat)
	m.cell.events.add("join", 0, "store %s keeps its retired ID %d, because a range may need it", n.getName(), n.Id)
}

// add lists the sender of heartbeat under id.
func (m *membership) add(id uint32, heartbeat *wire.Heartbeat) *node {
	n := newNode(&wire.MemberRecord{Id: id, Incarnation: heartbeat.Incarnation, Node: heartbeat.Node}, m.cell.uptime)
	n.IsDraining = m.cell.drains.findDrainOrder(n.Node.Address).GetIsDraining()
	n.isUnverified = true
	m.cell.departures.forgetCrash(n.Node)
	m.nodes = append(m.nodes, n)
	slices.SortFunc(m.nodes, func(a, b *node) int { return cmp.Compare(a.Id, b.Id) })
	m.save()
	return n
}

// retire ends the ID of n: a store's at once, and a witness's once no cache can use it.
func (m *membership) retire(n *node, reason string) {
	switch {
	case n.isStore():
		m.cell.events.add("retire", 0, "store %s with ID %d is retired: %s", n.getName(), n.Id, reason)
		m.remove(n)
	case !n.IsRevoking:
		m.cell.revoker.startRevocation(n, reason)
	default:
		n.isRevocationCancellable, n.HasFailedProbe = false, false
	}
}

func (m *membership) remove(n *node) {
	m.nodes = slices.DeleteFunc(m.nodes, func(other *node) bool { return other == n })
	m.cell.departures.recordDeparture(n)
	m.save()
}

// listStoreAddresses returns those of the current and the departed stores, in order.
func (m *membership) listStoreAddresses() (addresses []string) {
	for _, record := range slices.Concat(m.record.Members, m.record.DepartedMembers) {
		if record.Node.Role == wire.NodeRole_NODE_ROLE_STORE && record.Id != 0 {
			addresses = append(addresses, record.Node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// listNodesSince returns the members, or nil if they are those of rosterVersion.
func (m *membership) listNodesSince(rosterVersion uint64) (nodes []*wire.Node) {
	if rosterVersion < m.record.Version {
		for _, n := range m.nodes {
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}
