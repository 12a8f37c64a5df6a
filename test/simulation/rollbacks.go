package simulation

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// With the short timeout, restarted replicas often skip a silent voter.
const (
	longDeadTimeout  = time.Minute
	shortDeadTimeout = 500 * time.Millisecond
)

// rollBackStore saves an image of a store, and restores it after anything from one write to most of
// the run. Often one peer misses the writes in between, and the others are away when the store returns.
// The witnesses may miss or forget what would reveal the rollback.
func (i *injector) rollBackStore() {
	random := i.Rand()
	node := pick(random, i.pickLeader(), i.pickNodeWithRole(RoleStore))
	if node.GetID() == 0 {
		return
	}
	peers := slices.DeleteFunc(i.GetNodes(node.Cell, RoleStore), func(peer *Node) bool { return peer == node })
	peers = sample(random, peers, len(peers))
	lagging, isLagging := peers[0], isChosen(random, 70)
	setLagging := func(isActive bool) {
		for _, peer := range append(peers[1:len(peers):len(peers)], node) {
			i.setTwoWayPartition(lagging.Address, peer.Address, isActive)
			i.ResetConnections(lagging.Address, peer.Address) // or it would get the delayed entries and durable positions
		}
	}
	if isLagging {
		setLagging(true)
	}
	id, image := node.GetID(), node.SaveDisk()
	i.network.unpublishedAddress = pick(random, node.Address, node.Address, "")
	age := i.Draw(simloop.Interval{Max: pick(random, 20*time.Millisecond, 200*time.Millisecond, time.Second, 3*time.Second)})
	i.scheduleRepairAfter(age, func() {
		i.network.unpublishedAddress = ""
		if isLagging {
			setLagging(false)
		}
		if i.isStopped || node.isDestroyed || node.GetID() != id || !i.losses.checkLossBudget() {
			return
		}
		i.losses.recordLoss(id)
		node.RestoreDisk(image)
		if isChosen(random, 50) {
			for _, witness := range i.GetNodes(node.Cell, RoleWitness) {
				if witness.IsRunning() {
					pick(random, witness.Kill, witness.Kill, witness.CutPower, witness.Wipe, func() {})()
					witness.Start()
				}
			}
		}
		if isChosen(random, 70) {
			node.Start()
		} else {
			i.scheduleRepair(node.Start)
		}
		for _, peer := range peers[1:] {
			pick(random, i.pause, i.crash, func(peer *Node) { i.separateNodes([]*Node{peer}) }, func(*Node) {})(peer)
		}
		if isChosen(random, 30) {
			i.crash(lagging)
		}
	})
}

// isPublishedPosition reports whether message is the durable position that a store sends after each sync.
// Only its loss lets a short rollback pass a running witness.
func isPublishedPosition(message *wire.Message) bool {
	return message.GetEvidenceRequest() != nil && message.CallId == 0
}

// DeclareLost tells every running store that the one with storeID never returns.
func (c *Cluster) DeclareLost(storeID uint32) { c.declareLoss(&wire.DeclareLost{StoreId: storeID}) }

func (c *Cluster) declareLoss(loss *wire.DeclareLost) {
	request := &wire.StoreRequest{Operation: &wire.StoreRequest_DeclareLost{DeclareLost: loss}}
	var declare func(store *Node)
	declare = func(store *Node) {
		c.Operator.CallStore(store.Address, request, func(reply *wire.Message) {
			if reply.GetError().GetCode() == wire.Code_CODE_UNAVAILABLE && store.IsRunning() {
				c.After(100*time.Millisecond, func() { declare(store) })
			}
		})
	}
	for _, store := range c.GetNodes(0, RoleStore) {
		declare(store)
	}
}
