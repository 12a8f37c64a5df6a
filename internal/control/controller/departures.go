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

// recordDeparture changes the record, which the caller must save.
func (m *membership) recordDeparture(n *node) {
	departed := append(slices.DeleteFunc(m.record.DepartedMembers, func(old *wire.MemberRecord) bool { return isSameNode(old.Node, n.Node) }), n.MemberRecord)
	m.record.DepartedMembers = departed[max(0, len(departed)-maxDepartureCount):]
	if !n.isStore() && !n.IsDraining && !n.isRemovedByOperator {
		m.recordCrash(n.Node)
	}
}

func (m *membership) recordCrash(n *wire.Node) {
	m.forgetCrash(n)
	m.crashes = append(m.crashes[max(0, len(m.crashes)+1-maxDepartureCount):], crash{n, m.cell.uptime})
}

func (m *membership) isRecent(crashed crash) bool {
	return m.cell.uptime-crashed.leftAt < retireTimeoutFactor*m.cell.config.DeadTimeout
}

func (m *membership) forgetCrash(n *wire.Node) {
	m.crashes = slices.DeleteFunc(m.crashes, func(old crash) bool { return isSameNode(old.node, n) })
}

// isSameNode reports whether one of a and b counts as the successor of the other.
func isSameNode(a, b *wire.Node) bool {
	return a.Address == b.Address || getNodeName(a) == getNodeName(b)
}

// listDepartedNodes returns CellStatus.departed_nodes. present holds the cell's current nodes.
func (m *membership) listDepartedNodes(present []*zephyrv1.NodeStatus) (departed []*zephyrv1.NodeStatus) {
	addNode := func(n *wire.Node, state string) {
		isListed := func(other *zephyrv1.NodeStatus) bool {
			return isSameNode(n, &wire.Node{Name: other.Name, Address: other.Address})
		}
		if !slices.ContainsFunc(present, isListed) && !slices.ContainsFunc(departed, isListed) {
			status := newNodeStatus(n, placement.Dead, false)
			status.State, departed = state, append(departed, status)
		}
	}
	for _, crashed := range m.crashes {
		if m.isRecent(crashed) {
			addNode(crashed.node, placement.Dead.String())
		}
	}
	for _, record := range m.record.DepartedMembers {
		if record.IsDraining && !m.isNeeded(record.Id) && !m.cell.isAddressNeeded(record.Node.Address) {
			addNode(record.Node, "drained")
		} else {
			addNode(record.Node, "removed")
		}
	}
	return departed
}
