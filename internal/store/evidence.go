package store

import (
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/witness"
)

// This file connects the store and its replicas to package recovery.

// skipDelay is the silence of a voter after which a restarted replica asks the witnesses instead. Safety
// does not depend on it. A skip costs an election, which a voter that is only restarting is not worth.
const skipDelay = 2 * time.Second

func (s *Store) newRecoveryManager() *recovery.Manager {
	return recovery.NewManager(s.loop, recovery.Config{
		SkipTicks: countTicks(min(skipDelay, s.config.DeadTimeout)), GetIdentity: s.config.Identity.Get,
		Holders: s.log.file.GetPositionHolders(), SaveHolders: s.savePositionHolders, OnProtected: s.protection.deliverMessages,
		RetainPeer: s.peers.RetainStore, ReleasePeer: s.peers.ReleaseStore,
		GetDurablePosition: s.getDurablePosition, CountSilentTicks: s.peers.CountSilentTicks, CheckDurablePosition: s.checkDurablePosition,
		LearnEpochs:            s.learnEpochs,
		RecordDurablePosition:  s.peers.RecordDurablePosition,
		GetControllerAddresses: s.link.GetControllerAddresses,
		CountDownTicks:         s.peers.CountDownTicks,
		IsWitnessRevoked:       s.peers.IsWitnessRevoked,
		IsWitnessQuorum:        witness.IsQuorum,
		TrySendToWitness:       s.announcer.TrySend,
	})
}

func (s *Store) getDurablePosition() *wire.DurableLogPosition { return s.log.durablePosition }

// checkDurablePosition retires the store unless its disk has reached a durable position that it once advertised.
func (s *Store) checkDurablePosition(durablePosition *wire.DurableLogPosition, holderAddress string) (isReached bool) {
	isReached = s.log.file.HasReached(durablePosition)
	if !isReached {
		s.retire(fmt.Sprintf("the disk is an old or damaged one: %s has seen it at boot epoch %d, sequence %d",
			holderAddress, durablePosition.BootEpoch, durablePosition.Sequence))
	}
	return isReached
}

// queryUnknownWitness compares the disk with the durable position that the sender of heartbeat holds, if that is a
// witness of the cell which the disk does not list. It may have joined in a history that all stores have lost.
func (s *Store) queryUnknownWitness(heartbeat *wire.Heartbeat) {
	if node := heartbeat.GetNode(); node.GetRole() == wire.NodeRole_NODE_ROLE_WITNESS && node.Cell == s.config.Node.Cell && heartbeat.NodeId != 0 &&
		!slices.Contains(s.config.Identity.Get().WitnessAddresses, node.Address) {
		s.recovery.Probe(&wire.Member{Address: node.Address})
	}
}

func (s *Store) tickRecovery() {
	for _, wait := range s.listBlockingVoters() {
		s.recovery.Probe(wait.Store)
	}
	s.destroyFencedReplicas()
	s.tickBaselines()
	s.recovery.Tick()
	// A range that has lost its quorum must not keep the store from serving the others.
	if !s.hasRecovered && (s.recovery.CountAttempts() == 0 || s.tickCount > countTicks(s.config.DeadTimeout)) {
		s.hasRecovered = true
		s.link.ScheduleHeartbeat()
	}
	s.metrics.recoveringReplicas.Set(float64(s.recovery.CountAttempts()))
}

func (s *Store) handleEvidenceRequest(c call, request *wire.EvidenceRequest) {
	if request.WitnessAddress != "" {
		s.recovery.ForwardRequest(request, c.Reply)
		return
	}
	response := &wire.EvidenceResponse{
		StoreId: s.loop.GetIdentity().NodeID, BootEpoch: s.log.durablePosition.BootEpoch,
		DurablePosition: s.peers.GetDurablePosition(request.From.GetId()), IsDiskVerified: s.recovery.IsDiskVerified(), SystemEpochs: s.controllers.epochs,
	}
	if request.NeedsAllDurablePositions {
		response.AllDurablePositions = s.peers.ListDurablePositions()
	}
	s.replicas.dropDeadLogs()
	for _, rangeID := range request.RangeIds {
		r := s.replicas.get(rangeID)
		switch {
		case r != nil && r.GetID() != 0:
			evidence := r.GetEvidence()
			evidence.IsSynced = s.log.isSynced(r.lastWrite)
			response.Replicas = append(response.Replicas, evidence)
			if request.From != nil {
				s.recovery.AddContact(rangeID, request.From)
				r.execute(r.HandleEvidenceRequest(request.From.Id))
			}
		case r != nil:
		case !s.replicas.hasUnclaimedLog(rangeID):
			response.Replicas = append(response.Replicas, &wire.ReplicaEvidence{RangeId: rangeID, Tombstone: s.replicas.tombstones[rangeID]})
		case !s.replicas.isReplaying():
			response.MissingRangeIds = append(response.MissingRangeIds, rangeID)
		}
	}
	c.Reply(&wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}})
}

// getConstraintOfNewReplica admits the replica of d at once if its range is younger than the boot.
// Otherwise the store may have had it before, whether it now comes from a split or a snapshot.
func (s *Store) getConstraintOfNewReplica(d *wire.Descriptor) recovery.VoteConstraint {
	if left := s.replicas.findBefore(d.StartKey); left != nil {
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

func (s *Store) holdVote(r *localReplica, action replica.HoldVote) {
	candidate := s.self
	if action.CandidateStoreID != s.self.Id {
		if !s.peers.IsLive(action.CandidateStoreID) { // The vote could not be sent.
			return
		}
		candidate = s.peers.GetMember(action.CandidateStoreID)
	}
	s.recovery.HoldVote(recovery.Vote{
		RangeID: r.GetRangeID(), Term: action.Message.Term, Candidate: candidate, GetEvidence: r.GetEvidence,
		IsObsolete: func() bool { return r.IsStopped() || r.GetLeaderID() != 0 || r.GetLog().Term != action.Message.Term },
		Deliver:    func() { r.execute(r.DeliverMessage(&action.Message)) },
	})
}

// mayHaveLastCopy reports whether a replica has committed entries that its range has lost, or the other
// voters have not yet had the chance to show that.
func (s *Store) mayHaveLastCopy() bool {
	return s.recovery.ExpectsAnswers() || slices.ContainsFunc(s.replicas.list(), (*localReplica).IsDiverged)
}

// listBlockingVoters returns each store once per range that it blocks.
func (s *Store) listBlockingVoters() (waits []recovery.Wait) {
	for _, r := range s.scheduler.ticking {
		for _, store := range r.ListBlockingVoters() {
			waits = append(waits, recovery.Wait{
				Store: store, RangeID: r.GetRangeID(), BlockingReason: "it went down while another voter was absent",
			})
		}
		for _, store := range s.listUnwitnessedVoters(r) {
			waits = append(waits, recovery.Wait{
				Store: store, RangeID: r.GetRangeID(), BlockingReason: "a commit needs every voter while the range's witnesses do not answer",
			})
		}
	}
	return waits
}

// getRecoveryStatus returns the nodes for which the local replicas wait.
func (s *Store) getRecoveryStatus() *wire.RecoveryStatus {
	waits := s.recovery.ListWaits()
	for _, wait := range s.listBlockingVoters() {
		if !s.recovery.IsLost(wait.Store) {
			waits = append(waits, wait)
		}
	}
	return recovery.SummarizeWaits(waits, tickInterval)
}
