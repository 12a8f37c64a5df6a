// Package event defines the environment of all protocol code: a single-threaded loop with
// timers, connections and background work.
//
// Stores, witnesses, caches, controllers and the client touch clocks, sockets, randomness and
// goroutines only through a [Loop]. Package transport implements it on epoll, and package simloop
// on a seeded scheduler, so a simulation runs the same code as production. For a simulation to
// replay, the effects of protocol code must not depend on map iteration order.
package event

import (
	"math/rand/v2"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// Loop runs callbacks one at a time. An iteration handles the messages, posted functions and
// timers that are ready, runs the deferred functions, and then writes each connection once.
//
// Only Post may be called from outside the loop's own callbacks.
type Loop interface {
	// Now returns the monotonic time at the start of the iteration. It is always positive, and
	// all loops of a process share its origin.
	Now() time.Duration
	// WallTime returns the wall clock at the start of the iteration. It can jump.
	WallTime() time.Time
	// ReadClocks reads CLOCK_BOOTTIME and the wall clock at the moment of the call.
	ReadClocks() (sinceBoot time.Duration, wallTime time.Time)
	// GetPacingInterval returns how long the loop now lets requests wait so that they form batches.
	// It is 0 at a low load, and so tells whether a delay is worth its saving. See package batching.
	GetPacingInterval() time.Duration
	// SetIntakeInterval makes the loop read its inbound connections every interval. With 0, that follows their rate.
	SetIntakeInterval(interval time.Duration)
	// Rand returns the loop's random source, which is seeded anew in each process.
	Rand() *rand.Rand

	// Post runs callback in a later iteration. It is safe for concurrent use.
	Post(callback func())
	// Defer runs callback at the end of this iteration, before connections are written.
	// A deferred callback may defer another.
	Defer(callback func())
	// After runs callback once delay has passed. A timer cannot be cancelled.
	After(delay time.Duration, callback func())
	// Go runs work on another goroutine and then done on the loop. The caller bounds how much
	// work is in flight. A simulation runs work atomically, so work must not wait for other work.
	Go(work, done func())

	// RecycleBuffer hands back a field of a received message, up to its capacity, for a later message
	// to use. Nothing may use any part of the old message afterwards.
	RecycleBuffer(buffer []byte)
	// TakeBuffer returns an empty recycled buffer with at least the given capacity, or nil. The caller
	// may pass it to RecycleBuffer again.
	TakeBuffer(capacity int) []byte
	// RecycleMessage hands back the message that is being handled, so that decoding the next of its
	// type allocates nothing. Nothing may use any part of it afterwards, not even a string. It has
	// no effect on any other message.
	RecycleMessage(message *wire.Message)

	// GetIdentity returns the argument of the last SetIdentity, or the zero value.
	GetIdentity() Identity
	// SetIdentity sets the identity for later handshakes. It closes at once the connections whose
	// [Binding] that breaks or that fail [Identity.CheckPeerVersion], and their handlers learn of it as of any failure.
	SetIdentity(identity Identity)

	// Dial returns a connection to the node with nodeID, which may be AnyNode, at address. It returns
	// at once, and buffers messages until the connection is established. A failure to connect,
	// such as one of [Binding.Check], is reported to handler.HandleClose.
	Dial(address string, nodeID uint32, handler Handler) Conn
}

// DescriptorWatcher is a Loop outside a simulation.
type DescriptorWatcher interface {
	// WatchDescriptor runs callback after each edge-triggered read event of descriptor, until stop is called.
	WatchDescriptor(descriptor int, callback func()) (stop func(), err error)
}

// Conn delivers messages in order until it closes, except that a message with MayBeLost may be lost,
// overtake others or be overtaken. It belongs to one loop.
type Conn interface {
	// Send encodes message before it returns. It does nothing on a closed connection, and
	// closes a connection whose unsent bytes pass the transport's limit.
	Send(message *wire.Message)
	// SendWithin is like Send, but message may wait up to delay for another to share a write with.
	SendWithin(message *wire.Message, delay time.Duration)
	// TryDatagrams reports whether a call with MayBeLost can now travel as a datagram, which is cheaper.
	// If not, it checks in the background whether later ones can. Only the dialer calls it.
	TryDatagrams() bool
	// GetPathRoundTrip returns the network's round trip when the connection was established, without any wait
	// for the peer's process. It is 0 until then. Only the dialer calls it.
	GetPathRoundTrip() time.Duration
	// GetPeerVersion returns the highest version that the peer's binary supports, whatever the cluster version
	// is. It is 0 until the connection is established. An inbound connection has it from its first message on.
	GetPeerVersion() clusterversion.Version
	// IsHandshaking reports whether the dial waits only for this machine or for a peer's machine that has accepted
	// it. A new dial would wait as long, and repeat the work. The transport's own timeout ends this state.
	IsHandshaking() bool
	// BufferedBytes returns the number of bytes that the peer has not accepted yet.
	BufferedBytes() int
	// TryReserve reports whether the node's memory budget lets a request of this inbound connection use
	// byteCount more bytes. If so, the caller must Release them, even if the connection has closed.
	// A reply counts against the budget by itself, from when it is sent until it has left.
	TryReserve(byteCount int) bool
	// TryReserveUncontended is like TryReserve while the connection is far from its share of the budget. Otherwise it
	// reserves nothing, and returns what is left of that share, which the caller can divide among accounts. Any goroutine may call it.
	TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool)
	Release(byteCount int)
	// Role returns the role in the peer's certificate, or RoleAny without TLS.
	Role() Role
	// Close closes the connection. The handler receives no further calls for it.
	Close()
}

// PageSender is a Conn outside a simulation.
type PageSender interface {
	// TrySendPage is like Send for a large reply, but leaves the work to another thread, so the reply may be overtaken.
	// It takes ownership of message and of buffer, which backs it, and recycles buffer. It does nothing and returns
	// false if Send is the better choice.
	TrySendPage(message *wire.Message, buffer []byte) bool
}

// Handler receives the events of connections. It is never called from within Dial, Send or Close.
type Handler interface {
	// HandleMessage takes ownership of message. Its strings and byte slices share one buffer,
	// so retaining one field retains the whole frame.
	HandleMessage(conn Conn, message *wire.Message)
	// HandleClose reports that conn failed or that the peer closed it.
	HandleClose(conn Conn, err error)
}

// Role is a set of permissions that a certificate grants.
type Role uint8

// The roles of a certificate.
const (
	RoleClient Role = 1 << iota
	RoleNode
	RoleAdmin

	// RoleAny is the role of a plaintext connection.
	RoleAny = RoleClient | RoleNode | RoleAdmin
)

// Every runs callback once per interval for as long as it returns true. A loop that was paused
// does not make up for the calls that it missed.
func Every(loop Loop, interval time.Duration, callback func() bool) {
	var tick func()
	tick = func() {
		if callback() {
			loop.After(interval, tick)
		}
	}
	loop.After(interval, tick)
}

// Trigger coalesces requests to run a function into one deferred call per iteration.
type Trigger struct {
	loop        Loop
	run         func()
	isScheduled bool
}

// NewTrigger returns a trigger for callback.
func NewTrigger(loop Loop, callback func()) *Trigger {
	t := &Trigger{loop: loop}
	t.run = func() {
		t.isScheduled = false
		callback()
	}
	return t
}

// Schedule runs the callback at the end of this iteration, unless it is already scheduled.
func (t *Trigger) Schedule() {
	if !t.isScheduled {
		t.isScheduled = true
		t.loop.Defer(t.run)
	}
}

// ScheduleAfter is like Schedule with a delay. An earlier request that is still pending wins.
func (t *Trigger) ScheduleAfter(delay time.Duration) {
	if delay <= 0 {
		t.Schedule()
	} else if !t.isScheduled {
		t.isScheduled = true
		t.loop.After(delay, t.run)
	}
}
