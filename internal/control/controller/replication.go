package controller

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/health"
)

// reportedReplica is a store's last report of one replica. The zero value means that it has none.
type reportedReplica struct {
	descriptor          *wire.Descriptor
	isLeader, isStopped bool
	// leaderStoreID is 0 while the replica knows no leader. The route keeps the last one.
	leaderStoreID uint32
}

// summarizeReports sets the fields of summary that follow from the reports of the range's stores.
// foreignProbes, which may be nil, rates stores of other cells.
func summarizeReports(summary *placement.Range, route *wire.Route, findNode func(id uint32) *node, foreignProbes map[uint32]*health.Probe) {
	d := route.Range
	var leading reportedReplica
	if leader := findNode(route.LeaderStoreId); leader != nil {
		leading = leader.replicas[d.RangeId]
	}
	summary.IsConfigurationPending, summary.IsLeaderUnconfirmed = isConfigurationPending(d, findNode), !leading.isLeader || leading.isStopped
	isJoint := slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool { return replica.Role == wire.ReplicaRole_REPLICA_ROLE_OUTGOING })
	for _, replica := range d.Replicas {
		id := replica.Store.GetId()
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER {
			summary.Learners = append(summary.Learners, id)
		}
		if replica.IsAbsent {
			summary.AbsentStores = append(summary.AbsentStores, id)
		}
		if isJoint && routing.IsVoter(replica) && replica.Role != wire.ReplicaRole_REPLICA_ROLE_INCOMING {
			if summary.OldStores = append(summary.OldStores, id); routing.GetIssuingCell(id) != d.Cell && (foreignProbes[id] == nil || !foreignProbes[id].IsDown()) {
				summary.ForeignStores = append(summary.ForeignStores, id)
			}
		}
		if store := findNode(id); store != nil {
			// The descriptor may be from a survivor that has missed the removal of this voter.
			held := store.replicas[d.RangeId]
			if routing.IsVoter(replica) && !held.isStopped && !held.isLeader && held.leaderStoreID != 0 && held.leaderStoreID == route.LeaderStoreId {
				summary.Followers = append(summary.Followers, id)
			}
			if held.isStopped || summary.IsLeaderUnconfirmed && routing.IsVoter(replica) && store.replicas != nil && held.descriptor == nil {
				summary.StoppedStores = append(summary.StoppedStores, id)
			}
		}
	}
}

// isHeldByQuorum reports whether a quorum of d's voters work, and have applied d and nothing later.
// Every later change of the range needs one of them.
func (t *rangeTable) isHeldByQuorum(d *wire.Descriptor) bool {
	return routing.HasQuorum(d, func(replica *wire.Replica) bool {
		store := t.cell.members.find(replica.Store.GetId())
		return store != nil && store.hasCurrentReport() && store.replicas[d.RangeId].descriptor.GetGeneration() == d.Generation &&
			!store.replicas[d.RangeId].isStopped
	})
}

// isConfigurationPending reports whether d is a joint configuration, or one of its voters has not
// reported a descriptor with the same voters.
//
// A voter that has yet to apply the configuration counts votes by an earlier one, in which a
// replaced store may be needed for a majority. If the leader's disk were lost at that moment, the
// range would have no leader for good, although a majority of its new voters is intact.
func isConfigurationPending(d *wire.Descriptor, findNode func(id uint32) *node) bool {
	return slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool {
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER {
			return false
		}
		store := findNode(replica.Store.GetId())
		return replica.Role != wire.ReplicaRole_REPLICA_ROLE_VOTER || store == nil || !haveSameVoters(store.replicas[d.RangeId].descriptor, d)
	})
}

// haveSameVoters reports whether held, which may be nil, has the voters of d in the same roles.
func haveSameVoters(held, d *wire.Descriptor) bool {
	listVoters := func(d *wire.Descriptor) []*wire.Replica {
		return slices.DeleteFunc(slices.Clone(d.GetReplicas()), func(replica *wire.Replica) bool {
			return replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER
		})
	}
	return held == d || slices.EqualFunc(listVoters(held), listVoters(d), (*wire.Replica).EqualVT)
}

// reviewReports updates the summary of a range after a store has reported its replica.
func (t *rangeTable) reviewReports(rangeID uint64) {
	record := t.find(rangeID)
	if record == nil {
		return
	}
	previous, current := t.getSummary(record), &placement.Range{}
	summarizeReports(current, record.route, t.cell.members.find, nil)
	if previous.IsConfigurationPending != current.IsConfigurationPending || previous.IsLeaderUnconfirmed != current.IsLeaderUnconfirmed ||
		!slices.Equal(previous.StoppedStores, current.StoppedStores) || !slices.Equal(previous.Followers, current.Followers) {
		t.refresh(record)
	}
}

// isStoreInAppliedConfiguration reports whether a running replica still counts the votes of a store.
func (t *rangeTable) isStoreInAppliedConfiguration(storeID uint32) bool {
	return slices.ContainsFunc(t.cell.members.nodes, func(n *node) bool {
		if n.conn == nil || n.state == placement.Dead {
			return false
		}
		for _, held := range n.replicas {
			if !held.isStopped && routing.IsVoter(routing.FindReplicaOnStore(held.descriptor, storeID)) {
				return true
			}
		}
		return false
	})
}

// areAllReplicated examines every range, because the last assessment may predate a failure.
func (t *rangeTable) areAllReplicated() bool {
	topology := placement.NewTopology(t.cell.members.summarize())
	return !slices.ContainsFunc(t.summaries, func(summary *placement.Range) bool {
		return len(summary.Stores) > 0 && topology.AssessRange(summary, t.cell.getReplicaCount(), func(id uint32) bool {
			n := t.cell.members.find(id)
			return n != nil && n.hasCurrentReport()
		}).IsUnderReplicated
	})
}

// isNeeded reports whether a range may have a replica on a store. A retired store gives up its data,
// so a range whose descriptor no quorum confirms counts as needing every store.
func (t *rangeTable) isNeeded(storeID uint32) bool {
	c := t.cell
	assessment := c.scheduler.assessment
	return assessment == nil || assessment.Nodes[storeID].RangeCount > 0 || !c.coverage.isConfirmed() || c.ranges.isStoreNamed(storeID)
}

// isReported reports whether a working store has a replica of the range.
func (t *rangeTable) isReported(rangeID uint64) bool {
	return slices.ContainsFunc(t.cell.members.nodes, func(n *node) bool { return n.isWorking() && n.replicas[rangeID].descriptor != nil })
}
