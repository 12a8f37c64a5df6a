package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// skipDelay is the silence of a voter after which a restarted replica asks the witnesses instead. Safety
// does not depend on it. A skip costs an election, which a voter that is only restarting is not worth.
const skipDelay = 2 * time.Second

// recoveryHost connects the replicas to package recovery, and answers the recovery of other stores.
type recoveryHost struct {
	*resources
	recovery    *recovery.Manager
	peers       *liveness.Tracker
	log         *logWriter
	link        *member.Link
	controllers *controllerHost
	reporter    *reporter
	scheduler   *scheduler
	environment *replica.Environment
	witnesses   *witnessCoordinator
	rebuilder   *rebuilder
}

// queryUnknownWitness compares the disk with the durable position that the sender of heartbeat holds, if that is a
// witness of the cell which the disk does not list. It may have joined in a history that all stores have lost.
func (h *recoveryHost) queryUnknownWitness(heartbeat *wire.Heartbeat) {
	if node := heartbeat.GetNode(); node.GetRole() == wire.NodeRole_NODE_ROLE_WITNESS && node.Cell == h.config.Node.Cell && heartbeat.NodeId != 0 &&
		!slices.Contains(h.config.Identity.Get().WitnessAddresses, node.Address) {
		h.recovery.Probe(&wire.Member{Address: node.Address})
	}
}

func (h *recoveryHost) tick() {
	for _, wait := range h.listBlockingVoters() {
		h.recovery.Probe(wait.Store)
	}
	h.rebuilder.destroyFencedReplicas()
	h.witnesses.tickBaselines()
	h.recovery.Tick()
	// A range that has lost its quorum must not keep the store from serving the others.
	if !h.reporter.hasRecovered && (h.recovery.CountAttempts() == 0 || h.tickCount > countTicks(h.config.DeadTimeout)) {
		h.reporter.hasRecovered = true
		h.link.ScheduleHeartbeat()
	}
	h.metrics.recoveringReplicas.Set(float64(h.recovery.CountAttempts()))
}

func (h *recoveryHost) handleEvidenceRequest(c call, request *wire.EvidenceRequest) {
	if request.WitnessAddress != "" {
		h.recovery.ForwardRequest(request, c.Reply)
		return
	}
	response := &wire.EvidenceResponse{
		StoreId: h.loop.GetIdentity().NodeID, BootEpoch: h.log.durablePosition.BootEpoch,
		DurablePosition: h.peers.GetDurablePosition(request.From.GetId()), IsDiskVerified: h.recovery.IsDiskVerified(), SystemEpochs: h.controllers.epochs,
	}
	if request.NeedsAllDurablePositions {
		response.AllDurablePositions = h.peers.ListDurablePositions()
	}
	h.replicas.dropDeadLogs()
	for _, rangeID := range request.RangeIds {
		r := h.replicas.get(rangeID)
		switch {
		case r != nil && r.GetID() != 0:
			evidence := r.GetEvidence()
			evidence.IsSynced = h.log.isSynced(r.lastWrite)
			response.Replicas = append(response.Replicas, evidence)
			if request.From != nil {
				h.recovery.AddContact(rangeID, request.From)
				r.execute(r.HandleEvidenceRequest(request.From.Id))
			}
		case r != nil:
		case !h.replicas.hasUnclaimedLog(rangeID):
			response.Replicas = append(response.Replicas, &wire.ReplicaEvidence{RangeId: rangeID, Tombstone: h.replicas.tombstones[rangeID]})
		case !h.replicas.isReplaying():
			response.MissingRangeIds = append(response.MissingRangeIds, rangeID)
		}
	}
	c.Reply(&wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}})
}

// getConstraintOfNewReplica admits the replica of d at once if its range is younger than the boot.
// Otherwise the store may have had it before, whether it now comes from a split or a snapshot.
func (s *replicaSet) getConstraintOfNewReplica(d *wire.Descriptor) recovery.VoteConstraint {
	if left := s.findBefore(d.StartKey); left != nil {
		return left.GetVoteConstraint().GetConstraintAt(d.StartKey)
	}
	return recovery.VoteConstraint{}
}

// recoveringReplica implements recovery.Replica.
type recoveringReplica struct{ *localReplica }

func (r recoveringReplica) HandleCommittedDescriptor(d *wire.Descriptor) {
	r.execute(r.Replica.HandleCommittedDescriptor(d))
}

func (r recoveringReplica) SetVoteConstraint(constraint recovery.VoteConstraint) {
	r.execute(r.Replica.SetVoteConstraint(constraint))
}
func (r recoveringReplica) SendSnapshot(storeID uint32) { r.execute(r.HandleReplicaMissing(storeID)) }
func (r recoveringReplica) HasLeader() bool             { return r.GetLeaderID() != 0 }

func (h *recoveryHost) holdVote(r *localReplica, action replica.HoldVote) {
	candidate := h.self
	if action.CandidateStoreID != h.self.Id {
		if !h.peers.IsLive(action.CandidateStoreID) { // The vote could not be sent.
			return
		}
		candidate = h.peers.GetMember(action.CandidateStoreID)
	}
	h.recovery.HoldVote(recovery.Vote{
		RangeID: r.GetRangeID(), Term: action.Message.Term, Candidate: candidate, GetEvidence: r.GetEvidence,
		IsObsolete: func() bool { return r.IsStopped() || r.GetLeaderID() != 0 || r.GetLog().Term != action.Message.Term },
		Deliver:    func() { r.execute(r.DeliverMessage(&action.Message)) },
	})
}

// mayHaveLastCopy reports whether a replica has committed entries that its range has lost, or the other
// voters have not yet had the chance to show that.
func (h *recoveryHost) mayHaveLastCopy() bool {
	return h.recovery.ExpectsAnswers() || slices.ContainsFunc(h.replicas.list(), (*localReplica).IsDiverged)
}

// listBlockingVoters returns each store once per range that it blocks.
func (h *recoveryHost) listBlockingVoters() (waits []recovery.Wait) {
	for _, r := range h.scheduler.ticking {
		for _, store := range r.ListBlockingVoters() {
			waits = append(waits, recovery.Wait{
				Store: store, RangeID: r.GetRangeID(), BlockingReason: "it went down while another voter was absent",
			})
		}
		for _, store := range h.witnesses.listUnwitnessedVoters(r) {
			waits = append(waits, recovery.Wait{
				Store: store, RangeID: r.GetRangeID(), BlockingReason: "a commit needs every voter while the range's witnesses do not answer",
			})
		}
	}
	return waits
}

// getRecoveryStatus returns the nodes for which the local replicas wait.
func (h *recoveryHost) getRecoveryStatus() *wire.RecoveryStatus {
	waits := h.recovery.ListWaits()
	for _, wait := range h.listBlockingVoters() {
		if !h.recovery.IsLost(wait.Store) {
			waits = append(waits, wait)
		}
	}
	return recovery.SummarizeWaits(waits, tickInterval)
}
