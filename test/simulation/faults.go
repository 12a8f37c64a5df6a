package simulation

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// injector injects random faults, each of which ends after a random time.
type injector struct {
	*Cluster
	// faults is the subset that this seed uses, so that each fault is common in some seeds.
	faults []fault
	// gap separates two faults, and durations holds the upper bounds of how long they last.
	gap       simloop.Interval
	durations []time.Duration
	// repairs end the active faults. A repair that has run is nil.
	repairs   []func()
	isStopped bool

	network *networkFaults
}

type fault struct {
	name   string
	inject func(*injector)
}

var allFaults = []fault{
	{"crash a node", (*injector).crashNode},
	{"crash a leader", func(i *injector) { i.crash(i.pickLeader()) }},
	{"crash many nodes", (*injector).crashManyNodes},
	{"crash during a sync", (*injector).crashDuringSync},
	{"restart a store with a slow replay", (*injector).restartWithSlowReplay},
	{"restart a store gracefully", func(i *injector) { i.restartGracefully(i.pickLeader()) }},
	{"restart a cache gracefully", func(i *injector) { i.restartGracefully(i.pickNodeWithRole(RoleCache)) }},
	{"pause a node", func(i *injector) { i.pause(i.pickNode()) }},
	{"suspend a node", (*injector).suspendNode},
	{"suspend lease holders", (*injector).suspendLeaseHolders},
	{"stall a disk", (*injector).stallDisk},
	{"slow a disk", (*injector).slowDisk},
	{"jump a clock", (*injector).jumpClock},
	{"wipe a store", (*injector).wipeStore},
	{"roll back a store", (*injector).rollBackStore},
	{"damage a file", (*injector).damageFile},
	{"destroy witnesses", (*injector).destroyWitnesses},
	{"destroy a spare node", (*injector).destroySpareNode},
	{"give an address to another cluster", func(i *injector) { i.replaceByForeignNodes(i.pickNode()) }},
	{"recreate the cluster", (*injector).recreateCluster},
	{"reset connections", (*injector).resetConnections},
	{"partition the network", (*injector).partitionNetwork},
	{"isolate a leader", (*injector).isolateLeader},
	{"block links", (*injector).blockLinks},
	{"delay links", (*injector).delayLinks},
	{"limit bandwidth", (*injector).limitBandwidth},
	{"disturb messages", (*injector).disturbMessages},
	{"delay witness messages", func(i *injector) { i.delayMessages(pick(i.Rand(), witnessMessageKinds...)) }},
	{"delay other messages", func(i *injector) { i.delayMessages(pick(i.Rand(), otherMessageKinds...)) }},
	{"cut witnesses off from stores", (*injector).isolateWitnesses},
	{"restart witnesses repeatedly", (*injector).restartWitnessesRepeatedly},
}

// newInjector scales the number and the length of faults to the duration of the run.
func newInjector(c *Cluster, duration time.Duration) *injector {
	random := c.Rand()
	i := &injector{
		Cluster: c, network: &networkFaults{world: c.World},
		gap: simloop.Interval{Max: duration / pick[time.Duration](random, 3, 8, 20)},
		durations: []time.Duration{
			20 * time.Millisecond, 400 * time.Millisecond, duration / 2, duration / pick[time.Duration](random, 1, 4),
		},
	}
	percent := pick(random, 10, 20, 40, 100)
	for len(i.faults) == 0 {
		i.faults = slices.DeleteFunc(slices.Clone(allFaults), func(fault) bool { return !isChosen(random, percent) })
	}
	c.Filter = i.network.filterPacket
	i.scheduleFault()
	return i
}

func (i *injector) scheduleFault() {
	i.After(i.Draw(i.gap), func() {
		if i.isStopped {
			return
		}
		chosen := pick(i.Rand(), i.faults...)
		i.logger.Info("fault: " + chosen.name)
		chosen.inject(i)
		i.scheduleFault()
	})
}

func (i *injector) scheduleRepair(repair func()) {
	i.scheduleRepairAfter(i.Draw(simloop.Interval{Max: pick(i.Rand(), i.durations...)}), repair)
}

func (i *injector) scheduleRepairAfter(delay time.Duration, repair func()) {
	index := len(i.repairs)
	i.repairs = append(i.repairs, repair)
	i.After(delay, func() { i.runRepair(index) })
}

func (i *injector) runRepair(index int) {
	if repair := i.repairs[index]; repair != nil {
		i.repairs[index] = nil
		repair()
	}
}

// repairAll ends the active faults. Components may assume that an open connection has lost
// nothing, so it resets the connections on which a message was dropped or reordered.
func (i *injector) repairAll() {
	i.logger.Info("repair all faults")
	for index := range i.repairs {
		i.runRepair(index)
	}
	i.network.resetDisturbedConnections()
}

func (i *injector) stop() {
	i.isStopped = true
	i.repairAll()
}

// pickNode favours stores, which have the most states.
func (i *injector) pickNode() *Node {
	return i.pickNodeWithRole(pick(i.Rand(), RoleStore, RoleStore, RoleWitness, RoleCache))
}

func (i *injector) pickNodeWithRole(role wire.NodeRole) *Node {
	return pick(i.Rand(), i.GetNodes(0, role)...)
}

// pickLeader returns the leader of a random range, which is usually a user range.
func (i *injector) pickLeader() *Node {
	route := pick(i.Rand(), i.ListRoutes()...)
	if isChosen(i.Rand(), 50) {
		route = i.Ranges.Find(keys.Encode(Bucket, "key0"))
	}
	if leader := i.FindNode(route.GetLeaderStoreId()); leader != nil {
		return leader
	}
	return i.pickNodeWithRole(RoleStore)
}

func (i *injector) crash(node *Node) {
	pick(i.Rand(), node.Kill, node.CutPower)()
	i.scheduleRepair(node.Start)
}

func (i *injector) crashNode() { i.crash(i.pickNode()) }

func (i *injector) crashManyNodes() {
	for _, node := range pick(i.Rand(), i.Nodes, i.GetNodes(0, RoleStore), i.GetNodes(0, RoleWitness)) {
		i.crash(node)
	}
}

func (i *injector) crashDuringSync() {
	node := i.pickNodeWithRole(RoleStore)
	node.CutPowerAtSync(1 + i.Rand().IntN(30))
	i.scheduleRepair(func() {
		node.CutPowerAtSync(0)
		node.Start()
	})
}

func (i *injector) restartGracefully(node *Node) {
	if !node.IsRunning() || node.Process.IsPaused() {
		return
	}
	process := node.Process
	node.DrainAndStop()
	i.scheduleRepair(func() {
		if !process.IsCrashed() {
			node.Kill()
		}
		node.Start()
	})
}

func (i *injector) pause(node *Node) {
	process := node.Process
	i.logger.Info("pause", "target", process.Address())
	process.Pause()
	i.scheduleRepair(process.Resume)
}

func (i *injector) stallDisk() {
	process := i.pickNodeWithRole(RoleStore).Process
	i.logger.Info("stall", "target", process.Address())
	process.SetWorkStalled(true)
	i.scheduleRepair(func() { process.SetWorkStalled(false) })
}

func (i *injector) restartWithSlowReplay() {
	node := i.pickNodeWithRole(RoleStore)
	if node.IsRunning() {
		node.Kill()
		node.Start()
		i.slowDiskOf(node.Process)
	}
}

func (i *injector) slowDisk() { i.slowDiskOf(i.pickNodeWithRole(RoleStore).Process) }

func (i *injector) slowDiskOf(process *simloop.Process) {
	i.logger.Info("slow", "target", process.Address())
	process.SetWorkDelay(simloop.Interval{Max: pick(i.Rand(), 20*time.Millisecond, 300*time.Millisecond)})
	i.scheduleRepair(func() { process.SetWorkDelay(simloop.DefaultWorkDelay) })
}

func (i *injector) jumpClock() {
	node := i.pickNode()
	limit := pick(i.Rand(), time.Second, time.Minute, 24*time.Hour)
	offset := i.Draw(simloop.Interval{Min: -limit, Max: limit})
	i.logger.Info("jump", "target", node.Name, "offset", offset)
	node.Process.JumpWallClock(offset)
	i.scheduleRepair(func() { node.Process.JumpWallClock(-offset) })
}

func (i *injector) wipeStore() {
	if node := i.pickNodeWithRole(RoleStore); i.losses.checkLossBudget() {
		i.losses.recordLoss(node.GetID())
		node.Wipe()
		i.scheduleRepair(node.Start)
	}
}

// destroySpareNode is never repaired: the cell must restore its ranges on the remaining nodes.
func (i *injector) destroySpareNode() {
	node := i.pickNode()
	switch count := len(i.GetNodes(node.Cell, node.Role)); {
	case node.guest != nil: // Clients are pinned to its cache.
	case node.Role == RoleStore && count > i.options.ReplicationFactor && i.losses.checkLossBudget():
		i.losses.recordLoss(node.GetID())
		node.Destroy()
	case node.Role == RoleWitness && count > routing.WitnessCount:
		node.Destroy()
	}
}

// restartWitnessesRepeatedly makes restarts overlap with announcements and initializations.
func (i *injector) restartWitnessesRepeatedly() {
	witnesses, isActive := i.GetNodes(i.pickNode().Cell, RoleWitness), true
	gap := simloop.Interval{Max: pick(i.Rand(), 100*time.Millisecond, 500*time.Millisecond)}
	var restart func()
	restart = func() {
		if !isActive {
			return
		}
		if node := pick(i.Rand(), witnesses...); node.IsRunning() {
			node.Kill()
			node.Start()
		}
		i.After(i.Draw(gap), restart)
	}
	restart()
	i.scheduleRepair(func() { isActive = false })
}

func (i *injector) destroyWitnesses() {
	witnesses := i.GetNodes(i.pickNode().Cell, RoleWitness)
	for _, node := range sample(i.Rand(), witnesses, 1+i.Rand().IntN(routing.WitnessCount)) {
		node.Wipe()
		i.scheduleRepair(node.Start)
	}
}
