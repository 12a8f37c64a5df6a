package simloop

import "time"

const (
	// packetBytes is how much a flow transmits before the next flow has its turn.
	packetBytes = 1500
	// maxQueuedDatagrams is the length of a link's datagram queue. Further datagrams are lost.
	maxQueuedDatagrams = 256
)

// flow is the ordered send queue of one connection, or of all datagrams of a link.
type flow struct{ queue []transmission }

type transmission struct {
	remainingBytes int
	onTransmitted  func()
}

// transmitter divides the bandwidth of a link among its flows, round-robin. As with TCP, a small
// message waits for all earlier bytes of its own connection, but only for a packet of each other one.
type transmitter struct {
	world *World
	// bytesPerSecond is 0 for a link without a limit.
	bytesPerSecond int
	// While flows is not empty, the first has a packet on the wire and finishPacket is scheduled.
	flows []*flow
}

// SetLinkBandwidth limits one direction between two addresses, also for the bytes that are already
// queued. A bytesPerSecond of 0 removes the limit.
func (w *World) SetLinkBandwidth(from, to string, bytesPerSecond int) {
	w.getLink(from, to).transmitter.bytesPerSecond = bytesPerSecond
}

// isImmediate reports whether a message of f would be transmitted without delay.
func (t *transmitter) isImmediate(f *flow) bool { return t.bytesPerSecond == 0 && len(f.queue) == 0 }

// enqueue calls onTransmitted once the earlier bytes of f and byteCount more have been transmitted.
func (t *transmitter) enqueue(f *flow, byteCount int, onTransmitted func()) {
	f.queue = append(f.queue, transmission{byteCount, onTransmitted})
	if len(f.queue) > 1 {
		return
	}
	if t.flows = append(t.flows, f); len(t.flows) == 1 {
		t.startPacket()
	}
}

func (t *transmitter) startPacket() {
	next := &t.flows[0].queue[0]
	byteCount, duration := next.remainingBytes, time.Duration(0)
	if t.bytesPerSecond > 0 {
		byteCount = min(byteCount, packetBytes)
		duration = time.Duration(byteCount) * time.Second / time.Duration(t.bytesPerSecond)
	}
	next.remainingBytes -= byteCount
	t.world.After(duration, t.finishPacket)
}

func (t *transmitter) finishPacket() {
	f := t.flows[0]
	if sent := f.queue[0]; sent.remainingBytes == 0 {
		sent.onTransmitted()
		f.queue = f.queue[1:]
	}
	if t.flows = t.flows[1:]; len(f.queue) > 0 {
		t.flows = append(t.flows, f)
	}
	if len(t.flows) > 0 {
		t.startPacket()
	}
}

// discard drops the messages of f. The first keeps its turn, so that f stays in the rotation until then.
func (f *flow) discard() {
	if len(f.queue) > 0 {
		f.queue = []transmission{{onTransmitted: func() {}}}
	}
}
