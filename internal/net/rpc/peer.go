package rpc

import (
	"errors"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// sweepInterval is the resolution of call timeouts.
	sweepInterval = 20 * time.Millisecond
	// A peer that owes a reply is pinged after pingDelay of silence, is unresponsive after
	// unresponsiveDelay, and is dialed again after reconnectDelay. The last one matters after a
	// partition, when TCP's retransmission backoff would keep the old connection silent.
	pingDelay         = 60 * time.Millisecond
	unresponsiveDelay = 300 * time.Millisecond
	reconnectDelay    = 2 * time.Second
	// A handshake with a busy peer can outlast reconnectDelay, and each new one adds to its load.
	// So the delay doubles after a connection that was silent, up to maxReconnectDoublings times.
	maxReconnectDoublings = 2
	// Pings and failovers add load to a peer that is only slow, so both delays are extended by a
	// multiple of a ping's round trip or of the silence before a reply, up to maxExtraDelay. Each
	// message takes 1/extraDelayDecay off the extension.
	pingRoundTripFactor = 3
	replySilencePercent = 150
	maxExtraDelay       = 600 * time.Millisecond
	extraDelayDecay     = 32
	// The pings and handshakes of thousands of senders can by themselves keep a peer silent. For a peer that reports many,
	// the extension can reach maxSharedExtraDelay, and its excess also delays a new dial.
	maxSharedExtraDelay = 2500 * time.Millisecond
	// stallDelay is the silence that TakeStall reports.
	stallDelay = 140 * time.Millisecond
	// redialDelay is the pause between a failed connection and the next attempt.
	redialDelay = 50 * time.Millisecond
)

var (
	errSilent = errors.New("no response to a ping")
	errClosed = errors.New("closed locally")
)

// Peer is an outbound connection that reconnects on demand. It belongs to one loop.
type Peer struct {
	// OnMessage, if set, receives the messages that are not replies.
	OnMessage func(message *wire.Message)
	// OnDisconnect, if set, is called after a connection or an attempt to connect has failed.
	OnDisconnect func(err error)

	loop    event.Loop
	address string
	nodeID  uint32
	conn    event.Conn // nil between connections

	// lastError is why the last connection ended. It is nil once a message has arrived since.
	lastError error
	redialAt  time.Duration
	// outageStart is when the peer stopped answering. It is valid while lastError is set.
	outageStart time.Duration
	// failurePenaltyEnd is when a HealthTracker stops avoiding the peer after a failed connection.
	failurePenaltyEnd time.Duration

	calls   callTable
	sweeper *event.Trigger
	// sweepDueAt is 0 unless a sweep is scheduled. sweepLateness is that of the last one.
	sweepDueAt, sweepLateness time.Duration
	// silence is how long the peer has owed a reply and sent nothing. It counts sweeps, not
	// clock time, so that a pause of this process does not count against the peer.
	silence   time.Duration
	isPinging bool
	// handshakeSilence is the part of silence that has passed before the end of the handshake. It causes no new dial.
	handshakeSilence time.Duration
	// Datagrams can arrive while the stream is dead. Each one after streamCheckAt, unless that is 0, causes
	// a ping, and pingSilence is how long the stream has delivered nothing since.
	streamCheckAt, pingSilence time.Duration
	// extraDelay extends pingDelay and unresponsiveDelay. It is 0 on a new connection.
	extraDelay time.Duration
	// hasManySenders is set if the latest grant has a send interval.
	hasManySenders bool
	// silentConnectionCount counts the connections closed for silence since the last message.
	silentConnectionCount int
	// hasStalled is for TakeStall.
	hasStalled bool
}

// NewPeer returns a peer that dials address when it first sends, and accepts any node of the cluster there.
func NewPeer(loop event.Loop, address string) *Peer { return newPeer(loop, address, event.AnyNode) }

// NewMemberPeer is like NewPeer, but connects only while member has its address.
func NewMemberPeer(loop event.Loop, member *wire.Member) *Peer {
	return newPeer(loop, member.GetAddress(), member.GetId())
}

func newPeer(loop event.Loop, address string, nodeID uint32) *Peer {
	p := &Peer{loop: loop, address: address, nodeID: nodeID}
	p.sweeper = event.NewTrigger(loop, p.sweepCalls)
	return p
}

// Address returns the address that the peer dials.
func (p *Peer) Address() string { return p.address }

// GetLastError returns why the last connection ended, or nil if a message has arrived since.
func (p *Peer) GetLastError() error { return p.lastError }

// GetSilence returns for how long the peer has owed a reply and sent nothing.
func (p *Peer) GetSilence() time.Duration { return p.silence }

// GetExtraDelay returns by how much the peer's recent replies have shown it, or the link to it, to be slow.
func (p *Peer) GetExtraDelay() time.Duration { return p.extraDelay }

// GetOutage is like GetSilence, but continues across failed connections.
func (p *Peer) GetOutage() time.Duration {
	if p.lastError == nil {
		return p.silence
	}
	return p.loop.Now() - p.outageStart
}

// TakeStall reports whether the peer has answered after a silence of stallDelay since the last call.
func (p *Peer) TakeStall() (hasStalled bool) {
	hasStalled, p.hasStalled = p.hasStalled, false
	return hasStalled
}

// IsIdle reports whether no call or ping awaits its reply.
func (p *Peer) IsIdle() bool { return p.calls.count == 0 }

// BufferedBytes returns the number of bytes that are waiting to be sent.
func (p *Peer) BufferedBytes() int {
	if p.conn == nil {
		return 0
	}
	return p.conn.BufferedBytes()
}

// GetPathRoundTrip is event.Conn.GetPathRoundTrip of the current connection, or 0.
func (p *Peer) GetPathRoundTrip() time.Duration {
	if p.conn == nil {
		return 0
	}
	return p.conn.GetPathRoundTrip()
}

// CheckResponsiveness reports whether a call is likely to be answered. It probes a peer that is not, so
// a caller that avoids the peer still notices its return.
func (p *Peer) CheckResponsiveness() bool {
	if p.lastError == nil {
		return p.silence < unresponsiveDelay+p.extraDelay
	}
	if p.loop.Now() >= p.redialAt {
		p.sendPing()
	}
	return false
}

// Send sends a message that expects no reply. The message is lost if the connection fails.
func (p *Peer) Send(message *wire.Message) {
	if p.connect() {
		p.conn.Send(message)
	}
}

// Call sends request, and later calls done exactly once with the reply. A timeout becomes a reply
// with DEADLINE_EXCEEDED, and a failed connection one with UNAVAILABLE. It overwrites the call ID
// and the timeout of request, which may be reused once Call returns.
func (p *Peer) Call(request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) {
	p.CallWithin(request, 0, timeout, done)
}

// CallWithin is like Call, but request may wait up to delay for others to share a write with.
func (p *Peer) CallWithin(request *wire.Message, delay, timeout time.Duration, done func(reply *wire.Message)) {
	p.CallWithGracePeriod(request, delay, timeout, 0, done)
}

// CallWithGracePeriod is like CallWithin, but waits for the reply until gracePeriod after the timeout that the peer
// is told. It is for a caller that must learn when the request has stopped using the connection and the peer.
func (p *Peer) CallWithGracePeriod(request *wire.Message, delay, timeout, gracePeriod time.Duration, done func(reply *wire.Message)) {
	if !p.connect() {
		reply := p.newConnectionError()
		p.loop.Post(func() { done(reply) })
		return
	}
	request.CallId = p.calls.add(p.loop.Now()+timeout+gracePeriod, done)
	request.TimeoutMilliseconds = uint32(max(1, timeout.Milliseconds()))
	if !request.MayBeLost && p.streamCheckAt == 0 {
		p.streamCheckAt = p.loop.Now() + unresponsiveDelay
	}
	p.conn.SendWithin(request, delay)
	p.scheduleSweep()
}

// TryDatagrams is event.Conn.TryDatagrams of the current connection.
func (p *Peer) TryDatagrams() bool { return p.conn != nil && p.conn.TryDatagrams() }

// Close closes the connection and fails its calls in a later iteration, without OnDisconnect.
// The next message dials again.
func (p *Peer) Close() {
	if p.conn != nil {
		p.conn.Close()
		p.loop.Post(p.detachConnection(errClosed))
		p.redialAt = 0
	}
}

func (p *Peer) connect() bool {
	if p.conn == nil && p.loop.Now() >= p.redialAt {
		p.conn = p.loop.Dial(p.address, p.nodeID, peerHandler{p})
	}
	return p.conn != nil
}

// TryAdopt makes the established conn that of p, unless p has one. The caller must pass its events to the result.
func (p *Peer) TryAdopt(conn event.Conn) (handler event.Handler, isAdopted bool) {
	if p.conn != nil {
		return nil, false
	}
	p.conn = conn
	return peerHandler{p}, true
}

// IsConnected reports whether a message would leave without a handshake.
func (p *Peer) IsConnected() bool { return p.GetVersion() != 0 }

// IsDialing reports whether a connection is being established.
func (p *Peer) IsDialing() bool { return p.conn != nil && !p.IsConnected() }

func (p *Peer) sendPing() { p.TryPing(func(*wire.Message) {}) }

// TryPing pings the peer and later calls done, unless a ping is in flight already.
func (p *Peer) TryPing(done func(reply *wire.Message)) {
	if !p.isPinging {
		p.isPinging = true
		ping := &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}
		sentAt := p.loop.Now()
		p.Call(ping, 2*p.getReconnectDelay(), func(reply *wire.Message) {
			p.isPinging, p.pingSilence = false, 0
			if reply.GetError() == nil {
				p.raiseExtraDelay(pingRoundTripFactor * (p.loop.Now() - sentAt))
			}
			done(reply)
		})
	}
}

func (p *Peer) raiseExtraDelay(delay time.Duration) {
	p.extraDelay = max(p.extraDelay, min(delay, maxExtraDelay))
	if p.hasManySenders {
		p.extraDelay = max(p.extraDelay, min(delay, maxSharedExtraDelay))
	}
}

func (p *Peer) getReconnectDelay() time.Duration {
	return reconnectDelay<<min(p.silentConnectionCount, maxReconnectDoublings) + 2*max(0, p.extraDelay-maxExtraDelay)
}

// GetLoopLateness returns how late the caller's own loop has lately run its timers.
func (p *Peer) GetLoopLateness() time.Duration {
	if p.sweepDueAt == 0 {
		return p.sweepLateness
	}
	return max(p.sweepLateness, p.loop.Now()-p.sweepDueAt)
}

func (p *Peer) scheduleSweep() {
	if p.sweepDueAt == 0 {
		p.sweepDueAt = p.loop.Now() + sweepInterval
		p.sweeper.ScheduleAfter(sweepInterval)
	}
}

func (p *Peer) sweepCalls() {
	p.sweepDueAt, p.sweepLateness = 0, max(0, p.loop.Now()-p.sweepDueAt)
	if p.calls.count == 0 {
		p.silence, p.handshakeSilence = 0, 0
		return
	}
	p.scheduleSweep()
	p.silence += sweepInterval
	if p.isPinging {
		p.pingSilence += sweepInterval
	}
	if p.conn.IsHandshaking() {
		p.handshakeSilence = p.silence
	}
	if max(p.silence, p.pingSilence) >= p.getReconnectDelay()+p.handshakeSilence {
		p.silentConnectionCount++
		p.conn.Close()
		p.disconnect(errSilent)
		return
	}
	if p.silence >= pingDelay+p.extraDelay {
		p.sendPing()
	}
	for _, expired := range p.calls.findExpired(p.loop.Now()) {
		p.streamCheckAt = p.loop.Now() // A call with MayBeLost may have taken the stream too.
		p.finishCall(expired.id, NewError(wire.Code_CODE_DEADLINE_EXCEEDED, "no reply from %s before the deadline", p.address))
	}
}

func (p *Peer) finishCall(id uint64, reply *wire.Message) {
	if done := p.calls.remove(id); done != nil {
		done(reply)
	}
}

func (p *Peer) disconnect(err error) {
	p.failurePenaltyEnd = p.loop.Now() + DrawFailurePenalty(p.loop.Rand())
	p.detachConnection(err)()
	if p.OnDisconnect != nil {
		p.OnDisconnect(err)
	}
}

// detachConnection forgets the connection and returns a function that fails its calls.
func (p *Peer) detachConnection(err error) (failCalls func()) {
	calls := p.calls.removeAll()
	p.outageStart = p.loop.Now() - p.GetOutage()
	p.conn, p.silence, p.handshakeSilence = nil, 0, 0
	p.extraDelay, p.streamCheckAt = 0, 0
	p.lastError, p.redialAt = err, p.loop.Now()+redialDelay
	failure := p.newConnectionError().GetError()
	return func() {
		for _, pending := range calls {
			pending.done(WrapError(failure))
		}
	}
}

func (p *Peer) newConnectionError() *wire.Message {
	return NewError(wire.Code_CODE_UNAVAILABLE, "connection to %s: %v", p.address, p.lastError)
}

// peerHandler keeps the methods of event.Handler out of the exported API of Peer.
type peerHandler struct{ peer *Peer }

func (h peerHandler) HandleMessage(_ event.Conn, message *wire.Message) {
	p := h.peer
	p.extraDelay -= p.extraDelay / extraDelayDecay
	if message.HeldMilliseconds > 0 {
		p.hasManySenders = message.SendIntervalMilliseconds > 0
	}
	if message.Body != nil { // The reply to a ping has no body.
		p.raiseExtraDelay(p.silence * replySilencePercent / 100)
	}
	p.hasStalled = p.hasStalled || p.silence-p.handshakeSilence >= stallDelay || p.silentConnectionCount > 0
	p.lastError, p.silence, p.handshakeSilence, p.silentConnectionCount = nil, 0, 0, 0
	if !message.MayBeLost {
		p.streamCheckAt, p.pingSilence = 0, 0
	} else if p.streamCheckAt != 0 && p.loop.Now() >= p.streamCheckAt {
		p.sendPing()
	}
	if message.CallId != 0 {
		p.finishCall(message.CallId, message)
	} else if p.OnMessage != nil {
		p.OnMessage(message)
	}
}

func (h peerHandler) HandleClose(_ event.Conn, err error) { h.peer.disconnect(err) }

// GetVersion returns event.Conn.GetPeerVersion of the current connection, or 0 without one.
func (p *Peer) GetVersion() clusterversion.Version {
	if p.conn == nil {
		return 0
	}
	return p.conn.GetPeerVersion()
}
