package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// A probe sends probePingCount pings, probeInterval apart. It counts pings, not clock time, so that
// a pause of this process is not held against the witness.
const (
	probePingCount = 8
	probeInterval  = 50 * time.Millisecond
)

// probeWitness revokes a witness that blocks a store's writes, unless it answers the controller.
//
// A new ID costs the cached entries of the witness's ranges. So silence alone is tolerated for half
// the dead timeout, and so is a witness that only the reporting store cannot reach.
func (m *membership) probeWitness(id uint32) {
	n := m.find(id)
	if n == nil || n.isStore() || n.IsRevoking || n.isProbing {
		return
	}
	n.isProbing = true
	peer, pingCount, hasAnswered := m.cell.stores.peers.GetMember(n.getMember()), 0, false
	sendPing := func() {
		pingCount++
		peer.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, probePingCount*probeInterval, func(reply *wire.Message) {
			hasAnswered = hasAnswered || reply.GetError() == nil
		})
	}
	sendPing()
	event.Every(m.cell.loop, probeInterval, func() bool {
		switch {
		case hasAnswered:
			n.isProbing = false
		case pingCount == probePingCount:
			n.isProbing = false
			m.retire(n, "it blocks writes and does not answer")
		default:
			sendPing()
		}
		return n.isProbing
	})
}
