package store

import (
	"bytes"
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

func (s *Store) newEvidenceCollector() *recovery.Collector {
	return recovery.NewCollector(s.loop, recovery.Config{
		SkipTicks: countTicks(min(skipDelay, s.config.DeadTimeout)), GetIdentity: s.config.Identity.Get, Protector: s.protection.Protector,
		GetDurablePosition: s.getDurablePosition, CountSilentTicks: s.peers.CountSilentTicks, CheckDurablePosition: s.checkDurablePosition,
		RecordDurablePosition:  s.peers.RecordDurablePosition,
		GetControllerAddresses: s.link.GetControllerAddresses,
		CountDownTicks:         s.peers.CountDownTicks,
		IsWitnessRevoked:       s.peers.IsWitnessRevoked,
		IsWitnessQuorum:        witness.IsQuorum,
	})
}

func (s *Store) getDurablePosition() *wire.DurableLogPosition { return s.log.durablePosition }

// checkDurablePosition retires the store unless its disk has reached a durable position that it once advertised.
func (s *Store) checkDurablePosition(durablePosition *wire.DurableLogPosition, holderAddress string) (isReached bool) {
	if isReached = s.log.file.HasReached(durablePosition); !isReached {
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
	s.tickBaselines()
	s.protection.Tick()
	s.recovery.Tick()
	// A range that has lost its quorum must not keep the store from serving the others.
	if !s.hasRecovered && (s.recovery.CountInquiries() == 0 || s.tickCount > countTicks(s.config.DeadTimeout)) {
		s.hasRecovered = true
		s.link.ScheduleHeartbeat()
	}
	s.metrics.recoveringReplicas.Set(float64(s.recovery.CountInquiries()))
}

func (s *Store) handleEvidenceRequest(c call, request *wire.EvidenceRequest) {
	if request.WitnessAddress != "" {
		s.recovery.ForwardRequest(request, c.Reply)
		return
	}
	response := &wire.EvidenceResponse{
		StoreId: s.loop.GetIdentity().NodeID, BootEpoch: s.log.durablePosition.BootEpoch,
		DurablePosition: s.peers.GetDurablePosition(request.From.GetId()), IsDiskVerified: s.recovery.IsDiskVerified(),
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
				r.execute(r.HandleInquiry(request.From.Id))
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

// getFenceOfNewReplica admits the replica of d at once if its range is younger than the boot.
// Otherwise the store may have had it before, whether it now comes from a split or a snapshot.
func (s *Store) getFenceOfNewReplica(d *wire.Descriptor) recovery.Fence {
	if left := s.replicas.findBefore(d.StartKey); left != nil && bytes.Compare(d.StartKey, left.GetFence().EndKey) < 0 {
		return recovery.Fence{IsAdmitted: true, EndKey: left.GetFence().EndKey}
	}
	return recovery.Fence{}
}

// recoveringReplica implements recovery.Replica.
type recoveringReplica struct{ *localReplica }

func (r recoveringReplica) HandleCommittedDescriptor(d *wire.Descriptor) {
	r.execute(r.Replica.HandleCommittedDescriptor(d))
}

func (r recoveringReplica) SetFence(fence recovery.Fence) { r.execute(r.Replica.SetFence(fence)) }
func (r recoveringReplica) SendSnapshot(storeID uint32)   { r.execute(r.HandleReplicaMissing(storeID)) }
func (r recoveringReplica) HasLeader() bool               { return r.GetLeaderID() != 0 }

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
			waits = append(waits, recovery.Wait{Store: store, Veto: "it went down while another voter was absent"})
		}
		for _, store := range s.listUnwitnessedVoters(r) {
			waits = append(waits, recovery.Wait{Store: store, Veto: "a commit needs every voter while the range's witnesses do not answer"})
		}
	}
	return waits
}

func (s *Store) handleDeclareLost(c call, request *wire.DeclareLost) {
	reply := func(err error) {
		if err != nil {
			c.Fail(wire.Code_CODE_UNAVAILABLE, "save the loss of a node on %s: %v", s.self.Address, err)
		} else {
			c.Reply(&wire.Message{})
		}
	}
	switch storeID := request.GetStoreId(); {
	case storeID == 0:
		s.forgetWitness(request.GetWitnessAddress(), reply)
	case s.peers.IsLive(storeID):
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %d is not lost: %s exchanges heartbeats with it", storeID, s.self.Address)
	default:
		s.saveDeclaredLoss(storeID, true, func(err error) {
			if reply(err); s.peers.IsLive(storeID) { // It has returned meanwhile.
				s.withdrawDeclaredLoss(storeID)
			}
		})
	}
}

// forgetWitness lasts until a controller sends its list of witnesses.
func (s *Store) forgetWitness(address string, done func(err error)) {
	s.workers.Run(func() error {
		return s.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.WitnessAddresses = slices.DeleteFunc(identity.WitnessAddresses, func(other string) bool { return other == address })
			return identity
		})
	}, done)
}

// withdrawDeclaredLoss makes later restarts wait again for a store that has returned after all.
func (s *Store) withdrawDeclaredLoss(storeID uint32) {
	if slices.Contains(s.config.Identity.Get().LostStoreIds, storeID) {
		s.saveDeclaredLoss(storeID, false, func(err error) {
			s.logger.Warn("a store that was declared lost has returned", "store_id", storeID, "save_error", err)
		})
	}
}

func (s *Store) saveDeclaredLoss(storeID uint32, isLost bool, done func(err error)) {
	s.workers.Run(func() error {
		return s.config.Identity.Update(func(identity *wire.Identity) *wire.Identity {
			identity.LostStoreIds = slices.DeleteFunc(identity.LostStoreIds, func(id uint32) bool { return id == storeID })
			if isLost {
				identity.LostStoreIds = append(identity.LostStoreIds, storeID)
			}
			return identity
		})
	}, done)
}

// getRecoveryStatus sums up, per store, the local replicas that wait for it.
func (s *Store) getRecoveryStatus() *wire.RecoveryStatus {
	waits := s.recovery.ListWaits()
	for _, wait := range s.listBlockingVoters() {
		if !s.recovery.IsLost(wait.Store) {
			waits = append(waits, wait)
		}
	}
	status := &wire.RecoveryStatus{}
	for _, wait := range waits {
		index := slices.IndexFunc(status.Waits, func(sum *wire.RecoveryWait) bool { return sum.Store.EqualVT(wait.Store) })
		if index < 0 {
			index, status.Waits = len(status.Waits), append(status.Waits, &wire.RecoveryWait{Store: wait.Store})
		}
		sum := status.Waits[index]
		sum.RangeCount++
		sum.SkippedInMilliseconds = max(sum.SkippedInMilliseconds, uint32(int64(wait.TicksLeft)*tickInterval.Milliseconds()))
		sum.Veto = max(sum.Veto, wait.Veto)
	}
	return status
}
