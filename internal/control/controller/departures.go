package controller

import (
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
	// crashes is soft state, oldest first.
	crashes []crash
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
	if !n.isStore() && !n.IsDraining && !n.isRemovedByOperator {
		l.recordCrash(n.Node)
	}
}

// hasEarlierStore reports whether a store ID at address has ended.
func (l *departureLog) hasEarlierStore(address string) bool {
	return slices.ContainsFunc(l.members.record.DepartedMembers, func(old *wire.MemberRecord) bool {
		return old.Node.Role == wire.NodeRole_NODE_ROLE_STORE && old.Node.Address == address
	})
}

func (l *departureLog) recordCrash(n *wire.Node) {
	l.forgetCrash(n)
	l.crashes = append(l.crashes[max(0, len(l.crashes)+1-maxDepartureCount):], crash{n, l.cell.uptime})
}

func (l *departureLog) isRecent(crashed crash) bool {
	return l.cell.uptime-crashed.leftAt < retireTimeoutFactor*l.cell.config.DeadTimeout
}

func (l *departureLog) forgetCrash(n *wire.Node) {
	l.crashes = slices.DeleteFunc(l.crashes, func(old crash) bool { return isSameNode(old.node, n) })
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
	for _, crashed := range l.crashes {
		if l.isRecent(crashed) {
			addNode(crashed.node, placement.Dead.String())
		}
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
		if crashed.node.Role == wire.NodeRole_NODE_ROLE_STORE && l.isRecent(crashed) {
			stores = append(stores, describe(crashed.node))
		}
	}
	for _, record := range l.members.record.DepartedMembers {
		hasSuccessor := slices.ContainsFunc(l.members.nodes, func(n *node) bool { return isSameNode(n.Node, record.Node) })
		hasStoreInZone := slices.ContainsFunc(stores, func(store placement.Node) bool { return store.Zone == record.Node.Zone })
		if record.Node.Role == wire.NodeRole_NODE_ROLE_WITNESS && !record.IsDraining && !hasSuccessor && hasStoreInZone {
			witnesses = append(witnesses, describe(record.Node))
		}
	}
	return stores, witnesses
}
