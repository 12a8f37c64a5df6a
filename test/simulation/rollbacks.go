package simulation

import (
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// A run either ends all its faults well within the stores' dead timeout, or has so short a timeout
// that restarted replicas often skip a silent voter. docs/guarantees.md excludes a skip after a
// rollback that the witnesses cannot reveal, so only the first kind of run has such rollbacks.
const (
	longDeadTimeout  = time.Minute
	shortDeadTimeout = 500 * time.Millisecond
)

// diskImage is the durable content of a store's disk at some time.
type diskImage struct {
	node     *Node
	identity *wire.Identity
	files    *vfs.MemFS
}

// rollBackStore saves an image of a store, and restores it after anything from one write to most of
// the run. Often one peer misses the writes in between, and the others are away when the store returns.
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
	image := diskImage{node, node.identity.Get(), node.SaveDisk()}
	age := i.Draw(simloop.Interval{Max: pick(random, 20*time.Millisecond, 200*time.Millisecond, time.Second, 3*time.Second)})
	i.scheduleRepairAfter(age, func() {
		if isLagging {
			setLagging(false)
		}
		if i.isStopped || node.isDestroyed || node.GetID() != image.identity.NodeId || !i.canRollBackStore(image.isRevealedByWitnesses()) {
			return
		}
		i.losses.recordRollback(node.GetID())
		node.RestoreDisk(image.files)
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

// canRollBackStore reports whether a store may now lose data and keep its ID.
func (i *injector) canRollBackStore(isRevealedByWitnesses bool) bool {
	return (isRevealedByWitnesses || i.options.Store.DeadTimeout == longDeadTimeout) && i.losses.checkLossBudget()
}

// canLoseWitnessDisk reports whether no rollback depends on the witnesses' durable positions.
func (i *injector) canLoseWitnessDisk() bool {
	return i.options.Store.DeadTimeout == longDeadTimeout ||
		!slices.ContainsFunc(i.losses.rolledBackIDs, func(id uint32) bool { return i.FindNode(id) != nil })
}

// isRevealedByWitnesses reports whether the image names witnesses, and all those of its cell have
// saved a durable position that it has not reached.
func (d diskImage) isRevealedByWitnesses() bool {
	directory := path.Join(dataDirectory, fmt.Sprintf("%s%016x", member.DataDirectoryPrefix, d.identity.Incarnation), "log")
	log, _, err := raftlog.Open(copyDisk(d.files, false), directory, raftlog.Retention{})
	if err != nil {
		return false
	}
	defer log.Close()
	isLater := func(saved *wire.StoreDurablePosition) bool {
		return saved.StoreId == d.identity.NodeId && !log.HasReached(saved.DurablePosition)
	}
	return len(d.identity.WitnessAddresses) > 0 && !slices.ContainsFunc(d.node.cluster.GetNodes(d.node.Cell, RoleWitness), func(witness *Node) bool {
		return witness.isDiskAltered || !slices.ContainsFunc(witness.identity.Get().StoreDurablePositions, isLater)
	})
}

// removeAwaitedStores does what "zephyr status" asks of an operator: it declares a store lost if
// that is gone for good and a range would otherwise wait for it for ever.
func (c *Cluster) removeAwaitedStores() {
	query := &wire.StoreRequest{Operation: &wire.StoreRequest_GetRecoveryStatus{GetRecoveryStatus: &wire.GetRecoveryStatus{}}}
	for _, store := range c.GetNodes(0, RoleStore) {
		c.Operator.CallStore(store.Address, query, func(reply *wire.Message) {
			for _, wait := range reply.GetRecoveryStatus().GetWaits() {
				if wait.Veto != "" && !slices.Contains(getAddresses(c.Nodes), wait.Store.Address) {
					c.logger.Info("remove", "target", wait.Store.Address, "veto", wait.Veto)
					c.declareLoss(&wire.DeclareLost{StoreId: wait.Store.Id, WitnessAddress: wait.Store.Address})
				}
			}
		})
	}
	c.After(5*time.Second, c.removeAwaitedStores)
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
