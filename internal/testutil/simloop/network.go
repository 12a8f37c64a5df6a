package simloop

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// network behaves like TCP: a connection delivers in order, and a partition delays its messages
// instead of losing them. Only a reset, a crash or a [Filter] loses a message, unless it is a datagram.
type network struct {
	processes map[string]*Process
	links     map[linkID]*link
	// orderedLinks holds the values of links in order of creation.
	orderedLinks     []*link
	latency          Interval
	filter           Filter
	datagrams        *DatagramFaults // nil if connections have no datagram paths
	decoder          rpc.Decoder     // of the messages that filter sees
	digest           *xxh3.Hasher
	lastConnectionID uint64
}

type linkID struct{ from, to string }

// link is one direction between two addresses.
type link struct {
	linkID
	isBlocked    bool
	delay        time.Duration
	transmitter  transmitter
	datagramFlow flow
	// blockedConns wait for the end of a partition, or for the receiving host to come back.
	blockedConns []*conn
}

// Filter sees each message as it arrives, and returns whether to deliver it now. To delay, reorder
// or duplicate the message, it keeps the packet and calls Deliver or DeliverAfter.
type Filter func(packet *Packet) (isDelivered bool)

// Packet is a message on its way between two addresses.
type Packet struct {
	From, To string
	// ConnectionID is the same for both directions of a connection, and unique in the world.
	ConnectionID uint64
	// SentAt is the time of the world at which the sender passed the message to the connection.
	SentAt time.Duration
	// Message is what the receiver gets if the filter returns true. The filter may modify it.
	Message *wire.Message

	receiver *conn
	frame    []byte
}

// Deliver delivers a copy of the message as it was sent, if its connection is still open.
// It bypasses partitions, the filter and the order of the connection.
func (p *Packet) Deliver() { p.receiver.receive(p.frame) }

// DeliverAfter calls Deliver once delay has passed.
func (p *Packet) DeliverAfter(delay time.Duration) {
	p.receiver.loop.process.world.After(delay, p.Deliver)
}

// SetFilter replaces the filter. nil delivers every message.
func (w *World) SetFilter(filter Filter) { w.filter = filter }

// SetLatency sets the one-way latency of all later messages.
func (w *World) SetLatency(latency Interval) { w.latency = latency }

// SetLinkDelay adds delay to the latency of later messages in one direction.
func (w *World) SetLinkDelay(from, to string, delay time.Duration) { w.getLink(from, to).delay = delay }

// SetPartition blocks or unblocks one direction between two addresses.
func (w *World) SetPartition(from, to string, isBlocked bool) {
	l := w.getLink(from, to)
	l.isBlocked = isBlocked
	w.resumeLink(l)
}

// Heal removes all partitions, link delays and bandwidth limits.
func (w *World) Heal() {
	for _, l := range w.orderedLinks {
		l.isBlocked, l.delay, l.transmitter.bytesPerSecond = false, 0, 0
	}
	w.resumeLinks()
}

// ResetConnections fails every connection between two addresses, whichever of them dialed, and
// loses its messages in flight.
func (w *World) ResetConnections(first, second string) {
	for _, id := range []linkID{{first, second}, {second, first}} {
		if p := w.processes[id.from]; p != nil {
			for _, c := range p.conns {
				if c.link.linkID == id {
					c.reset()
				}
			}
		}
	}
}

// GetDigest returns a hash of the time, receiver and content of every message that has arrived.
func (w *World) GetDigest() uint64 { return w.digest.Sum64() }

func (w *World) getLink(from, to string) *link {
	id := linkID{from, to}
	l := w.links[id]
	if l == nil {
		l = &link{linkID: id, transmitter: transmitter{world: w}}
		w.links[id] = l
		w.orderedLinks = append(w.orderedLinks, l)
	}
	return l
}

func (w *World) resumeLinks() {
	for _, l := range w.orderedLinks {
		w.resumeLink(l)
	}
}

func (w *World) resumeLink(l *link) {
	if l.isBlocked {
		return
	}
	for _, c := range l.blockedConns {
		w.After(w.Draw(w.latency), c.deliverSegments)
	}
	l.blockedConns = nil
}

func (w *World) deliverFrame(sender *conn, frame []byte, sentAt time.Duration) {
	var timestamp [8]byte
	binary.LittleEndian.PutUint64(timestamp[:], uint64(w.now))
	// Writes to a hasher never fail.
	_, _ = w.digest.Write(timestamp[:])
	_, _ = w.digest.WriteString(sender.link.to)
	_, _ = w.digest.Write(frame)

	receiver := sender.remote
	if w.filter == nil {
		receiver.receive(frame)
		return
	}
	packet := &Packet{
		From: sender.link.from, To: sender.link.to, ConnectionID: sender.id, Message: decodeFrame(&w.decoder, frame),
		SentAt: sentAt, receiver: receiver, frame: frame,
	}
	if w.filter(packet) {
		receiver.receive(encodeFrame(packet.Message))
	}
}

func encodeFrame(message *wire.Message) []byte {
	frame, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("simloop: encode %T: %v", message.Body, err))
	}
	return frame
}

// decodeFrame returns a message that aliases a copy of frame, as the messages of a real connection do.
func decodeFrame(decoder *rpc.Decoder, frame []byte) *wire.Message {
	message, err := decoder.DecodeCopy(frame)
	if err != nil {
		panic(fmt.Sprintf("simloop: decode a frame of %d bytes: %v", len(frame), err))
	}
	return message
}
