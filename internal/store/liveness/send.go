package liveness

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// CanSend reports whether a message to storeID could be of use, and its connection has space. Appends
// are bulk messages.
func (t *Tracker) CanSend(storeID uint32, isBulk bool) bool {
	p := t.findPeer(storeID)
	return p != nil && p.isLive && t.config.IsHealthy() && !p.getOutbox(isBulk).isFull()
}

// CanSendCatchUp reports whether entries that are already committed may join the output to storeID. It requires CanSend.
func (t *Tracker) CanSendCatchUp(storeID uint32) bool {
	return t.findPeer(storeID).bulk.countUnsentBytes() < maxCatchUpBytes
}

// AddMessage queues a message with entries, and returns it for the caller to complete. It requires CanSend.
func (t *Tracker) AddMessage(storeID uint32, isBulk bool, entries []raft.Entry) *wire.RaftMessage {
	t.flusher.Schedule()
	p := t.findPeer(storeID)
	if len(entries) > 0 {
		// An idle store ticks rarely, so no other heartbeat may share the delay of these entries.
		p.isHeartbeatDue = p.isHeartbeatDue || p.replicationTicksLeft == 0
		p.replicationTicksLeft = replicationTicks
	}
	return p.getOutbox(isBulk).addMessage(entries)
}

// SendNotice queues a message that is not one of Raft's, or drops it unless CanSend.
func (t *Tracker) SendNotice(storeID uint32, notice *wire.RaftMessage) {
	if t.CanSend(storeID, false) {
		t.flusher.Schedule()
		t.findPeer(storeID).control.addNotice(notice)
	}
}

// SendReadSample queues sample for the leader of its range, or drops it unless CanSend.
func (t *Tracker) SendReadSample(storeID uint32, sample *wire.ReadSample) {
	if t.CanSend(storeID, true) {
		t.flusher.Schedule()
		t.findPeer(storeID).bulk.addSample(sample)
	}
}

// AnnounceStop tells the peers that the store accepts no more leaderships.
func (t *Tracker) AnnounceStop() {
	t.isStopping = true
	t.sendHeartbeats()
}

func (t *Tracker) sendHeartbeat(p *peer) {
	p.isHeartbeatDue = true
	t.flusher.Schedule()
}

func (t *Tracker) sendHeartbeats() {
	for _, p := range t.ordered {
		t.sendHeartbeat(p)
	}
}

// flush sends what this iteration has queued.
func (t *Tracker) flush() {
	if t.isClosed {
		return
	}
	for _, p := range t.ordered {
		if p.isHeartbeatDue || len(p.control.messages) > 0 {
			t.setBatchHeader(p, false)
			if p.isHeartbeatDue {
				p.control.batch.Heartbeat, p.isHeartbeatDue = t.newHeartbeat(p), false
			}
			p.control.flush()
		}
		if p.bulk.byteCount > 0 {
			t.setBatchHeader(p, true)
			p.bulk.flush()
		}
	}
}

func (t *Tracker) setBatchHeader(p *peer, isBulk bool) {
	header, durablePosition := &p.getOutbox(isBulk).batch, t.config.GetDurablePosition()
	*header = wire.StoreBatch{From: t.config.GetSelf(), ToStoreId: p.member.Id, BootEpoch: durablePosition.BootEpoch, IsBulk: isBulk}
	header.ClusterVersion = t.loop.GetIdentity().ClusterVersion.Encode()
	if p.hasConfirmed && t.config.CanAdvertisePosition() { // Sent any earlier, it could replace the proof of a rollback.
		header.DurablePosition = durablePosition
	}
}

func (t *Tracker) newHeartbeat(p *peer) *wire.StoreHeartbeat {
	heartbeat := &wire.StoreHeartbeat{
		ReceiverBootEpoch: p.bootEpoch, ReceiverDurablePosition: t.GetDurablePosition(p.member.Id),
		IsHealthy: t.config.IsHealthy(), IsStopping: t.isStopping,
		SharesRange: p.rangeCount > 0, IsReplicating: p.replicationTicksLeft > 0,
		ReachableWitnessIds: t.config.GetReachableWitnessIDs(), Roster: t.rosters[t.config.Cell], DiskShortage: t.diskShortage,
		HasPositionHolders: t.config.HasPositionHolders(),
		LiveStoreIds:       t.liveStoreIDs,
	}
	t.config.Monitor.FillHeartbeat(heartbeat, p.link, t.loop.Now(), t.loop.WallTime())
	return heartbeat
}
