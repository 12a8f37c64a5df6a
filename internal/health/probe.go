package health

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Pinger is the part of rpc.Peer that a [Probe] needs.
type Pinger interface {
	Call(request *wire.Message, timeout time.Duration, done func(reply *wire.Message))
}

// Probe rates the link to a node by pings, for an observer whose heartbeats do not show whether it can dial that node.
// The zero value is a link that is not down.
type Probe struct {
	isPinging, isDown  bool
	downAt, nextPingAt time.Duration
}

// PingIfDue sends one ping at a time, and none for interval after an answer. It calls onResult once the probe has the result.
func (p *Probe) PingIfDue(getPeer func() Pinger, getNow func() time.Duration, interval, timeout time.Duration, onResult func()) {
	if p.isPinging || getNow() < p.nextPingAt {
		return
	}
	p.isPinging = true
	getPeer().Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, timeout, func(reply *wire.Message) {
		switch {
		case reply.GetError() == nil:
			*p = Probe{nextPingAt: getNow() + interval}
		case !p.isDown:
			*p = Probe{isDown: true, downAt: getNow()}
		}
		p.isPinging = false
		onResult()
	})
}

// IsDown reports whether the last ping has failed.
func (p *Probe) IsDown() bool { return p.isDown }

// GetDowntime returns for how long pings have been failing.
func (p *Probe) GetDowntime(now time.Duration) time.Duration {
	if !p.isDown {
		return 0
	}
	return now - p.downAt
}
