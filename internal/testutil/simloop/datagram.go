package simloop

import "time"

const (
	// Package transport sends the output of an iteration as up to two datagrams, and anything larger in the stream.
	maxDatagramOutputBytes = 2 * 1400
	// It also uses only the stream for lossPenalty after a missed datagram. Here both ends learn of that at once.
	lossPenalty = 500 * time.Millisecond
)

// DatagramFaults says what happens to the messages that may be lost.
type DatagramFaults struct {
	LossProbability float64
	// ExtraDelay is drawn for each datagram, and so reorders them.
	ExtraDelay Interval
}

// EnableDatagrams gives all connections a datagram path. Unlike a real one, it stays in use
// whatever faults loses.
func (w *World) EnableDatagrams(faults DatagramFaults) { w.datagrams = &faults }

// trySendDatagramPacket passes the unflushed segments through the machines of both ends without regard to the
// window, if all of them may be lost and they are small.
func (c *conn) trySendDatagramPacket() bool {
	if !c.TryDatagrams() {
		return false
	}
	segments, byteCount := c.unflushed, 0
	for _, s := range segments {
		if byteCount += len(s.frame); !s.mayBeLost || byteCount > maxDatagramOutputBytes {
			return false
		}
	}
	c.unflushed = nil
	c.inFlightBytes -= byteCount
	w, sender, receiver := c.loop.process.world, c.loop.process.machine, c.getRemoteMachine()
	if c.tryDropDatagram(sender) {
		return true
	}
	sender.handlePacket(receiver, byteCount, false, func() {
		if c.tryDropDatagram(receiver) {
			return
		}
		receiver.receivePacket(sender, byteCount, false, func() {
			if w.Rand().Float64() >= w.datagrams.LossProbability {
				c.propagateDatagram(segments, w.datagrams)
			}
		})
	})
	return true
}

// tryDropDatagram reports whether the queue of m, which may be nil, is too long for a datagram of c.
func (c *conn) tryDropDatagram(m *machine) bool {
	now := c.loop.process.world.now
	if m == nil || m.MaxDatagramWait == 0 || m.network.busyUntil-now <= m.MaxDatagramWait {
		return false
	}
	c.lossPenaltyEnd, c.remote.lossPenaltyEnd = now+lossPenalty, now+lossPenalty
	return true
}

func (c *conn) propagateDatagram(segments []segment, faults *DatagramFaults) {
	w := c.loop.process.world
	w.After(w.Draw(w.latency)+c.link.delay+w.Draw(faults.ExtraDelay), func() {
		for _, s := range segments {
			if c.remote != nil && !c.remote.isClosed && !c.link.isBlocked {
				w.deliverFrame(c, s.frame, s.sentAt)
			}
		}
	})
}

// sendDatagram bypasses the order of the connection. A partition loses the datagram.
func (c *conn) sendDatagram(frame []byte, faults *DatagramFaults) {
	w := c.loop.process.world
	if w.Rand().Float64() < faults.LossProbability {
		return
	}
	segments := []segment{{frame: frame, sentAt: w.now}}
	propagate := func() { c.propagateDatagram(segments, faults) }
	switch l := c.link; {
	case l.transmitter.isImmediate(&l.datagramFlow):
		propagate()
	case len(l.datagramFlow.queue) < maxQueuedDatagrams:
		l.transmitter.enqueue(&l.datagramFlow, len(frame), propagate)
	}
}
