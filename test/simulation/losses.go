package simulation

import (
	"slices"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// lossTracker keeps the stores that have lost their data to a minority of every range.
//
// It reads the applied state in the stores' memory. Their reports to the controller would not do:
// a move can finish while its reports are delayed.
type lossTracker struct {
	cluster *Cluster
	// lostStoreIDs are the stores whose data was destroyed and may not have been rebuilt yet.
	lostStoreIDs []uint32
	totalCount   int

	// applied holds the newest descriptor that each store has ever applied for a range. A store
	// that restarts replays up to it, because it has synced the commit index of that entry.
	applied map[replicaKey]*wire.Descriptor
	// ranges holds the newest of those descriptors for each key.
	ranges *routing.Table
}

type replicaKey struct {
	rangeID uint64
	storeID uint32
}

func newLossTracker(c *Cluster) *lossTracker {
	return &lossTracker{cluster: c, applied: map[replicaKey]*wire.Descriptor{}, ranges: routing.NewTable()}
}

func (t *lossTracker) recordLoss(storeID uint32) {
	t.lostStoreIDs = append(t.lostStoreIDs, storeID)
	t.totalCount++
}

// checkRetirement fails the run if the store with storeID has given up an intact disk, unless the
// controller has told it to and no range has a voter on it.
func (t *lossTracker) checkRetirement(node *Node, storeID uint32, cause error) {
	if node.isDiskAltered || storeID == 0 {
		return
	}
	if !strings.Contains(cause.Error(), "controller has replaced it") {
		t.cluster.Failf("%s has given up an intact disk: %w", node.Name, cause)
	}
	for _, other := range t.cluster.Nodes {
		if other != node {
			t.recordAppliedState(other)
		}
	}
	t.ranges.Ascend(nil, func(route *wire.Route) bool {
		if routing.IsVoter(routing.FindReplicaOnStore(route.Range, storeID)) {
			t.cluster.Failf("%s has given up an intact disk with a voter of %s", node.Name, formatDescriptor(route.Range))
		}
		return true
	})
}

// recordAppliedState must be called before a store stops. It ignores other nodes.
func (t *lossTracker) recordAppliedState(node *Node) {
	if !node.IsRunning() || node.store == nil {
		return
	}
	for _, d := range node.store.ListDescriptors() {
		if key := (replicaKey{d.RangeId, node.GetID()}); d.Generation > t.applied[key].GetGeneration() {
			t.applied[key] = d
			t.ranges.Update(&wire.Route{Range: d})
		}
	}
}

// checkLossBudget forgets the lost stores that have been rebuilt, and reports whether
// one more lost store is still a minority of every range.
func (t *lossTracker) checkLossBudget() bool {
	for _, node := range t.cluster.Nodes {
		t.recordAppliedState(node)
	}
	t.lostStoreIDs = slices.DeleteFunc(t.lostStoreIDs, t.isRebuilt)
	return len(t.lostStoreIDs) < t.cluster.options.ReplicationFactor/2
}

// isRebuilt reports whether every replica has applied a descriptor without the lost store. Until
// then some replica needs a quorum that counts it.
func (t *lossTracker) isRebuilt(lostStoreID uint32) bool {
	if node := t.cluster.FindNode(lostStoreID); node != nil && node.hasDamagedFile() {
		return false
	}
	isRebuilt := true
	t.ranges.Ascend(nil, func(route *wire.Route) bool {
		isRebuilt = !slices.ContainsFunc(route.Range.Replicas, func(replica *wire.Replica) bool {
			applied := t.applied[replicaKey{route.Range.RangeId, replica.Store.Id}]
			return applied == nil || replica.Store.Id == lostStoreID || routing.FindReplicaOnStore(applied, lostStoreID) != nil
		})
		return isRebuilt
	})
	return isRebuilt
}
