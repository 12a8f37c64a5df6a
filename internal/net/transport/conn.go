package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

const (
	// maxBufferedBytes is the unsent output at which a connection is closed.
	maxBufferedBytes = 64 << 20
	// readPauseBytes is the backlog at which an inbound connection is no longer read, so that a
	// peer that reads no replies cannot cause more. Outbound connections are always read;
	// otherwise two nodes could wait for each other.
	readPauseBytes = 1 << 20
	// maxReadBytes and maxClientReadBytes bound what one connection delivers in one iteration.
	maxReadBytes       = 256 << 10
	maxClientReadBytes = 32 << 10
	// maxHeldBytes is the output from which a write costs mostly by the byte, so waiting saves little.
	maxHeldBytes = 16 << 10
	// Replies are written from maxReplyBatchBytes on, without waiting for the end of the iteration.
	// A larger batch would save nothing, and outgrow the buffers that the loop reuses.
	maxReplyBatchBytes = 256 << 10
	// Linux delays acknowledgements by itself only after a write that follows a read within 40 ms.
	// maxInteractiveGap is below that by the time for which input may have waited.
	maxInteractiveGap = 30 * time.Millisecond
	// maxRetainedBytes is the largest output buffer that is kept for reuse.
	maxRetainedBytes = 1 << 20
)

// conn implements event.Conn. It belongs to one loop.
type conn struct {
	set     *connSet
	handler event.Handler
	// socket is noSocket before the connection is established and after it is closed.
	socket socket
	tls    *tlsSession // nil without TLS
	// interest is the event mask that socket has in the poller.
	interest uint32
	// lastReadAt is the last read of socket, and deliveredAt the last input of an inbound connection on either path.
	lastReadAt, deliveredAt time.Duration

	binding   event.Binding
	role      event.Role
	isInbound bool
	isClosed  bool
	// isClientOnly is that of the preambles.
	isClientOnly bool
	// isVersionUnchecked is set, on a connection that defersVersionCheck has accepted, until the peer proves to be current.
	isVersionUnchecked bool
	// isDirty is set while the connection is in set.dirty.
	isDirty bool
	// needsStream is set if a message in frames must not be lost.
	needsStream bool
	// hasTLSOutput is set if decrypting has left a record to send.
	hasTLSOutput bool
	// flushAt is when the frames that SendWithin holds are due, or 0 if it holds none.
	flushAt    time.Duration
	flushIfDue func()
	blocked    blockedDirections

	datagrams datagramPath
	decoder   frameDecoder
	// pendingInput is plaintext of a client that waits for the next iteration. The socket is not polled meanwhile.
	pendingInput []byte
	// frames holds the plaintext of messages that have not been flushed.
	frames []byte
	// smallFrames is the empty buffer that a pooled one has replaced as frames, until the next write.
	smallFrames []byte
	// backlog holds the flushed bytes that the socket has not accepted. They precede frames.
	backlog backlog
	// sharedStream is nil until a worker sends a page.
	sharedStream *sharedStream
	// lease is nil for an outbound connection, and without Limits.Clients.
	lease  *budget.Lease
	client clientState
	// isForwarder is set while a node may forward clients' requests on the connection. Its unread replies count
	// against its next requests, as a client's do.
	isForwarder bool

	// closeError is the failure that the handler is yet to receive.
	closeError error
	// peerAddress is the dialed address, or the advertised one of an inbound connection.
	peerAddress string
	// pathRoundTrip is 0 for an inbound connection.
	pathRoundTrip time.Duration
	cancelDial    context.CancelFunc // nil for an inbound connection
	// isAwaitingAccept is set, by the dialing goroutine, while the TCP connection is being established.
	isAwaitingAccept atomic.Bool
}

func (c *conn) Role() event.Role { return c.role }

func (c *conn) GetPeerVersion() clusterversion.Version { return c.decoder.senderVersion }

func (c *conn) GetPathRoundTrip() time.Duration { return c.pathRoundTrip }

func (c *conn) IsHandshaking() bool {
	return c.socket == noSocket && !c.isClosed && !c.isAwaitingAccept.Load()
}

func (c *conn) BufferedBytes() int { return len(c.frames) + c.backlog.Len() }

func (c *conn) Send(message *wire.Message) { c.SendWithin(message, 0) }

func (c *conn) SendWithin(message *wire.Message, delay time.Duration) {
	if c.isClosed {
		return
	}
	var err error
	oldFrames := c.frames
	if c.frames, err = appendFrame(c.frames, message, &c.set.pool); err == nil && c.BufferedBytes() > maxBufferedBytes {
		err = fmt.Errorf("%d unsent bytes exceed the limit of %d bytes", c.BufferedBytes(), maxBufferedBytes)
	}
	if err != nil {
		c.set.loop.config.Logger.Warn("closing a connection", "peer", c.peerAddress, "error", err)
		c.fail(err)
		return
	}
	if cap(c.frames) != cap(oldFrames) {
		if cap(oldFrames) < minPooledBytes && cap(c.frames) >= minPooledBytes {
			c.smallFrames = oldFrames[:0]
		}
		c.chargeBuffers()
	}
	c.set.counts.sentMessages++
	c.needsStream = c.needsStream || !message.MayBeLost
	if delay > 0 && len(c.frames) < maxHeldBytes && (c.needsStream || len(c.frames) <= c.getDatagramCapacity()) {
		c.set.scheduleFlush(c, delay)
	} else {
		c.set.markDirty(c)
	}
	if len(c.frames) >= maxReplyBatchBytes && c.isInbound {
		c.flush()
	}
}

// Close sends as much of the pending output as the socket accepts at once. A dialer discards output that the network
// is not delivering. The kernel would send it after a partition, when the peer already has the replacement of c.
func (c *conn) Close() {
	if !c.isInbound && c.socket != noSocket && c.socket.isRetransmitting() {
		c.socket.discardOutputOnClose()
	}
	c.needsStream = true // A datagram would arrive after the peer has seen the end of the stream.
	c.flush()
	c.release()
	c.closeError = nil
}

// attach starts I/O on an established socket.
func (c *conn) attach(result *handshakeResult) {
	if c.isClosed {
		result.socket.close()
		return
	}
	c.socket, c.tls, c.datagrams, c.binding = result.socket, result.tls, result.datagrams, result.binding
	c.isClientOnly, c.isVersionUnchecked, c.decoder.senderVersion = result.isClientOnly, result.isVersionUnchecked, result.peerVersion
	if !c.isInbound {
		c.pathRoundTrip = c.socket.getMinRoundTrip()
		c.set.loop.peers.recordPath(c.pathRoundTrip)
		if result.peerVersion >= clusterversion.V5 {
			c.frames = append(binary.BigEndian.AppendUint32(nil, versionFrameFlag|uint32(clusterversion.Latest)), c.frames...)
			c.needsStream = true
		}
	}
	c.set.add(c)
	c.enforceBinding()
	if c.tls != nil && !c.blocked.inbound {
		c.decryptInput(nil) // The handshake may have read beyond the preamble.
	}
}

// fail closes the connection, and tells the handler in the next iteration.
func (c *conn) fail(err error) {
	if c.isClosed {
		return
	}
	c.release()
	c.closeError = err
	c.set.loop.Post(func() {
		if c.closeError != nil {
			c.handler.HandleClose(c, c.closeError)
		}
	})
}

func (c *conn) release() {
	c.lockStream()
	c.isClosed, c.isForwarder = true, false
	c.unlockStream()
	c.lease.Close()
	if c.socket != noSocket {
		c.closeDatagramSocket()
		c.set.remove(c)
	} else if c.cancelDial != nil {
		c.cancelDial()
	}
	c.socket, c.decoder, c.frames, c.smallFrames, c.backlog = noSocket, frameDecoder{}, nil, nil, backlog{}
	c.pendingInput = nil
}

// receive reads the socket once. The poller is level-triggered, so it reports any remainder.
func (c *conn) receive() {
	buffer := c.set.readBuffer
	if c.isClient() {
		buffer = buffer[:maxClientReadBytes]
	}
	count, err := c.socket.receive(buffer)
	c.lastReadAt = c.set.loop.now
	c.set.counts.reads++
	c.set.counts.receivedBytes += count
	c.set.loop.timedPoller.recordRead(c.lastReadAt, count, len(buffer))
	switch {
	case err != nil:
		c.fail(err)
	case c.tls != nil:
		c.decryptInput(buffer[:count])
	default:
		c.deliverStreamInput(buffer[:count])
	}
	c.chargeBuffers()
}

func (c *conn) decryptInput(ciphertext []byte) {
	c.tls.setInput(ciphertext)
	for !c.isClosed {
		c.lockStream()
		plaintext, err := c.tls.decrypt(c.set.plaintextBuffer)
		c.hasTLSOutput = len(c.tls.stream.output) > 0
		c.unlockStream()
		if err != nil {
			c.fail(err)
		}
		if len(plaintext) == 0 {
			break
		}
		c.deliverStreamInput(plaintext)
	}
	if c.hasTLSOutput {
		c.set.markDirty(c)
	}
}

// deliverMessages returns the part of data that it has left for a later iteration, which is empty unless mayYield is set.
func (c *conn) deliverMessages(decoder *frameDecoder, data []byte, mayYield bool) []byte {
	// Only replies are recycled. A request, such as a log entry, may keep its whole buffer for long.
	pool := &c.set.pool
	if c.isInbound {
		pool = &bufferPool{}
		if now := c.set.loop.now; c.deliveredAt != now {
			c.deliveredAt = now
			c.set.counts.requestingConns++
		}
	}
	for messageCount := 1; len(data) > 0 && !c.isClosed; messageCount++ {
		message, rest, err := decoder.decode(data, pool, &c.set.messages)
		if err != nil {
			c.refuseFrame(err)
		}
		if message == nil || c.isVersionUnchecked && !c.admitUncheckedMessage(message) {
			break
		}
		data = rest
		c.set.counts.receivedMessages++
		if c.isClient() {
			c.recordClientMessage(decoder.lastFrameBytes, decoder == &c.decoder)
		}
		c.handler.HandleMessage(c, message)
		if mayYield && c.set.isDeliveryTimeExhausted(messageCount) {
			return data
		}
	}
	return nil
}

// flush writes as much as the socket accepts, and updates the events that the poller watches.
func (c *conn) flush() {
	c.flushAt = 0
	if c.socket == noSocket {
		return
	}
	c.sendFramesAsDatagrams()
	if c.isClosed {
		return
	}
	var err error
	if !c.blocked.outbound {
		err = c.writeOutput()
	}
	if err == nil {
		err = c.setInterest(c.computeInterest())
	}
	if err != nil {
		c.fail(err)
	}
	c.chargeBuffers()
}

func (c *conn) writeOutput() (err error) {
	data := c.frames
	c.frames, c.needsStream = c.frames[:0], false
	if isBudgetLow := c.isClient() && c.lease.IsBudgetLow(); isBudgetLow || cap(data) >= minPooledBytes {
		// Thousands of connections that each kept a large buffer would hold gigabytes.
		if c.frames, c.smallFrames = c.smallFrames, nil; isBudgetLow {
			c.frames = nil
		}
		defer c.set.pool.put(data)
	}
	if len(data) == 0 && !c.hasTLSOutput && c.backlog.Len() == 0 {
		return nil
	}
	c.lockStream()
	defer c.unlockStream()
	if c.hasTLSOutput {
		c.hasTLSOutput = false
		c.backlog.appendUnsent(c.tls.takeOutput())
	}
	if len(c.backlog.unsent) > 0 {
		var count int
		count, err = c.writeSocket(c.backlog.unsent)
		c.backlog.discardUnsent(count)
	}
	for err == nil && len(c.backlog.unsent) == 0 && len(c.backlog.chunks) > 0 {
		err = c.writeFrames(c.backlog.takeChunk())
	}
	if err != nil || len(data) == 0 {
		return err
	}
	if c.backlog.Len() > 0 {
		c.backlog.appendFrames(data)
		return nil
	}
	return c.writeFrames(data)
}

// writeFrames requires that the socket has accepted all output that precedes data.
func (c *conn) writeFrames(data []byte) (err error) {
	if c.tls != nil {
		if data, err = c.tls.encrypt(c.set.ciphertextBuffer, data); err != nil {
			return err
		}
		c.set.ciphertextBuffer = recycleBuffer(data)
	}
	count, err := c.writeSocket(data)
	c.backlog.appendUnsent(data[count:])
	return err
}

func (c *conn) writeSocket(data []byte) (int, error) {
	count, err := c.socket.send(data)
	if c.set.loop.now-c.lastReadAt > maxInteractiveGap {
		c.socket.delayAcknowledgements()
	}
	c.set.counts.writes++
	c.set.counts.sentBytes += count
	return count, err
}

func (c *conn) isReading() bool {
	pauseBytes := readPauseBytes
	if c.isClient() {
		pauseBytes = clientReadPauseBytes
	}
	return !c.blocked.inbound && (!c.isInbound || c.backlog.Len() < pauseBytes)
}

func (c *conn) computeInterest() (mask uint32) {
	if c.isReading() && len(c.pendingInput) == 0 {
		mask |= unix.EPOLLIN
	}
	if !c.blocked.outbound && c.backlog.Len() > 0 {
		mask |= unix.EPOLLOUT
	}
	return mask
}

func (c *conn) setInterest(mask uint32) error {
	oldMask := c.interest
	c.interest = mask
	return c.set.loop.poller.getEpoll(c.isInbound).changeInterest(int(c.socket), oldMask, mask)
}

// recycleBuffer returns buffer emptied, or nil if it is too large to keep.
func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}
