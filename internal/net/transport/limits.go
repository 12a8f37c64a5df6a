package transport

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// clientConnectionBytes is the state of a connection with TLS and a datagram path, without its buffers.
	clientConnectionBytes = 8 << 10
	// clientReadPauseBytes is readPauseBytes for a client.
	clientReadPauseBytes = 64 << 10
	// An iteration stops reading clients once they have delivered maxClientWorkBytes, where each message
	// counts as its size and messageWorkBytes. Timers and peers then wait tens of milliseconds at most.
	maxClientWorkBytes = 2 << 20
	messageWorkBytes   = 32
	// activityResolution keeps most messages from writing to their lease.
	activityResolution = 100 * time.Millisecond
)

var errEvicted = errors.New("closed to free memory or a connection slot: the client was idle, or too slow to read or send")

// Limits bound what the connections of a listener can make the node hold. A client is any sender
// that is not a node.
type Limits struct {
	// Handshakes holds a connection until it is established. Nodes then leave all budgets, so clients
	// cannot keep them from connecting.
	Handshakes *budget.Budget
	// Clients holds the established connections of clients. If it is nil, they are treated like nodes.
	Clients *budget.Budget
	// ServesClients permits the requests of the client role.
	ServesClients bool
	// HostsControllers lets a node of an earlier release send the messages of rpc.IsPermittedToOutdatedPeer.
	HostsControllers bool
}

// clientState is the part of an inbound connection that only a client has.
type clientState struct {
	// The times at which the backlog and the partial frame began, or 0 without one.
	backlogStart, partialFrameStart time.Duration
	// blockedAt is the earlier of the two, as the lease knows it.
	blockedAt time.Duration
	// activeAt is the time of the last message that the lease knows of.
	activeAt time.Duration
}

// admit applies the limits to c, which its loop has not adopted yet.
func (l *Limits) admit(c *conn, accepted socket, source netip.Addr) (err error) {
	switch {
	case l.Clients == nil:
	case c.role == event.RoleNode || c.role == event.RoleAny && c.peerAddress != "": // Only nodes advertise an address.
		c.lease, c.isForwarder = l.Clients.NewPeerLease(), l.ServesClients
	default:
		c.decoder.policy = rpc.GetFramePolicy(c.role, l.ServesClients)
		budget.LimitUnsentOutput(int(accepted))
		c.lease, err = l.Clients.Open(source, clientConnectionBytes, func() { c.set.loop.Post(c.evict) })
	}
	return err
}

// isClient is false once the connection is closed.
func (c *conn) isClient() bool { return c.decoder.policy != nil }

// TryReserve implements event.Conn.
func (c *conn) TryReserve(byteCount int) bool { return c.lease.TryReserve(byteCount) }

// TryReserveUncontended implements event.Conn.
func (c *conn) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	return c.lease.TryReserveUncontended(byteCount)
}

// Release implements event.Conn.
func (c *conn) Release(byteCount int) { c.lease.Release(byteCount) }

// chargeBuffers tells the lease what the connection holds, and for a client since when.
func (c *conn) chargeBuffers() {
	if !c.isClient() && !c.isForwarder {
		return
	}
	byteCount := cap(c.frames) + cap(c.smallFrames) + c.backlog.Cap() + cap(c.decoder.payload) + cap(c.pendingInput)
	if c.tls != nil {
		byteCount += c.tls.stream.bufferBytes
	}
	if c.lease.SetBufferBytes(byteCount); !c.isClient() {
		return
	}

	state, now := &c.client, c.set.loop.now
	state.backlogStart = updateStart(state.backlogStart, c.backlog.Len() > 0, now)
	state.partialFrameStart = updateStart(state.partialFrameStart, c.decoder.headerLength > 0, now)
	blockedAt := state.backlogStart
	if blockedAt == 0 || state.partialFrameStart != 0 && state.partialFrameStart < blockedAt {
		blockedAt = state.partialFrameStart
	}
	if blockedAt != state.blockedAt {
		var since time.Time
		if state.blockedAt = blockedAt; blockedAt != 0 {
			since = clockOrigin.Add(blockedAt)
		}
		c.lease.SetBlockedSince(since)
	}
}

// updateStart returns since when a condition has held, or 0 if it does not.
func updateStart(start time.Duration, holds bool, now time.Duration) time.Duration {
	switch {
	case !holds:
		return 0
	case start == 0:
		return now
	default:
		return start
	}
}

// recordClientMessage records that a client has completed a frame of byteCount bytes.
func (c *conn) recordClientMessage(byteCount int, isInStream bool) {
	if isInStream {
		c.set.readLimit.streamCount++
	} else {
		c.set.readLimit.datagramCount++
	}
	c.set.clientWorkBytes += byteCount + messageWorkBytes
	c.client.partialFrameStart = 0
	if now := c.set.loop.now; now-c.client.activeAt >= activityResolution {
		c.client.activeAt = now
		c.lease.RecordActivity(clockOrigin.Add(now))
	}
}

func (c *conn) evict() {
	if c.backlog.Len() > 0 {
		c.socket.discardOutputOnClose()
	}
	c.refuse(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "%v", errEvicted), errEvicted)
}

// refuseFrame ends a connection whose input is invalid.
func (c *conn) refuseFrame(err error) {
	c.set.loop.config.Metrics.invalidFrames.Inc()
	reply := rpc.NewError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
	if forbidden, ok := errors.AsType[*rpc.ForbiddenFrameError](err); ok {
		reply = rpc.NewError(wire.Code_CODE_PERMISSION_DENIED, "%v", forbidden)
		reply.CallId = forbidden.CallID
	}
	c.refuse(reply, err)
}

// refuse sends reply if the socket accepts it at once, and fails the connection.
func (c *conn) refuse(reply *wire.Message, err error) {
	c.Send(reply)
	c.flush()
	c.fail(err)
}

// refuse sends reply and closes the socket, without involving a loop.
func (r *handshakeResult) refuse(reply *wire.Message) {
	defer r.socket.close()
	output, err := appendFrame(nil, reply, &bufferPool{})
	if err == nil && r.tls != nil {
		output, err = r.tls.encrypt(nil, output)
	}
	if err == nil {
		_, _ = r.socket.send(output) // It fails only if the client is gone.
	}
}

func (s *connSet) hasClientWorkLeft() bool { return s.clientWorkBytes < maxClientWorkBytes }

func (s *connSet) canReadClientStream() bool {
	return s.hasClientWorkLeft() && !s.readLimit.isReached(s.readLimit.streamCount, s.loop.now)
}

func (s *connSet) canReadClientDatagrams() bool {
	return s.hasClientWorkLeft() && !s.readLimit.isReached(s.readLimit.datagramCount, s.loop.now)
}

// handleInboundEvents starts with the first client that the last iteration left unread. The poller
// reports the sockets that stay ready in the same order each time.
func (s *connSet) handleInboundEvents(events []unix.EpollEvent) {
	firstIndex := s.firstInboundIndex
	for offset := range events {
		index := (firstIndex + offset) % len(events)
		couldRead := s.canReadClientStream()
		if s.handleEvent(events[index]); couldRead && !s.canReadClientStream() {
			s.firstInboundIndex = index + 1
		}
	}
	if len(events) > 0 {
		s.readLimit.finishRead(s.loop.now)
	}
	s.clientWorkBytes = 0 // The next iteration delivers pending input before its events.
}
