package liveness

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// HandleBatch processes the header and the heartbeat of batch. It returns batch.Messages, or nil if
// the store must ignore them.
func (t *Tracker) HandleBatch(conn event.Conn, batch *wire.StoreBatch) []*wire.RaftMessage {
	if batch.ToStoreId == 0 || !t.isSelf(batch.ToStoreId) || batch.From.GetId() == 0 || batch.From.Id == batch.ToStoreId {
		return nil
	}
	isNeeded := batch.Heartbeat.GetSharesRange() || len(batch.Messages) > 0
	if !isNeeded && t.findPeer(batch.From.Id) == nil {
		return nil
	}
	p := t.getOrAddPeer(batch.From)
	if batch.BootEpoch < p.bootEpoch {
		return nil // A late acknowledgement could promise more than the peer's disk now has.
	}
	if batch.BootEpoch > p.bootEpoch {
		p.bootEpoch = batch.BootEpoch
		t.markSilent(p)
	}
	if !batch.IsBulk {
		p.inbound = conn
		p.link.RecordMessage()
	}
	if isNeeded {
		p.unneededTicks = 0
	}
	if batch.DurablePosition != nil {
		t.RecordDurablePosition(p.member.Id, batch.DurablePosition)
	}
	if batch.Heartbeat != nil {
		t.handleHeartbeat(p, batch.Heartbeat)
	}
	if !p.isLive || !t.config.IsHealthy() {
		return nil
	}
	return batch.Messages
}

func (t *Tracker) handleHeartbeat(p *peer, heartbeat *wire.StoreHeartbeat) {
	// An earlier boot that the disk lacks may have been one from an old image, which advertised no position and
	// promised nothing. A later one makes the peer ignore this store for good.
	bootEpoch := t.config.GetDurablePosition().BootEpoch
	if !t.config.CheckDurablePosition(heartbeat.ReceiverDurablePosition, p.member.Address) || heartbeat.ReceiverBootEpoch > bootEpoch &&
		!t.config.CheckDurablePosition(&wire.DurableLogPosition{BootEpoch: heartbeat.ReceiverBootEpoch}, p.member.Address) {
		return
	}
	hasSeenBoot := heartbeat.ReceiverBootEpoch == bootEpoch
	if p.link.GetHeartbeat() == nil {
		t.sendHeartbeat(p)
	}
	if p.link.GetHeartbeat().GetHasPositionHolders() && !heartbeat.HasPositionHolders {
		t.RepeatAbsenceTimeouts()
	}
	p.hasConfirmed = p.hasConfirmed || hasSeenBoot
	p.link.RecordHeartbeat(heartbeat, t.loop.WallTime())
	t.LearnRoster(heartbeat.Roster)
	t.setLive(p, heartbeat.IsHealthy && heartbeat.HasReceivedHeartbeat && hasSeenBoot)
}

// HandleClose suspects the peer whose control connection is the inbound conn, if there is one.
func (t *Tracker) HandleClose(conn event.Conn) {
	for _, p := range t.ordered {
		if p.inbound == conn {
			t.markSilent(p)
		}
	}
}
