package store

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file keeps the witnesses able to prove where the log of a range ends. Package recovery
// describes the protocol.

// maxBaselinesPerTick spreads the ReadIndex rounds that follow the restart of a witness.
const maxBaselinesPerTick = 256

// announceEntry adds the entry of action to the commit gate of l.
func (s *Store) announceEntry(l *leadership, action *replica.Announce) {
	r, announcement := l.replica, action.Announcement
	position := r.GetLog().GetPosition(action.Index)
	affectsReads := announcement != nil && len(action.Witnesses) > 0
	if !affectsReads {
		announcement = &wire.Announcement{RangeId: r.GetRangeID(), Position: uint64(position)}
	}
	if position.Term() < l.GetTerm() {
		announcement.LeaderTerm = l.GetTerm()
	}
	if affectsReads {
		s.holdAnnouncements()
		s.announcer.Announce(r.GetRangeID(), l.gate, action.Index, announcement, action.Witnesses)
	} else {
		s.announcer.AnnouncePosition(r.GetRangeID(), l.gate, action.Index, announcement, recovery.GetWitnesses(r.GetDescriptorBefore(action.Index)))
	}
}

// holdAnnouncements makes a busy store announce its entries after their sync. From the announcement until a replica
// has applied the entry, every read of its keys waits there, and so does every LIST of its range.
func (s *Store) holdAnnouncements() {
	if !s.log.rounds.IsAligned() {
		return
	}
	if release := s.announcer.Hold(batching.MaxAnnouncementDelay); release != nil {
		s.log.runAfterSync(release)
	}
}

// waiveWitnesses opens the gate for the entries that no read and no proof depends on, and reports whether there were any.
// A proof cannot deny one that every voter has, or from version 5 on one whose witnesses are all revoked. l may be nil.
func (l *leadership) waiveWitnesses() bool {
	if l == nil || !l.gate.IsWaivable() {
		return false
	}
	if l.gate.HasOnlyRevokedWitnesses() && clusterversion.GetRangeVersion(l.replica.GetDescriptor()) >= clusterversion.V5 {
		return l.gate.Waive(l.gate.GetWitnessedIndex() + 1)
	}
	return l.gate.Waive(l.GetUnanimousIndex())
}

// listUnwitnessedVoters returns the silent voters that keep an entry of r without a witness quorum from committing.
func (s *Store) listUnwitnessedVoters(r *localReplica) (stores []*wire.Member) {
	if r.leader == nil || !r.leader.gate.IsWaivable() || !r.leader.gateMonitor.IsStalled() {
		return nil
	}
	for _, voter := range r.ListCountedVoters() {
		if voter.Store.Id != s.self.Id && !s.peers.IsLive(voter.Store.Id) {
			stores = append(stores, voter.Store)
		}
	}
	return stores
}

// discardAcknowledgements passes over the quiescent leaders, which have committed their whole logs.
func (s *Store) discardAcknowledgements() {
	for _, r := range slices.Clone(s.scheduler.ticking) {
		if r.leader != nil {
			r.execute(r.leader.DiscardAcknowledgements())
		}
	}
}

func (s *Store) scheduleBaselines(witness *wire.Member) {
	for _, r := range s.replicas.list() {
		if r.leader != nil && slices.ContainsFunc(recovery.GetWitnesses(r.GetDescriptor()), witness.EqualVT) {
			s.baselineRangeIDs.Push(r.GetRangeID())
		}
	}
	s.tickBaselines() // Until a witness has its baseline, a restart beside a silent voter needs an operator.
}

func (s *Store) tickBaselines() {
	for _, rangeID := range s.baselineRangeIDs.Pop(maxBaselinesPerTick) {
		if r := s.replicas.get(rangeID); r != nil && r.leader != nil {
			s.sendBaseline(r.leader, r.GetDescriptor())
		}
	}
}

// sendBaseline tells the witnesses of d where the log ends.
func (s *Store) sendBaseline(l *leadership, d *wire.Descriptor) {
	if l.readIndex.isFull() {
		s.baselineRangeIDs.Push(d.RangeId)
	} else if send := s.announcer.PrepareBaseline(d.RangeId, recovery.GetWitnesses(d)); send != nil {
		s.readIndexBatcher.confirm(l, func(round confirmation) {
			if round.isConfirmed() {
				send(round.LastPosition)
			}
		})
	}
}

func (s *Store) handleRosterChange() {
	s.announcer.RecheckRevocations()
	for _, r := range s.replicas.list() {
		if r.leader != nil && r.leader.gate.RecheckFences(s.peers.IsWitnessFenced) {
			s.handleGateAdvance(r.GetRangeID(), r.leader.gate)
		}
		r.execute(r.HandleRosterChange())
	}
}

func haveSameWitnesses(a, b *wire.Descriptor) bool {
	return slices.EqualFunc(recovery.GetWitnesses(a), recovery.GetWitnesses(b), (*wire.Member).EqualVT)
}

// handleControllerResponse also gives the system ranges that this store leads their recovery witnesses.
func (s *Store) handleControllerResponse(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time) {
	s.handleHeartbeatResponse(response, sentSinceBoot, sentWallTime)
	if response.Roster == nil { // The response lists no members.
		return
	}
	for _, hosted := range s.controllers.hosted {
		hosted.leader.execute(hosted.leader.SetRecoveryWitnesses(response.RecoveryWitnesses))
	}
}
