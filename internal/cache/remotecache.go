package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// remoteCache is one loop's connection to a cache of another cell. All caches of a fleet may forward to
// that one, so they space their writes when it is congested, as its clients do.
type remoteCache struct {
	loop       event.Loop
	peer       *rpc.Peer
	congestion rpc.CongestionEstimator
	// writeAt is the time of the latest write. Until it has passed, further requests join that write.
	writeAt time.Duration
}

// forwardRequest is like rpc.Peer.Call.
func (c *remoteCache) forwardRequest(request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) {
	now := c.loop.Now()
	if now > c.writeAt {
		c.writeAt = max(now, c.writeAt+c.congestion.GetSendInterval())
	}
	sentAt, isGet := c.writeAt, request.GetGet() != nil
	c.peer.CallWithin(request, sentAt-now, timeout, func(reply *wire.Message) {
		if isGet {
			c.congestion.RecordReply(reply, sentAt, c.loop.Now())
		}
		done(reply)
	})
}
