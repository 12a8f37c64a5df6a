package simloop

// DatagramFaults says what happens to the messages that may be lost.
type DatagramFaults struct {
	LossProbability float64
	// ExtraDelay is drawn for each datagram, and so reorders them.
	ExtraDelay Interval
}

// EnableDatagrams gives all connections a datagram path. Unlike a real one, it stays in use
// whatever it loses.
func (w *World) EnableDatagrams(faults DatagramFaults) { w.datagrams = &faults }

// sendDatagram bypasses the order of the connection. A partition loses the datagram.
func (c *conn) sendDatagram(frame []byte, faults *DatagramFaults) {
	w := c.loop.process.world
	if w.Rand().Float64() < faults.LossProbability {
		return
	}
	sentAt := w.now
	propagate := func() {
		w.After(w.Draw(w.latency)+c.link.delay+w.Draw(faults.ExtraDelay), func() {
			if c.remote != nil && !c.remote.isClosed && !c.link.isBlocked {
				w.deliverFrame(c, frame, sentAt)
			}
		})
	}
	switch l := c.link; {
	case l.transmitter.isImmediate(&l.datagramFlow):
		propagate()
	case len(l.datagramFlow.queue) < maxQueuedDatagrams:
		l.transmitter.enqueue(&l.datagramFlow, len(frame), propagate)
	}
}
