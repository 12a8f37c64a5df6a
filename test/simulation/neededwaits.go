package simulation

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// The operator of the random runs does not take the word of a status. It removes a destroyed node only in one
// of the states in which docs/guarantees.md requires a wait, so any other wait fails the run.

// removeAwaitedStores repeats until the run ends.
func (c *Cluster) removeAwaitedStores() {
	query := &wire.StoreRequest{Operation: &wire.StoreRequest_GetRecoveryStatus{GetRecoveryStatus: &wire.GetRecoveryStatus{}}}
	for _, store := range c.GetNodes(0, RoleStore) {
		c.Operator.CallStore(store.Address, query, func(reply *wire.Message) {
			for _, wait := range reply.GetRecoveryStatus().GetWaits() {
				if wait.BlockingReason != "" && !slices.Contains(getAddresses(c.Nodes), wait.Store.Address) {
					c.removeIfNeeded(store, wait)
				}
			}
		})
	}
	c.After(5*time.Second, c.removeAwaitedStores)
}

func (c *Cluster) removeIfNeeded(waiting *Node, wait *wire.RecoveryWait) {
	request := &wire.EvidenceRequest{}
	for _, d := range waiting.store.ListDescriptors() {
		request.RangeIds = append(request.RangeIds, d.RangeId)
	}
	c.collectEvidence(request, func(evidence clusterEvidence) {
		reason := evidence.explainWait(waiting, wait.Store)
		c.logger.Info("a store waits for a destroyed node", "store", waiting.Name, "target", wait.Store.Address, "blocking_reason", wait.BlockingReason, "reason", reason)
		if reason != "" {
			c.declareLoss(&wire.DeclareLost{StoreId: wait.Store.Id, WitnessAddress: wait.Store.Address})
		}
	})
}

// clusterEvidence has the answers of the running stores and witnesses.
type clusterEvidence []nodeEvidence

type nodeEvidence struct {
	*wire.EvidenceResponse
	node *Node
}

func (c *Cluster) collectEvidence(request *wire.EvidenceRequest, done func(clusterEvidence)) {
	nodes := slices.Concat(c.GetNodes(0, RoleStore), c.GetNodes(0, RoleWitness))
	var evidence clusterEvidence
	remainingCount := len(nodes)
	for _, node := range nodes {
		c.Operator.stores.Get(node.Address).Call(&wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: request}}, operatorTimeout, func(reply *wire.Message) {
			if response := reply.GetEvidenceResponse(); response != nil {
				evidence = append(evidence, nodeEvidence{response.CloneVT(), node})
			}
			if remainingCount--; remainingCount == 0 {
				done(evidence)
			}
		})
	}
}

// find returns the zero value unless member runs. The ID 0 matches any ID.
func (e clusterEvidence) find(member *wire.Member) nodeEvidence {
	for _, answer := range e {
		if answer.node.Address == member.Address && (member.Id == 0 || member.Id == answer.node.GetID()) {
			return answer
		}
	}
	return nodeEvidence{}
}

func (a nodeEvidence) findReplica(rangeID uint64) *wire.ReplicaEvidence {
	for _, replica := range a.GetReplicas() {
		if replica.RangeId == rangeID {
			return replica
		}
	}
	return nil
}

// explainWait returns why waiting cannot safely go on without destroyed, or "".
func (e clusterEvidence) explainWait(waiting *Node, destroyed *wire.Member) string {
	if destroyed.Id == 0 {
		return e.explainWitnessWait(waiting)
	}
	goneHolderIDs := slices.DeleteFunc(slices.Clone(waiting.allHolderIDs), func(id uint32) bool { return waiting.cluster.FindNode(id) != nil })
	if slices.Contains(goneHolderIDs, destroyed.Id) && 2*len(goneHolderIDs) > routing.PositionHolderCount {
		return "three of the store's position holders have lost their disks"
	}
	for _, own := range e.find(waiting.GetMember()).GetReplicas() {
		for _, d := range e.listConfigurations(own.RangeId) {
			if !routing.IsVoter(routing.FindReplicaOnStore(d, destroyed.Id)) {
				continue
			}
			if reason := e.explainRangeWait(waiting, d); reason != "" {
				return reason
			}
		}
	}
	return ""
}

func (e clusterEvidence) explainWitnessWait(waiting *Node) string {
	addresses, positionCount := waiting.identity.Get().WitnessAddresses, 0
	hasVoter := func(replicas []*wire.ReplicaEvidence, store *Node) bool {
		return slices.ContainsFunc(replicas, func(replica *wire.ReplicaEvidence) bool {
			return replica.Committed != nil && routing.IsVoter(routing.FindReplicaOnStore(replica.Committed, store.GetID()))
		})
	}
	for _, answer := range e {
		// A removed learner may still name the waiting store, which asks only the voters of its own replicas.
		if answer.IsDiskVerified && answer.node.Cell == waiting.Cell && hasVoter(answer.Replicas, waiting) && hasVoter(e.find(waiting.GetMember()).GetReplicas(), answer.node) {
			return ""
		}
		if slices.Contains(addresses, answer.node.Address) && slices.ContainsFunc(answer.node.identity.Get().StoreDurablePositions,
			func(saved *wire.StoreDurablePosition) bool { return saved.StoreId == waiting.GetID() }) {
			positionCount++
		}
	}
	if 2*positionCount > len(addresses) {
		return ""
	}
	return "the store's peers have restarted too, and no majority of the witnesses has a durable position"
}

// listConfigurations returns the newest committed descriptor of a range, and the later ones in any log.
func (e clusterEvidence) listConfigurations(rangeID uint64) (descriptors []*wire.Descriptor) {
	var generation uint64
	for _, answer := range e {
		if replica := answer.findReplica(rangeID); replica.GetCommitted() != nil {
			descriptors = append(append(descriptors, replica.Committed), replica.Uncommitted...)
			generation = max(generation, replica.Committed.Generation)
		}
	}
	return slices.DeleteFunc(descriptors, func(d *wire.Descriptor) bool { return d.Generation < generation })
}

func (e clusterEvidence) explainRangeWait(waiting *Node, d *wire.Descriptor) string {
	if !routing.HasQuorum(d, func(replica *wire.Replica) bool { return !replica.IsAbsent && e.find(replica.Store).node != nil }) {
		return "the running voters that are not absent are no majority"
	}
	var logEnd uint64
	for _, replica := range d.Replicas {
		logEnd = max(logEnd, e.find(replica.Store).findReplica(d.RangeId).GetLastPosition())
	}
	witnesses, commitCount, proofCount := d.Witnesses, routing.WitnessQuorum, routing.WitnessQuorum
	if routing.IsSystem(d) {
		witnesses, commitCount, proofCount = d.RecoveryWitnesses, 1, routing.WitnessCount
	}
	runningCount, informedCount := 0, 0
	for _, witness := range witnesses {
		if answer := e.find(witness); answer.node != nil {
			runningCount++
			if known := answer.findReplica(d.RangeId); known.GetIsComplete() && known.LastPosition <= logEnd {
				informedCount++
			}
		}
	}
	switch {
	case len(witnesses) > 0 && runningCount < commitCount:
		return "too few witnesses run for a commit without every voter"
	case waiting.hasRestarted && informedCount < proofCount:
		return "the store has restarted, and too few witnesses know that the running logs are complete"
	}
	return ""
}
