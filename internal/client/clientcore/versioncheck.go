package clientcore

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// callWithVersionCheck sends the request of a, unless the cache's release lacks the call or one of its fields. A
// cache of version 4 would ignore such a field, and so apply a conditional write without its condition.
func (c *cacheConn) callWithVersionCheck(a *attempt, timeout time.Duration) {
	o := a.operation
	if o.minVersion <= max(clusterversion.Oldest, c.peer.GetVersion()) {
		c.peer.Call(&o.message, timeout, a.handleReply)
		return
	}
	// Only an established connection has a version. The reply to a ping arrives on one.
	c.peer.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, timeout, func(reply *wire.Message) {
		switch {
		case reply.GetError() != nil:
			a.handleReply(reply)
		case a.operation == nil || o.isCanceled:
			a.handleReply(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the operation has ended before its request was sent"))
		case c.peer.GetVersion() < o.minVersion:
			a.handleReply(rpc.WrapError(clusterversion.Require(c.peer.GetVersion(), o.minVersion, "the call "+o.method.Name+" or one of its fields")))
		default:
			o.message.MayBeLost = a.mayBeLost
			c.peer.Call(&o.message, max(a.sentAt+timeout-c.loop.Now(), time.Millisecond), a.handleReply)
		}
	})
}
