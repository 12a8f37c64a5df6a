package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// pingInterval separates the pings to a node that answers them.
const pingInterval = 5 * time.Second

// fault is a defect of a node that sends heartbeats. It counts like silence of the same duration.
type fault struct {
	isActive  bool
	startedAt time.Duration // controller uptime
}

func (f *fault) update(isActive bool, now time.Duration) {
	if isActive != f.isActive {
		*f = fault{isActive: isActive, startedAt: now}
	}
}

func (f *fault) getDuration(now time.Duration) time.Duration {
	if !f.isActive {
		return 0
	}
	return now - f.startedAt
}

// describeFault returns "" if the node has none.
func (n *node) describeFault() string {
	switch {
	case n.diskFault.isActive:
		return "stalled by its disk"
	case n.dialFault.isActive:
		return "unreachable at its advertised address " + n.Node.Address
	}
	return ""
}

// checkReachability pings a node that has just sent a heartbeat, if a ping is due.
func (m *membership) checkReachability(n *node) {
	c := m.cell
	if n.isPinging || c.uptime < n.nextPingAt {
		return
	}
	n.isPinging = true
	c.stores.peers.GetMember(n.getMember()).Call(newPing(), c.config.SuspectTimeout, func(reply *wire.Message) {
		n.isPinging = false
		n.dialFault.update(reply.GetError() != nil, c.uptime)
		if reply.GetError() == nil {
			n.nextPingAt, n.isUnverified = c.uptime+pingInterval, false
		}
		if m.find(n.Id) == n {
			m.updateState(n)
		}
	})
}
