package store

import (
	"cmp"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file connects the store and its replicas to package liveness.

func (s *Store) handleBatch(conn event.Conn, batch *wire.StoreBatch) {
	if !s.identity.adoptClusterVersion(clusterversion.Decode(batch.ClusterVersion)) {
		return
	}
	hasEntries := false
	for index, message := range s.peers.HandleBatch(conn, batch) {
		prefetchReplicas(batch.Messages, index, func(message **wire.RaftMessage) *localReplica { return s.replicas.get((*message).RangeId) })
		s.handleRaftMessage(batch.From.Id, message)
		hasEntries = hasEntries || len(message.Entries) > 0
	}
	if hasEntries {
		s.log.finishEntriesOf(batch.From.Id)
	}
	if batch.ToStoreId == s.self.Id {
		s.load.recordFollowerSamples(batch.ReadSamples)
	}
}

// copyHeartbeat returns nil for nil, or a copy that aliases no frame. The peer keeps it, and would otherwise keep the
// recycled buffer of the largest batch too. CloneVT would share the strings.
func copyHeartbeat(heartbeat *wire.StoreHeartbeat) *wire.StoreHeartbeat {
	if heartbeat == nil {
		return nil
	}
	copied := &wire.StoreHeartbeat{}
	encoded, err := heartbeat.MarshalVT()
	if err = cmp.Or(err, copied.UnmarshalVTUnsafe(encoded)); err != nil {
		panic(fmt.Sprintf("copy a decoded heartbeat: %v", err))
	}
	return copied
}

// handleRaftMessage finds the addressee of a message from another store.
func (s *Store) handleRaftMessage(fromStoreID uint32, message *wire.RaftMessage) {
	switch r := s.replicas.get(message.RangeId); {
	case r == nil || r.GetID() > message.To:
		isDestroyed := r != nil || s.replicas.tombstones[message.RangeId] >= message.To
		if !isDestroyed {
			s.preVotes.add(fromStoreID, message)
		}
		if notice := replica.NewNoReplicaNotice(message, isDestroyed); notice != nil {
			s.peers.SendNotice(fromStoreID, notice)
		}
	case r.GetID() < message.To: // The store was removed from the range and added again.
		if notice := replica.NewNoReplicaNotice(message, false); notice != nil {
			s.peers.SendNotice(fromStoreID, notice) // Only the descriptor of the snapshot shows whether r is a last copy.
		}
	default:
		if !r.CanCampaign() {
			s.recovery.AddContact(message.RangeId, s.peers.GetMember(fromStoreID))
		}
		r.execute(r.Receive(fromStoreID, message))
	}
}

func (s *Store) handleLivenessChange(storeID uint32, isLive bool) {
	if isLive {
		s.losses.withdrawDeclaredLoss(storeID)
		s.recovery.HandleStoreUp(storeID)
	}
	for _, r := range s.replicas.list() {
		r.execute(r.HandleLivenessChange(storeID, isLive))
	}
	s.sender.HandleLivenessChange()
	s.replicas.changed.Signal()
}

func (s *Store) handleAbsenceTimeout(storeID uint32) {
	for _, r := range s.replicas.list() {
		r.execute(r.HandleAbsenceTimeout(storeID))
	}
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
