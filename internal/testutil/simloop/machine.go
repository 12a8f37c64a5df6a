package simloop

import "time"

const (
	// maxQueuedPackets is a connection's congestion window. Further writes wait, and leave as one packet.
	maxQueuedPackets = 10
	// A handshake, with those of TCP and TLS, has this many packets in both directions together.
	handshakePacketCount = 10
	// handshakeRoundTrips pass before the first message can leave.
	handshakeRoundTrips = 3
	// While others need the CPU, handshakes get about 1/handshakeShareDivisor of it, as in package budget.
	handshakeShareDivisor = 4
	// A dialer waits for a busy acceptor for acceptTimeout before it counts its silence. Together that is the timeout
	// of a real handshake.
	acceptTimeout = 3 * time.Second
)

// Machine gives a process costs in virtual time. One thread of the machine handles all its packets, and
// each loop has a core.
type Machine struct {
	// PacketTime and KibibyteTime are the network thread's time for what it sends or receives.
	PacketTime, KibibyteTime time.Duration
	// PeerTime is added for a packet of another machine that has had none in the last PeerWindow. A tunnel, for
	// example, shares its work only among the packets of one peer.
	PeerTime, PeerWindow time.Duration
	// LoopbackTime replaces all those for a packet between two processes of the machine.
	LoopbackTime time.Duration
	// MaxDatagramWait, unless it is 0, is the wait for the network thread beyond which a datagram is dropped.
	MaxDatagramWait time.Duration
	// The host takes StealShare of each core while it has work, in slices with a mean of StealSlice.
	StealShare float64
	StealSlice time.Duration
	// IterationTime and MessageTime are a loop's time for an iteration, and for each message that it handles.
	IterationTime, MessageTime time.Duration
	// HandshakeTime is the processor time of one end of a handshake, divided by the cores that share it.
	HandshakeTime time.Duration
	// IsSingleCore makes packets, handshakes and loops wait for each other.
	IsSingleCore bool
	// DialDelay passes before a connection's first packet leaves, as on a network that sets up idle links slowly.
	DialDelay Interval
}

// Traffic counts what a Machine has received from others.
type Traffic struct {
	PacketCount, ByteCount, HandshakeCount int
}

// processor runs jobs in order of arrival.
type processor struct {
	world     *World
	costs     *Machine
	busyUntil time.Duration
	// timeToSteal is the work that remains until the host takes the next slice.
	timeToSteal time.Duration
}

// runJob calls done once the earlier jobs and one of the given duration have finished.
func (p *processor) runJob(duration time.Duration, done func()) {
	p.busyUntil = max(p.busyUntil, p.world.now) + duration
	if share, slice := p.costs.StealShare, float64(p.costs.StealSlice); share > 0 {
		for p.timeToSteal -= duration; p.timeToSteal < 0; {
			p.busyUntil += time.Duration(p.world.Rand().ExpFloat64() * slice)
			p.timeToSteal += time.Duration(p.world.Rand().ExpFloat64() * slice * (1 - share) / share)
		}
	}
	p.world.After(p.busyUntil-p.world.now, done)
}

type machine struct {
	Machine
	network, handshakes *processor
	traffic             Traffic
	// lastPacketAt is when the network thread has handled, or will handle, the latest packet of each peer.
	lastPacketAt map[*machine]time.Duration
	// acceptQueue has the handshakes that have not started. startedCount others are running.
	acceptQueue  []pendingHandshake
	startedCount int
}

type pendingHandshake struct {
	dialer *conn
	run    func(done func())
}

// SetMachine sets or changes the costs of the process. Its loops must exist already.
func (p *Process) SetMachine(costs Machine) {
	if p.machine != nil {
		p.machine.Machine = costs
		return
	}
	m := &machine{Machine: costs, lastPacketAt: map[*machine]time.Duration{}}
	m.network = &processor{world: p.world, costs: &m.Machine}
	m.handshakes = m.allocateCore()
	p.attachMachine(m)
}

// ShareMachine puts the process on the machine of other. Its loops must exist already.
func (p *Process) ShareMachine(other *Process) { p.attachMachine(other.machine) }

func (p *Process) attachMachine(m *machine) {
	p.machine = m
	for _, loop := range p.loops {
		loop.core = m.allocateCore()
	}
}

func (m *machine) allocateCore() *processor {
	if m.IsSingleCore {
		return m.network
	}
	return &processor{world: m.network.world, costs: &m.Machine}
}

// GetTraffic returns the totals since SetMachine.
func (p *Process) GetTraffic() Traffic { return p.machine.traffic }

// CountConnections returns the number of open connections, in both directions.
func (p *Process) CountConnections() int { return len(p.conns) }

// handlePacket calls done at once if m is nil. peer is the machine at the other end, or nil.
func (m *machine) handlePacket(peer *machine, byteCount int, isHandshake bool, done func()) {
	if m == nil {
		done()
		return
	}
	duration := m.PacketTime + m.KibibyteTime*time.Duration(byteCount)/1024
	if peer == m {
		duration = m.LoopbackTime
	} else if peer != nil && m.PeerTime > 0 {
		startAt := max(m.network.busyUntil, m.network.world.now)
		if lastPacketAt, isKnown := m.lastPacketAt[peer]; !isKnown || startAt-lastPacketAt > m.PeerWindow {
			duration += m.PeerTime
		}
		m.lastPacketAt[peer] = startAt
	}
	if !isHandshake {
		m.network.runJob(duration, done)
		return
	}
	m.network.runJob(duration+handshakePacketCount*m.PacketTime, func() { m.handshakes.runJob(m.HandshakeTime, done) })
}

func (m *machine) receivePacket(peer *machine, byteCount int, isHandshake bool, done func()) {
	if m != nil && peer != m {
		m.traffic.PacketCount++
		m.traffic.ByteCount += byteCount
		if isHandshake {
			m.traffic.HandshakeCount++
		}
	}
	m.handlePacket(peer, byteCount, isHandshake, done)
}

// acceptHandshake calls run once the handshake of dialer has its turn, or at once if m is nil.
func (m *machine) acceptHandshake(dialer *conn, run func(done func())) {
	if m == nil {
		run(func() {})
		return
	}
	dialer.acceptDeadline = m.network.world.now + acceptTimeout
	m.acceptQueue = append(m.acceptQueue, pendingHandshake{dialer, run})
	if m.startedCount == 0 {
		m.startHandshakes(0)
	}
}

// startHandshakes starts a batch in proportion to the duration of the last one. It drops those whose dialer has left.
func (m *machine) startHandshakes(roundTime time.Duration) {
	world, handshakeTime := m.network.world, m.HandshakeTime+(1+handshakePacketCount)*m.PacketTime
	startedAt, batchSize := world.now, 1+int(roundTime/max(1, handshakeShareDivisor*handshakeTime))
	for len(m.acceptQueue) > 0 && m.startedCount < batchSize {
		next := m.acceptQueue[0]
		m.acceptQueue = m.acceptQueue[1:]
		if next.dialer.isClosed {
			continue
		}
		m.startedCount++
		next.run(func() {
			next.dialer.acceptDeadline = 0
			m.startedCount--
			if m.startedCount == 0 {
				m.startHandshakes(world.now - startedAt)
			}
		})
	}
}

// getRemoteMachine returns nil unless the other end is a running process with a Machine.
func (c *conn) getRemoteMachine() *machine {
	var target *Process
	if c.remote != nil {
		target = c.remote.loop.process
	} else {
		target = c.loop.process.world.processes[c.link.to]
	}
	if target == nil || target.isCrashed {
		return nil
	}
	return target.machine
}

// isLoopback reports whether both ends are on one machine.
func (c *conn) isLoopback() bool {
	own := c.loop.process.machine
	return own != nil && own == c.getRemoteMachine()
}

// sendPacket passes the unflushed segments through the machines of both ends, unless the window is full.
// A handshake fills it.
func (c *conn) sendPacket() {
	if c.queuedPacketCount == maxQueuedPackets {
		return
	}
	segments, byteCount, weight := c.unflushed, 0, 1
	for _, s := range segments {
		byteCount += len(s.frame)
	}
	w, sender, isHandshake := c.loop.process.world, c.loop.process.machine, segments[0].kind == segmentOpen
	if isHandshake {
		weight = maxQueuedPackets
	}
	c.unflushed = nil
	c.queuedPacketCount += weight
	receive := func(done func()) {
		c.getRemoteMachine().receivePacket(sender, byteCount, isHandshake, func() {
			c.propagate(segments...)
			c.queuedPacketCount -= weight
			c.flush()
			done()
		})
	}
	send := func() {
		sender.handlePacket(c.getRemoteMachine(), byteCount, isHandshake, func() {
			if isHandshake {
				c.getRemoteMachine().acceptHandshake(c, receive)
			} else {
				receive(func() {})
			}
		})
	}
	if isHandshake && sender != nil && !c.isLoopback() {
		w.After(w.Draw(sender.DialDelay)+2*handshakeRoundTrips*w.Draw(w.latency), send)
	} else {
		send()
	}
}
