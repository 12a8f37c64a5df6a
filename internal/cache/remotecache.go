package cache

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// remoteCache is one loop's connection to another cache.
type remoteCache struct {
	loop   event.Loop
	peer   *rpc.Peer
	sender *admission.Sender[pendingCall]
}

func newRemoteCache(loop event.Loop, peer *rpc.Peer) *remoteCache {
	return &remoteCache{loop: loop, peer: peer, sender: newSender(loop, peer)}
}

// forwardRequest sends request, the current attempt of o, once there is credit, and calls done with the reply. It
// sheds o if the wait is too long.
func (c *remoteCache) forwardRequest(o *operation, request *wire.Message, done func(reply *wire.Message)) {
	send := func(ticket admission.Ticket) {
		c.peer.CallWithGracePeriod(request, 0, o.deadline-c.loop.Now(), writeGracePeriod, func(reply *wire.Message) {
			c.sender.Settle(&ticket, admission.ReadGrant(reply))
			done(reply)
		})
	}
	work := o.getWork(uint32(o.method.Kind))
	if ticket, isSpent := c.sender.TrySpend(work); isSpent {
		send(ticket)
	} else {
		o.awaitCredit(c.sender, work, send, o.shed)
	}
}
