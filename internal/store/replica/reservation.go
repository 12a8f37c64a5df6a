package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// ReservePosition lets the witnesses record writes before they are in any log. It proposes an empty admin
// entry, and announces keyHashes for the position behind that. Once the leader can propose again, no
// read of those keys succeeds until that position is committed or lost for good. It requires CanPropose.
func (l *Leader) ReservePosition(keyHashes []uint64) Actions {
	r, d := l.replica, l.replica.GetSummary()
	index := r.log.GetLastIndex() + 1
	l.adminEntry, l.reservedPosition = &proposedAdminEntry{index: index}, routing.NewPosition(l.term, index+1)
	l.appendCommand(&wire.Command{})
	r.outbox.addAnnounce(index, &wire.Announcement{
		RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, Position: uint64(l.reservedPosition), KeyHashes: keyHashes,
	}, d.Witnesses)
	return r.getActions()
}

// GetReservedPosition returns the position of the last ReservePosition in this term, or 0.
func (l *Leader) GetReservedPosition() routing.Position { return l.reservedPosition }

// fillReservedPosition ends the wait of the reads if no write has taken the position.
func (l *Leader) fillReservedPosition() {
	if l.reservedPosition > l.replica.log.GetLastPosition() && l.CanPropose() {
		l.ProposeAdminCommand(rpc.IncomingCall{}, &wire.Command{})
	}
}
