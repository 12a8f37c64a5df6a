package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// suspension is a node whose clocks were stopped.
type suspension struct {
	node    *Node
	process *simloop.Process
	// leaseEndsAt is when the last lease from before the suspension runs out by the node's clocks.
	leaseEndsAt time.Duration
}

// Suspend stops the node and all its clocks, until Process.Wake.
func (n *Node) Suspend() {
	n.Process.Suspend()
	n.cluster.revocations.wasSuspended[n.Address] = true
}

func (i *injector) suspendNode() { i.suspend([]*Node{i.pickNode()}) }

// suspendLeaseHolders suspends two of the three nodes that a stale read needs, and cuts the third
// off together with them.
func (i *injector) suspendLeaseHolders() {
	cell := i.pickNode().Cell
	group := append(sample(i.Rand(), i.GetNodes(cell, RoleWitness), routing.WitnessQuorum), pick(i.Rand(), i.GetNodes(cell, RoleCache)...))
	i.suspend(sample(i.Rand(), group, len(group)-1))
	i.separateNodes(group)
}

// suspend stops the clocks of nodes, which wake together. A partition may outlast that.
func (i *injector) suspend(nodes []*Node) {
	var started []*suspension
	for _, node := range nodes {
		if node.IsRunning() && !node.Process.IsPaused() && i.canSuspend(node) {
			i.logger.Info("suspend", "target", node.Name)
			node.Suspend()
			started = append(started, &suspension{node, node.Process, math.MaxInt64})
			i.suspensions = append(i.suspensions, started[len(started)-1])
		}
	}
	i.scheduleRepair(func() {
		for _, ended := range started {
			i.logger.Info("wake", "target", ended.node.Name)
			ended.leaseEndsAt = i.Now() + cmp.Or(i.options.Controller.LeaseDuration, controller.DefaultLeaseDuration)
			ended.process.Wake()
			i.After(i.Draw(simloop.Interval{Max: 2 * time.Second}), ended.process.SynchronizeWallClock)
		}
	})
	if isChosen(i.Rand(), 50) {
		i.separateNodes(nodes)
	}
}

// canSuspend spares the one case that docs/guarantees.md excludes: a cache and two witnesses all
// hold leases that have outlasted a suspension.
func (i *injector) canSuspend(node *Node) bool {
	i.suspensions = slices.DeleteFunc(i.suspensions, func(s *suspension) bool { return s.leaseEndsAt <= i.Now() })
	affected := []*Node{node}
	for _, s := range i.suspensions {
		if !slices.Contains(affected, s.node) {
			affected = append(affected, s.node)
		}
	}
	hasCache := slices.ContainsFunc(affected, func(n *Node) bool { return n.Role == RoleCache })
	witnesses := slices.DeleteFunc(affected, func(n *Node) bool { return n.Role != RoleWitness })
	return !hasCache || len(witnesses) < routing.WitnessQuorum
}
