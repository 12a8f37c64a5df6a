package transport

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxLingeringSockets bounds the descriptors that a long injected partition keeps open.
const maxLingeringSockets = 1024

// connSet holds the established connections of one loop and the buffers that they share.
type connSet struct {
	loop *Loop
	// bySocket is indexed by file descriptor.
	bySocket []*conn
	// dirty lists the connections to flush at the end of the iteration.
	dirty  []*conn
	counts trafficCounts
	// clientWorkBytes is what clients have delivered in this iteration.
	clientWorkBytes   int
	readLimit         readLimit
	firstInboundIndex int

	readBuffer       []byte
	plaintextBuffer  []byte
	ciphertextBuffer []byte
	pool             bufferPool
	messages         rpc.Decoder
	pages            pageSender

	// datagramSocket is shared by the inbound connections. It is noSocket if they have no datagram paths.
	datagramSocket     socket
	incoming, outgoing *datagramBatch
	nonce              datagramNonce

	partition Partition
	// lingering holds the sockets of closed connections whose FIN partition would have dropped.
	lingering []lingeringSocket
}

type lingeringSocket struct {
	socket      socket
	peerAddress string
}

func newConnSet(loop *Loop) *connSet {
	return &connSet{
		loop: loop, readBuffer: make([]byte, maxReadBytes), plaintextBuffer: make([]byte, maxRecordBytes),
		datagramSocket: noSocket, incoming: newDatagramBatch(), outgoing: newDatagramBatch(),
		pool: bufferPool{maxBytes: cmp.Or(loop.config.PoolBytes, defaultPoolBytes)},
	}
}

// register makes c, which may be nil, the owner of owned.
func (s *connSet) register(owned socket, c *conn) {
	if missing := int(owned) + 1 - len(s.bySocket); missing > 0 {
		s.bySocket = append(s.bySocket, make([]*conn, missing)...)
	}
	s.bySocket[owned] = c
}

// findConn returns the owner of owned, or nil.
func (s *connSet) findConn(owned socket) *conn {
	if int(owned) >= len(s.bySocket) {
		return nil
	}
	return s.bySocket[owned]
}

// add registers c. The flush at the end of the iteration adds its socket to the poller.
func (s *connSet) add(c *conn) {
	s.register(c.socket, c)
	c.blocked = s.getBlockedDirections(c.peerAddress)
	s.markDirty(c)
	s.loop.config.Metrics.connections.Inc()
}

// remove unregisters c and closes its socket.
func (s *connSet) remove(c *conn) {
	// Closing alone would not unregister a socket that a child process holds between fork and exec.
	_ = c.setInterest(0)
	s.register(c.socket, nil)
	if c.blocked.outbound && len(s.lingering) < maxLingeringSockets {
		s.lingering = append(s.lingering, lingeringSocket{c.socket, c.peerAddress})
	} else {
		c.socket.close()
	}
	s.loop.config.Metrics.connections.Dec()
}

func (s *connSet) markDirty(c *conn) {
	if !c.isDirty {
		c.isDirty = true
		s.dirty = append(s.dirty, c)
	}
}

// scheduleFlush flushes c after delay, unless something flushes it sooner.
func (s *connSet) scheduleFlush(c *conn, delay time.Duration) {
	flushAt := s.loop.now + delay
	if c.isDirty || c.flushAt != 0 && c.flushAt <= flushAt {
		return
	}
	if c.flushIfDue == nil {
		c.flushIfDue = func() {
			if c.flushAt != 0 && c.flushAt <= s.loop.now {
				s.markDirty(c)
			}
		}
	}
	c.flushAt = flushAt
	s.loop.After(delay, c.flushIfDue)
}

// handleEvent treats socketEvent only as a hint to read or write, because its descriptor may have
// been closed and reused earlier in the iteration.
func (s *connSet) handleEvent(socketEvent unix.EpollEvent) {
	source := socket(socketEvent.Fd)
	switch c := s.findConn(source); {
	case source == s.datagramSocket:
		s.receiveDatagrams(source, nil)
	case c == nil:
	case source != c.socket:
		s.receiveDatagrams(source, c)
	default:
		if socketEvent.Events != unix.EPOLLIN {
			s.markDirty(c)
		}
		if socketEvent.Events != unix.EPOLLOUT && !c.blocked.inbound && (!c.isClient() || s.canReadClientStream()) {
			c.receive()
		}
	}
}

// flushAll writes the outbound connections first. They carry requests, which the peers can then
// work on while this loop writes its replies.
func (s *connSet) flushAll() {
	for _, isInbound := range [...]bool{false, true} {
		for _, c := range s.dirty {
			if c.isInbound == isInbound {
				c.isDirty = false
				c.flush()
			}
		}
	}
	s.outgoing.send()
	s.startPageJob()
	clear(s.dirty)
	s.dirty = s.dirty[:0]
}

func (s *connSet) closeAll() {
	for _, c := range s.bySocket {
		if c != nil {
			c.Close()
		}
	}
	for _, lingering := range s.lingering {
		lingering.socket.close()
	}
	if s.datagramSocket != noSocket {
		s.outgoing.send()
		s.datagramSocket.close()
	}
}

func (s *connSet) setPartition(partition Partition) {
	s.partition = partition
	for _, c := range s.bySocket {
		if c != nil {
			c.blocked = s.getBlockedDirections(c.peerAddress)
			s.markDirty(c)
		}
	}
	s.lingering = slices.DeleteFunc(s.lingering, func(lingering lingeringSocket) bool {
		if s.getBlockedDirections(lingering.peerAddress).outbound {
			return false
		}
		lingering.socket.close()
		return true
	})
}

// getBlockedDirections exempts the node's connections to itself, which cross no network.
func (s *connSet) getBlockedDirections(peerAddress string) blockedDirections {
	if peerAddress != "" && peerAddress == s.loop.config.Address {
		return blockedDirections{}
	}
	return s.partition.getBlockedDirections(peerAddress)
}
