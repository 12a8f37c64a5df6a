package simloop

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// socketBufferBytes is how much the network accepts from a connection without delivering it.
const socketBufferBytes = 256 << 10

var (
	errRefused = syscall.ECONNREFUSED
	errReset   = errors.New("connection reset by peer")
)

type segmentKind uint8

const (
	segmentMessage segmentKind = iota
	segmentOpen
	segmentClose
)

type segment struct {
	// mayBeLost lets the segment leave a Machine in a datagram.
	mayBeLost bool
	kind      segmentKind
	frame     []byte
	sentAt    time.Duration
	arrivesAt time.Duration
}

// conn is one end of a connection, and owns the segments that it has sent.
type conn struct {
	id      uint64
	loop    *Loop
	handler event.Handler
	link    *link
	// remote is the other end. It is nil until the connection has been accepted.
	remote   *conn
	isClosed bool
	// isOutputDiscarded means that only the close arrives. See World.DiscardsBlockedOutput.
	isOutputDiscarded bool
	// closeError is the cause of an abort that the handler is yet to receive.
	closeError error

	isDialer       bool
	expectedNodeID uint32
	// binding is nil until the connection has been accepted. The handshake takes no time.
	binding *event.Binding
	// acceptDeadline is set while the dial waits for the Machine of the acceptor.
	acceptDeadline time.Duration
	// pathRoundTrip is set when a dialer's connection is accepted.
	pathRoundTrip time.Duration

	// deliveredAt is the time of the last message of an inbound connection.
	deliveredAt time.Duration
	// heldMessages wait for the next Send, or for their timer.
	heldMessages []*wire.Message

	// lossPenaltyEnd is when the connection sends datagrams again after a Machine has dropped one.
	lossPenaltyEnd time.Duration

	unflushed []segment
	// queuedPacketCount counts the flushed packets that wait for the Machine of either end.
	queuedPacketCount int
	// flow holds the flushed segments that wait for bandwidth.
	flow flow
	// inFlight is in order of arrival. While it is not empty, either a call of deliverSegments is
	// scheduled or link.blockedConns holds this connection.
	inFlight      []segment
	inFlightBytes int
}

func newConn(id uint64, loop *Loop, remoteAddress string, handler event.Handler) *conn {
	p := loop.process
	c := &conn{id: id, loop: loop, handler: handler, link: p.world.getLink(p.address, remoteAddress), isClosed: p.isCrashed}
	p.conns = append(p.conns, c)
	return c
}

func (c *conn) SendWithin(message *wire.Message, delay time.Duration) {
	if delay <= 0 {
		c.Send(message)
		return
	}
	c.heldMessages = append(c.heldMessages, message.CloneVT())
	c.loop.After(delay, c.sendHeldMessages)
}

func (c *conn) sendHeldMessages() {
	for _, message := range c.heldMessages {
		c.sendMessage(message)
	}
	c.heldMessages = nil
}

func (c *conn) Send(message *wire.Message) {
	c.sendHeldMessages()
	c.sendMessage(message)
}

func (c *conn) sendMessage(message *wire.Message) {
	if c.isClosed {
		return
	}
	faults := c.loop.process.world.datagrams
	mayBeLost := faults != nil && message.MayBeLost && c.remote != nil
	if mayBeLost && !c.hasMachine() {
		c.sendDatagram(encodeFrame(message), faults)
		return
	}
	c.appendSegment(segment{kind: segmentMessage, frame: encodeFrame(message), mayBeLost: mayBeLost})
}

func (c *conn) hasMachine() bool { return c.loop.process.machine != nil || c.getRemoteMachine() != nil }

func (c *conn) TryDatagrams() bool {
	return c.loop.process.world.datagrams != nil && c.loop.process.world.now >= c.lossPenaltyEnd
}

func (c *conn) GetPathRoundTrip() time.Duration { return c.pathRoundTrip }

// IsHandshaking implements event.Conn. Only an acceptor with a Machine makes a dialer wait.
func (c *conn) IsHandshaking() bool { return c.loop.process.world.now < c.acceptDeadline }

func (c *conn) BufferedBytes() int { return max(0, c.inFlightBytes-socketBufferBytes) }

// TryReserve implements event.Conn. A simulated process has no memory budget.
func (c *conn) TryReserve(int) bool { return true }

// TryReserveUncontended implements event.Conn.
func (c *conn) TryReserveUncontended(int) (freeBytes int, isReserved bool) { return 0, true }

func (c *conn) Release(int) {}

func (c *conn) Role() event.Role { return event.RoleAny }

func (c *conn) Close() {
	c.closeError = nil
	if !c.isClosed {
		c.isOutputDiscarded = c.loop.process.world.DiscardsBlockedOutput && c.isDialer && c.link.isBlocked
		c.sendHeldMessages()
		c.appendSegment(segment{kind: segmentClose})
		c.markClosed()
		c.flush()
	}
}

func (c *conn) markClosed() {
	c.isClosed = true
	p := c.loop.process
	p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == c })
}

func (c *conn) appendSegment(s segment) {
	if c.isClosed {
		return
	}
	if len(c.unflushed) == 0 {
		c.loop.dirtyConns = append(c.loop.dirtyConns, c)
		c.loop.scheduleIteration()
	}
	s.sentAt = c.loop.process.world.now
	c.unflushed = append(c.unflushed, s)
	c.inFlightBytes += len(s.frame)
}

// flush hands the unflushed segments to the network. Without a bandwidth limit, they arrive together.
func (c *conn) flush() {
	if len(c.unflushed) == 0 {
		return
	}
	if c.hasMachine() {
		if !c.trySendDatagramPacket() {
			c.sendPacket()
		}
		return
	}
	if transmitter := &c.link.transmitter; transmitter.isImmediate(&c.flow) {
		c.propagate(c.unflushed...)
	} else {
		for _, s := range c.unflushed {
			transmitter.enqueue(&c.flow, len(s.frame), func() { c.propagate(s) })
		}
	}
	c.unflushed = c.unflushed[:0]
}

// propagate delivers transmitted segments after the latency of the link.
func (c *conn) propagate(segments ...segment) {
	w := c.loop.process.world
	delay := c.link.delay
	if !c.isLoopback() {
		delay += w.Draw(w.latency)
	}
	if len(c.inFlight) == 0 {
		w.After(delay, c.deliverSegments)
	}
	for _, s := range segments {
		s.arrivesAt = w.now + delay
		c.inFlight = append(c.inFlight, s)
	}
}

func (c *conn) deliverSegments() {
	w := c.loop.process.world
	for len(c.inFlight) > 0 {
		next := c.inFlight[0]
		target := w.processes[c.link.to]
		if c.link.isBlocked || target != nil && target.isHostDown {
			c.link.blockedConns = append(c.link.blockedConns, c)
			return
		}
		if next.arrivesAt > w.now {
			w.After(next.arrivesAt-w.now, c.deliverSegments)
			return
		}
		if len(c.inFlight) == 1 {
			c.inFlight = c.inFlight[:0] // keeps the capacity
		} else {
			c.inFlight = c.inFlight[1:]
		}
		c.inFlightBytes -= len(next.frame)
		c.deliverSegment(next, target)
	}
}

func (c *conn) deliverSegment(s segment, target *Process) {
	switch {
	case c.isOutputDiscarded && s.kind != segmentClose:
	case s.kind == segmentOpen:
		c.connect(target)
		if w := c.loop.process.world; c.remote != nil {
			c.pathRoundTrip = 2*w.latency.Min + c.link.delay + c.remote.link.delay
		}
	case c.remote == nil:
	case s.kind == segmentClose:
		c.remote.fail(io.EOF)
	case c.remote.isClosed:
		// A peer that closed in order has its last messages, and the close, still in flight.
		if len(c.remote.inFlight) == 0 && len(c.remote.flow.queue) == 0 {
			c.fail(errReset)
		}
	default:
		c.loop.process.world.deliverFrame(c, s.frame, s.sentAt)
	}
}

func (c *conn) connect(target *Process) {
	var listener *Loop
	if target != nil {
		listener = target.getAcceptor().pickListener()
	}
	if listener == nil {
		c.fail(errRefused)
		return
	}
	binding := &event.Binding{Expected: event.Identity{ClusterID: c.loop.identity.ClusterID, NodeID: c.expectedNodeID}, Acceptor: listener.identity}
	if err := binding.Check(); err != nil {
		c.fail(err)
		return
	}
	c.remote = newConn(c.id, listener, c.link.from, listener.listener)
	c.remote.remote, c.remote.binding, c.binding = c, binding, binding
}

// receive passes the message of frame to the handler, behind everything that has arrived before.
func (c *conn) receive(frame []byte) {
	c.enqueueEvent(func() {
		if !c.isClosed {
			c.recordDelivery()
			c.loop.messageCount++
			c.handler.HandleMessage(c, decodeFrame(&c.loop.decoder, frame))
		}
	})
}

// fail closes the connection and reports err, behind everything that has arrived before.
func (c *conn) fail(err error) {
	c.enqueueEvent(func() {
		if !c.isClosed {
			c.markClosed()
			c.handler.HandleClose(c, err)
		}
	})
}

// reset loses what is in flight in both directions and fails both ends.
func (c *conn) reset() {
	for _, end := range []*conn{c, c.remote} {
		if end != nil {
			end.unflushed, end.inFlight, end.inFlightBytes, end.remote = nil, nil, 0, nil
			end.flow.discard()
			end.fail(errReset)
		}
	}
}
