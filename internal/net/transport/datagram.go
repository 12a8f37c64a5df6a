package transport

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A TLS connection can have a datagram path beside its stream, for small messages whose caller
// repeats them if no reply comes. A request and its reply cost the kernel half as much over UDP as
// over TCP, and need no third packet as an acknowledgement. journal/datagrams.md has the measurements.
//
//	path ID(4) sequence number(4) frames(encrypted) tag(16)
//
// The cipher is AES-128-GCM with a key exported from the TLS session, so a datagram has the stream's
// authentication. The nonce is the direction and the sequence number. A datagram without frames is a
// probe, which the acceptor answers in kind.
//
// The path is only a shortcut. Whenever it is in doubt, messages take the stream, which brings
// TCP's retransmission and congestion control.
const (
	// datagramProtocol is the ALPN name by which both ends agree on a path.
	datagramProtocol = "zephyr-datagrams/1"
	datagramKeyLabel = "EXPORTER-zephyr-datagrams"

	// maxDatagramBytes fits the smallest MTU of IPv6. A datagram to a peer of version 5 may instead be as large as a
	// segment of the stream, up to maxLargeDatagramBytes.
	maxDatagramBytes, maxLargeDatagramBytes = 1232, 4096
	datagramHeaderBytes                     = 8
	datagramTagBytes                        = 16
	maxDatagramFrameBytes                   = maxDatagramBytes - datagramHeaderBytes - datagramTagBytes
	// maxSequenceNumber keeps both directions together within the AES-GCM limit of RFC 9001, appendix B.1.
	maxSequenceNumber = 1 << 27

	probeInterval = time.Second
	// lossPenalty is how long an end sends no datagram after it has missed one.
	lossPenalty = 500 * time.Millisecond
)

// silencePolicy says how long a dialer's calls may get no datagram in reply until it probes before it sends more.
// The limit follows the usual silence, because the stream would only add packets to the load of a slow peer.
var silencePolicy = rpc.HedgePolicy{MinDelay: 100 * time.Millisecond, MaxDelay: probeInterval, DeviationFactor: 8}

var (
	errDatagramKeyExhausted = errors.New("the datagram key has reached its usage limit")
	errPartialDatagram      = errors.New("a datagram ends within a frame")
)

// pathID names a path at the acceptor: the index of its loop in the top byte, and the file
// descriptor of its stream below.
type pathID uint32

func newPathID(loopIndex int, stream socket) pathID { return pathID(loopIndex<<24 | int(stream)) }

func (id pathID) getStream() socket { return socket(id & (1<<24 - 1)) }

// datagramPath is the state of one end. The zero value is a connection without a path.
type datagramPath struct {
	cipher cipher.AEAD
	id     pathID
	// The sequence numbers count from 1. A datagram is accepted only if it is newer than all before,
	// so none is delivered twice.
	sentNumber, receivedNumber uint32
	// peer is where an acceptor sends: the source of the newest datagram.
	peer socketAddress
	// socket is a dialer's own, from its first probe on. It is 0 until then, and for an acceptor.
	socket socket

	// segmentBytes is the maximum segment size of the stream.
	segmentBytes int

	penaltyEnd time.Duration
	// unansweredSince is when a dialer first allowed a call with MayBeLost after its last receipt, or 0.
	unansweredSince time.Duration
	// silence has the times from unansweredSince to the next receipt.
	silence     rpc.LatencyEstimator
	nextProbeAt time.Duration
}

func newDatagramPath(state *tls.ConnectionState, id pathID) (datagramPath, error) {
	key, err := state.ExportKeyingMaterial(datagramKeyLabel, nil, 16)
	if err != nil {
		return datagramPath{}, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return datagramPath{}, err
	}
	aead, err := cipher.NewGCM(block)
	return datagramPath{cipher: aead, id: id, silence: rpc.NewLatencyEstimator(&silencePolicy)}, err
}

func (p *datagramPath) isUsable(now time.Duration) bool {
	return p.receivedNumber > 0 && now >= p.penaltyEnd &&
		(p.unansweredSince == 0 || now-p.unansweredSince < p.silence.GetHedgeDelay())
}

// tryStartCall reports whether a dialer may send a call with MayBeLost.
func (p *datagramPath) tryStartCall(now time.Duration) bool {
	if !p.isUsable(now) {
		return false
	}
	// The reply may be a datagram even if the call ends up in the stream.
	p.unansweredSince = cmp.Or(p.unansweredSince, now)
	return true
}

func (p *datagramPath) recordReceipt(number uint32, now time.Duration) {
	if p.unansweredSince != 0 {
		p.silence.Record(now - p.unansweredSince)
	}
	p.receivedNumber, p.unansweredSince, p.nextProbeAt = number, 0, 0
}

// datagramNonce is scratch space. On the stack it would escape through cipher.AEAD.
type datagramNonce [12]byte

func (n *datagramNonce) build(header []byte, isFromDialer bool) []byte {
	n[0] = 0
	if isFromDialer {
		n[0] = 1
	}
	copy(n[len(n)-datagramHeaderBytes:], header)
	return n[:]
}

// TryDatagrams implements event.Conn.
func (c *conn) TryDatagrams() bool {
	path, now := &c.datagrams, c.set.loop.now
	if path.tryStartCall(now) {
		return true
	}
	if path.cipher != nil && now >= max(path.nextProbeAt, path.penaltyEnd) {
		path.nextProbeAt = now + probeInterval
		c.sendProbe()
	}
	return false
}

func (c *conn) sendProbe() {
	if !c.isInbound && c.datagrams.socket == 0 {
		if err := c.openDatagramSocket(); err != nil {
			c.set.loop.config.Logger.Debug("cannot open a datagram socket", "peer", c.peerAddress, "error", err)
			return
		}
	}
	if !c.blocked.outbound {
		c.sendDatagram(nil)
	}
}

func (c *conn) openDatagramSocket() error {
	opened, err := c.socket.dialDatagrams()
	if err != nil {
		return err
	}
	if err := c.set.loop.poller.outbound.changeInterest(int(opened), 0, unix.EPOLLIN); err != nil {
		opened.close()
		return err
	}
	c.datagrams.socket = opened
	c.set.register(opened, c)
	return nil
}

func (c *conn) closeDatagramSocket() {
	if opened := c.datagrams.socket; opened != 0 {
		c.set.outgoing.send() // The batch must not outlive the descriptor.
		_ = c.set.loop.poller.outbound.changeInterest(int(opened), unix.EPOLLIN, 0)
		c.set.register(opened, nil)
		opened.close()
	}
	c.datagrams = datagramPath{}
}

// getDatagramCapacity returns how many bytes of frames a datagram can have.
func (c *conn) getDatagramCapacity() int {
	if c.decoder.senderVersion < clusterversion.V5 {
		return maxDatagramFrameBytes
	}
	return max(min(c.datagrams.segmentBytes, maxLargeDatagramBytes)-datagramHeaderBytes-datagramTagBytes, maxDatagramFrameBytes)
}

func (c *conn) canSendDatagram() bool {
	return !c.needsStream && !c.blocked.outbound && c.datagrams.isUsable(c.set.loop.now)
}

// sendFramesAsDatagrams sends the unflushed frames if they may be lost and fit two datagrams, which cost less
// than one write to the stream.
func (c *conn) sendFramesAsDatagrams() {
	frames, capacity := c.frames, c.getDatagramCapacity()
	if len(frames) == 0 || !c.canSendDatagram() {
		return
	}
	firstBytes := len(frames)
	if firstBytes > capacity {
		firstBytes = countWholeFrameBytes(frames, capacity)
	}
	if len(frames)-firstBytes > capacity {
		return
	}
	c.frames = frames[:0]
	c.sendDatagram(frames[:firstBytes])
	if firstBytes < len(frames) && !c.isClosed {
		c.sendDatagram(frames[firstBytes:])
	}
}

// sendDatagram adds frames to the batch that leaves at the end of the iteration.
func (c *conn) sendDatagram(frames []byte) {
	path, set := &c.datagrams, c.set
	if path.sentNumber++; path.sentNumber > maxSequenceNumber {
		c.fail(errDatagramKeyExhausted)
		return
	}
	source := set.datagramSocket
	if !c.isInbound {
		source = path.socket
	}
	if !set.outgoing.hasSpace(source) {
		set.outgoing.send()
	}
	header := set.outgoing.add(source, &path.peer, datagramHeaderBytes+len(frames)+datagramTagBytes)[:0]
	header = binary.BigEndian.AppendUint32(header, uint32(path.id))
	header = binary.BigEndian.AppendUint32(header, path.sentNumber)
	// The nonce contains the header, and so authenticates it.
	datagram := path.cipher.Seal(header, set.nonce.build(header, !c.isInbound), frames, nil)
	set.counts.writes++
	set.counts.sentDatagrams++
	set.counts.sentBytes += len(datagram)
}

// receiveDatagram delivers the messages of datagram, unless it is forged, damaged or out of order.
func (c *conn) receiveDatagram(datagram []byte, source *socketAddress) {
	path, now := &c.datagrams, c.set.loop.now
	header, sealed := datagram[:datagramHeaderBytes], datagram[datagramHeaderBytes:]
	number := binary.BigEndian.Uint32(header[4:])
	if path.cipher == nil || number <= path.receivedNumber || !c.isReading() {
		return
	}
	frames, err := path.cipher.Open(sealed[:0], c.set.nonce.build(header, c.isInbound), sealed, nil)
	if err != nil {
		return
	}
	if missedCount := number - path.receivedNumber - 1; missedCount > 0 {
		c.set.loop.config.Metrics.missedDatagrams.Add(float64(missedCount))
		path.penaltyEnd = now + lossPenalty
	}
	path.recordReceipt(number, now)
	c.set.counts.reads++
	if c.isInbound {
		path.peer = *source
		if len(frames) == 0 && path.isUsable(now) {
			c.sendProbe()
		}
	}
	decoder := frameDecoder{policy: c.decoder.policy}
	if c.deliverMessages(&decoder, frames, false); decoder.headerLength > 0 {
		c.fail(errPartialDatagram)
	}
}

// receiveDatagrams reads source. owner is the connection that dialed it, or nil for the socket that
// the inbound connections share.
func (s *connSet) receiveDatagrams(source socket, owner *conn) {
	for range maxDatagramsPerIteration / datagramBatchSize {
		count := s.incoming.receive(source)
		for index := range count {
			datagram, address := s.incoming.get(index)
			s.counts.receivedBytes += len(datagram)
			if len(datagram) < datagramHeaderBytes+datagramTagBytes {
				continue
			}
			c := owner
			if c == nil {
				c = s.findConn(pathID(binary.BigEndian.Uint32(datagram)).getStream())
			}
			if c != nil {
				c.receiveDatagram(datagram, address)
			}
		}
		if count < datagramBatchSize || owner != nil && owner.isClosed || owner == nil && !s.canReadClientDatagrams() {
			return
		}
	}
}
