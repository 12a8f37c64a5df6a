package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/liveness"
)

// This file connects the store and its replicas to package liveness.

func (s *Store) newPeerTracker(marks map[uint32]*wire.Mark) *liveness.Tracker {
	return liveness.NewTracker(s.loop, liveness.Config{
		Cell: s.config.Node.Cell, AbsenceTicks: countTicks(s.config.AbsenceDelay), Marks: marks, Logger: s.logger,
		GetSelf:                func() *wire.Member { return s.self },
		GetMark:                func() *wire.Mark { return s.log.mark },
		GetReachableWitnessIDs: func() []uint32 { return s.announcer.GetReachableIDs() },
		IsHealthy:              s.isHealthy,
		IsCorrupt:              s.isCorrupt,
		CheckMark:              s.checkMark,
		OnLivenessChange:       s.handleLivenessChange,
		OnLongDown:             s.handleLongDown,
		OnRosterChange:         func() { s.announcer.RecheckRevocations() },
		HandOffLeaderships:     s.handOffLeaderships,
	})
}

func (s *Store) handleBatch(conn event.Conn, batch *wire.StoreBatch) {
	for index, message := range s.peers.HandleBatch(conn, batch) {
		prefetchReplicas(batch.Messages, index, func(message **wire.RaftMessage) *replica { return s.replicas.get((*message).RangeId) })
		s.handleRaftMessage(batch.From.Id, message)
	}
}

// handleLivenessChange tells the ranges that the store shares with storeID. Quiescent ranges depend on
// it: they stay quiescent only for as long as no message between the two stores can have been lost.
func (s *Store) handleLivenessChange(storeID uint32, isLive bool) {
	if isLive {
		s.withdrawDeclaredLoss(storeID)
	}
	for _, r := range s.replicas.list() {
		member := routing.FindReplicaOnStore(r.descriptor(), storeID)
		switch {
		case member == nil || r.isStopped:
		case isLive:
			r.handlePeerUp()
		default:
			r.handlePeerDown(member)
		}
	}
}

// handleLongDown wakes the leaders that may now record the absence of storeID.
func (s *Store) handleLongDown(storeID uint32) {
	for _, r := range s.replicas.list() {
		if r.leader != nil && routing.FindReplicaOnStore(r.descriptor(), storeID) != nil {
			r.wake()
		}
	}
}

// handOffLeaderships lets a store that is only slow finish its repairs, which a transfer would abandon.
func (s *Store) handOffLeaderships(abandonsRepairs bool) (count int) {
	for _, r := range s.replicas.list() {
		l, witnesses := r.leader, r.descriptor().Witnesses
		if l == nil || l.isRepairing() && !abandonsRepairs {
			continue
		}
		// A successor without witnesses would hand the range straight back.
		successor := l.findBestFollower(func(member *wire.Replica) bool {
			return l.canSucceed(member) && !s.peers.IsDegraded(member.Store.Id) && !l.hasApplyBacklog(member) &&
				(len(witnesses) == 0 || s.peers.ReachesWitnessQuorum(member.Store.Id, witnesses))
		})
		if successor != nil {
			l.transferTo(successor)
			count++
		}
	}
	return count
}
