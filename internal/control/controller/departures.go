package controller

import (
	"cmp"
	"slices"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const maxDepartureCount = 32

// crash is a witness or cache that has left the cell without a drain or a clean stop, or a store that rebuilds its data.
type crash struct {
	node   *wire.Node
	leftAt time.Duration // controller uptime
}

// departureLog remembers the nodes that have left the cell, for the status and for placement.
type departureLog struct {
	cell    *cellController
	members *membership
	// crashes is oldest first. membership.save commits its nodes, and each term lists them for the full time.
	crashes []crash
}

func newDepartureLog(m *membership) *departureLog {
	l, record := &departureLog{cell: m.cell, members: m}, m.record
	if record.CrashedNodesVersion == record.Version {
		for _, n := range record.CrashedNodes {
			l.recordCrash(n)
		}
		return l
	}
	// An earlier release has written the record, and has not said which of these nodes an operator has removed.
	for _, address := range record.LostCacheAddresses {
		// A cache of another cell registers only on demand, so it may have restarted without a new registration.
		isServing := slices.ContainsFunc(m.cell.directory.Cells(), func(cell *wire.Cell) bool { return slices.Contains(cell.CacheAddresses, address) })
		if !isServing && !m.cell.drains.findDrainOrder(address).GetIsDraining() {
			l.recordCrash(&wire.Node{Role: wire.NodeRole_NODE_ROLE_CACHE, Address: address})
		}
	}
	for _, departed := range record.DepartedMembers {
		if departed.Node.Role == wire.NodeRole_NODE_ROLE_WITNESS && !departed.IsDraining && !l.hasSuccessor(departed.Node) {
			l.recordCrash(departed.Node)
		}
	}
	return l
}

func (l *departureLog) hasSuccessor(departed *wire.Node) bool {
	return slices.ContainsFunc(l.members.nodes, func(n *node) bool { return isSameNode(n.Node, departed) })
}

func (l *departureLog) listCrashedNodes() (nodes []*wire.Node) {
	for _, crashed := range l.crashes {
		nodes = append(nodes, crashed.node)
	}
	return nodes
}

// tick forgets the crashes that are older than the time for which a dead store keeps its ID.
func (l *departureLog) tick() {
	isExpired := func(crashed crash) bool {
		return l.cell.uptime-crashed.leftAt >= retireTimeoutFactor*l.cell.config.DeadTimeout
	}
	if slices.ContainsFunc(l.crashes, isExpired) {
		l.crashes = slices.DeleteFunc(l.crashes, isExpired)
		l.members.save()
	}
}

// recordDeparture changes the record, which the caller must save. While keys lack a route it forgets no store, for hasEarlierStore.
func (l *departureLog) recordDeparture(n *node) {
	departed := append(slices.DeleteFunc(l.members.record.DepartedMembers, func(old *wire.MemberRecord) bool { return isSameNode(old.Node, n.Node) }), n.MemberRecord)
	excessCount := len(departed) - maxDepartureCount
	l.members.record.DepartedMembers = slices.DeleteFunc(departed, func(old *wire.MemberRecord) bool {
		if excessCount <= 0 || old == n.MemberRecord || old.Node.Role == wire.NodeRole_NODE_ROLE_STORE && !l.cell.coverage.isComplete() {
			return false
		}
		excessCount--
		return true
	})
	if !n.isStore() && !n.IsDraining && !n.HasExited {
		l.recordCrash(n.Node)
	}
}

// hasEarlierStore reports whether a store ID at address has ended.
func (l *departureLog) hasEarlierStore(address string) bool {
	return slices.ContainsFunc(l.members.record.DepartedMembers, func(old *wire.MemberRecord) bool {
		return old.Node.Role == wire.NodeRole_NODE_ROLE_STORE && old.Node.Address == address
	})
}

// recordCrash and forgetCrash report whether the list of crashed nodes has changed, which the caller must then save.
func (l *departureLog) recordCrash(n *wire.Node) (isChanged bool) {
	wasListed := l.forgetCrash(n)
	l.crashes = append(l.crashes[max(0, len(l.crashes)+1-maxDepartureCount):], crash{n, l.cell.uptime})
	return !wasListed
}

func (l *departureLog) forgetCrash(n *wire.Node) (isChanged bool) {
	oldCount := len(l.crashes)
	l.crashes = slices.DeleteFunc(l.crashes, func(old crash) bool { return isSameNode(old.node, n) })
	return len(l.crashes) < oldCount
}

// forgetWitnessCrash is forgetCrash for the current or departed witness with witnessID.
func (l *departureLog) forgetWitnessCrash(witnessID uint32) (isChanged bool) {
	for _, record := range slices.Concat(l.members.record.Members, l.members.record.DepartedMembers) {
		if record.Id == witnessID && record.Node.Role == wire.NodeRole_NODE_ROLE_WITNESS {
			return l.forgetCrash(record.Node)
		}
	}
	return false
}

// isSameNode reports whether one of a and b counts as the successor of the other.
func isSameNode(a, b *wire.Node) bool {
	return a.Address == b.Address || getNodeName(a) == getNodeName(b)
}

// listDepartedNodes returns CellStatus.departed_nodes. present holds the cell's current nodes.
func (l *departureLog) listDepartedNodes(present []*zephyrv1.NodeStatus) (departed []*zephyrv1.NodeStatus) {
	addNode := func(n *wire.Node, state string) {
		isListed := func(other *zephyrv1.NodeStatus) bool {
			return isSameNode(n, &wire.Node{Name: other.Name, Address: other.Address})
		}
		if !slices.ContainsFunc(present, isListed) && !slices.ContainsFunc(departed, isListed) {
			status := newNodeStatus(n, placement.Dead, false)
			status.State, departed = state, append(departed, status)
		}
	}
	crashed := l.listCrashedNodes()
	slices.SortStableFunc(crashed, func(a, b *wire.Node) int { return cmp.Compare(a.Role, b.Role) })
	for _, n := range crashed {
		addNode(n, placement.Dead.String())
	}
	for _, record := range l.members.record.DepartedMembers {
		if record.IsDraining && !l.cell.ranges.isNeeded(record.Id) && !l.cell.isAddressNeeded(record.Node.Address) {
			addNode(record.Node, "drained")
		} else {
			addNode(record.Node, "removed")
		}
	}
	return departed
}

// summarizeWithDeparted extends summarize by the nodes that are expected back under another ID: a store that
// rebuilds its data, and a witness that is not drained and whose zone still has a store.
func (l *departureLog) summarizeWithDeparted() (stores, witnesses []placement.Node) {
	stores, witnesses = l.members.summarize()
	describe := func(n *wire.Node) placement.Node {
		return placement.Node{Machine: n.Machine, Zone: n.Zone, IsDeparted: true}
	}
	for _, crashed := range l.crashes {
		if crashed.node.Role == wire.NodeRole_NODE_ROLE_STORE {
			stores = append(stores, describe(crashed.node))
		}
	}
	for _, record := range l.members.record.DepartedMembers {
		hasStoreInZone := slices.ContainsFunc(stores, func(store placement.Node) bool { return store.Zone == record.Node.Zone })
		if record.Node.Role == wire.NodeRole_NODE_ROLE_WITNESS && !record.IsDraining && !l.hasSuccessor(record.Node) && hasStoreInZone {
			witnesses = append(witnesses, describe(record.Node))
		}
	}
	return stores, witnesses
}
