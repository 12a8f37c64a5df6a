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
	writes     writeLimiter
	reads      readLimiter
	congestion rpc.CongestionEstimator
	// writeAt is the time of the latest write. Until it has passed, further requests join that write.
	writeAt time.Duration
}

func newRemoteCache(loop event.Loop, peer *rpc.Peer) *remoteCache {
	return &remoteCache{loop: loop, peer: peer, writes: newWriteLimiter(peer), reads: newReadLimiter(&forwardedReadPolicy)}
}

// tryForwardWrite is like forwardRequest, unless account has its share of the writes in flight.
func (c *remoteCache) tryForwardWrite(account uint32, request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) bool {
	byteCount, admittedAt := request.SizeVT(), c.loop.Now()
	if !c.writes.tryAcquire(account, byteCount, admittedAt) {
		return false
	}
	c.forwardRequest(request, timeout, func(reply *wire.Message) {
		if code := reply.GetError().GetCode(); code != wire.Code_CODE_UNAVAILABLE && code != wire.Code_CODE_DEADLINE_EXCEEDED {
			c.writes.limit.RecordCompletion(writePolicy, admittedAt, c.loop.Now(), byteCount)
		}
		c.writes.release(account, byteCount)
		done(reply)
	})
	return true
}

// tryForwardRead is like tryForwardWrite for a read.
func (c *remoteCache) tryForwardRead(account uint32, request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) bool {
	admittedAt := c.loop.Now()
	if !c.reads.tryAcquire(account, admittedAt) {
		return false
	}
	var sentAt time.Duration
	c.forwardRequest(request, timeout, func(reply *wire.Message) {
		if reply.GetError() == nil {
			c.reads.recordReplies(1, admittedAt, sentAt, c.loop.Now())
		}
		c.reads.release(account)
		done(reply)
	})
	sentAt = c.writeAt
	return true
}

// forwardRequest is like rpc.Peer.Call, but waits for the reply until writeGracePeriod after timeout.
func (c *remoteCache) forwardRequest(request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) {
	now := c.loop.Now()
	if now > c.writeAt {
		c.writeAt = max(now, c.writeAt+c.congestion.GetSendInterval())
	}
	sentAt, isGet := c.writeAt, request.GetGet() != nil
	c.peer.CallWithGracePeriod(request, sentAt-now, timeout, writeGracePeriod, func(reply *wire.Message) {
		if isGet {
			c.congestion.RecordReply(reply, c.peer.GetPathRoundTrip(), sentAt, c.loop.Now())
		}
		done(reply)
	})
}
