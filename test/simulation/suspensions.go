package simulation

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// Suspend stops the node and all its clocks, until Process.Wake.
func (n *Node) Suspend() {
	n.Process.Suspend()
	for _, suspended := range n.listProcessMembers() {
		n.cluster.revocations.wasSuspended[suspended.Address] = true
	}
}

func (i *injector) suspendNode() { i.suspend([]*Node{i.pickNode()}) }

// suspendLeaseHolders suspends two or all of the three nodes that a stale read needs, and cuts the
// three off together.
func (i *injector) suspendLeaseHolders() {
	cell := i.pickNode().Cell
	group := append(sample(i.Rand(), i.GetNodes(cell, RoleWitness), routing.WitnessQuorum), pick(i.Rand(), i.GetNodes(cell, RoleCache)...))
	i.suspend(sample(i.Rand(), group, len(group)-i.Rand().IntN(2)))
	i.separateNodes(group)
}

// suspend stops the clocks of nodes, which wake together. A partition may outlast that.
func (i *injector) suspend(nodes []*Node) {
	var wakeUps []func()
	for _, node := range nodes {
		if node.IsRunning() && !node.Process.IsPaused() {
			i.logger.Info("suspend", "target", node.Name)
			node.Suspend()
			process := node.Process
			wakeUps = append(wakeUps, func() {
				i.logger.Info("wake", "target", node.Name)
				process.Wake()
				i.After(i.Draw(simloop.Interval{Max: 2 * time.Second}), process.SynchronizeWallClock)
			})
		}
	}
	i.scheduleRepair(func() {
		for _, wakeUp := range wakeUps {
			wakeUp()
		}
	})
	if isChosen(i.Rand(), 50) {
		i.separateNodes(nodes)
	}
}
