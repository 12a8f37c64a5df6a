package h2server

import (
	"io"
	"strconv"
	"time"

	"golang.org/x/net/http2"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	// streamBytes is the memory of a stream without a handler, beyond its headers and its body.
	streamBytes = 640
	// A body is offered to the gate when it is complete, or has maxHeldBodyBytes.
	maxHeldBodyBytes = 32 << 10
	// The memory of held streams is reserved in whole units. The connection's fixed memory covers the remainder.
	holdUnitBytes = 4 << 10
)

// All methods but Start and Refuse need the connection's mutex.

// heldMemory is that of the streams in stageHeld, and of extended output.
type heldMemory struct {
	gate unary.Gate
	// reservedBytes is the argument of the last successful gate.TryHold.
	byteCount, reservedBytes int
}

// tryAdd counts byteCount more bytes, and reports whether they fit.
func (m *heldMemory) tryAdd(byteCount int) bool {
	m.byteCount += byteCount
	if unitBytes := m.byteCount / holdUnitBytes * holdUnitBytes; unitBytes != m.reservedBytes {
		if !m.gate.TryHold(unitBytes) {
			return false
		}
		m.reservedBytes = unitBytes
	}
	return true
}

// tryHold counts byteCount more bytes for s, and reports whether they may wait for the rest of the body.
func (s *stream) tryHold(byteCount int) bool {
	s.heldBytes += byteCount
	return s.conn.memory.tryAdd(byteCount)
}

func (s *stream) endHold() {
	if s.heldBytes > 0 {
		s.tryHold(-s.heldBytes)
	}
}

// holdData is receiveData in stageHeld. The connection's window returns at once, because the calls that wait would
// otherwise keep those of other accounts in the client.
func (s *stream) holdData(data []byte, frameBytes int) {
	s.conn.receiveWindow.release(frameBytes, s.conn, 0)
	if s.isRequestComplete {
		s.bodyError = io.EOF
	}
	s.releaseInput(0, frameBytes-len(data))
	if s.isRequestComplete && s.body.Len() == 0 {
		if s.tryOffer(data, len(data)) { // Only a call that is not refused needs a copy.
			s.releasedBytes, _ = s.body.Write(data)
		}
		return
	}
	capacity := s.body.Cap()
	s.releasedBytes += len(data)
	if s.body.Write(data); s.isRequestComplete || s.body.Len() >= maxHeldBodyBytes || !s.tryHold(s.body.Cap()-capacity) {
		s.offerHeldBody()
	}
}

func (s *stream) offerHeldBody() { s.tryOffer(s.body.Bytes(), s.body.Cap()) }

// tryOffer ends stageHeld. If it returns false, the call has been refused, and s must not be used again.
func (s *stream) tryOffer(body []byte, bodyBytes int) bool {
	s.endHold()
	s.stage, s.head.IsBodyOffered = stageWaiting, s.isRequestComplete
	refusal := s.conn.gate.Offer(&s.head.Request, body, s.headBytes+bodyBytes, s)
	if refusal == nil {
		return true
	}
	s.sendRefusal(refusal)
	headers := s.head.Headers
	if clear(headers); cap(headers) <= typicalFieldCount {
		*s = stream{}
		s.head.Headers = headers[:0]
		spareStreams.Put(s)
	}
	return false
}

// Start implements unary.Call.
func (s *stream) Start(ticket unary.Ticket) {
	s.head.Ticket = ticket
	go s.runHandler()
}

// Refuse implements unary.Call.
func (s *stream) Refuse(refusal *unary.Response) {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if s.failure == nil {
		s.sendRefusal(refusal)
	}
}

// sendRefusal closes s, and waits for neither a window nor buffer space.
func (s *stream) sendRefusal(refusal *unary.Response) {
	c, length := s.conn, len(refusal.Body)
	if length > 0 && length > min(s.sendWindow, c.sendWindow) {
		s.reset(http2.ErrCodeRefusedStream)
		return
	}
	c.output.isDeferring = true
	c.output.writeRefusalHeaders(s.id, refusal, c.date.FormatDate(s.startedAt))
	if c.sendWindow -= length; length > 0 {
		_ = c.output.framer.WriteData(s.id, true, refusal.Body)
	}
	if !s.isRequestComplete {
		s.reset(http2.ErrCodeNo)
	}
	s.tryClose(errStreamFinished)
	c.output.isDeferring = false
}

// refusalDelay is how long the frames of a refusal wait for others to share their write.
const refusalDelay = 10 * time.Millisecond

// encodedRefusal is a header block that only refers to the encoder's table, and so is valid until that changes.
type encodedRefusal struct {
	response *unary.Response
	date     string
	block    []byte
}

func (o *output) writeRefusalHeaders(streamID uint32, refusal *unary.Response, date string) {
	last := &o.lastRefusal
	if last.response != refusal || last.date != date {
		o.addField(":status", strconv.Itoa(refusal.Status))
		for _, field := range refusal.Headers {
			o.addField(field.Name, field.Value)
		}
		o.addField("date", date)
		if o.headerBlock.Len() > len(refusal.Headers)+2 { // Some field is more than an index.
			o.writeHeaders(streamID, len(refusal.Body) == 0)
			return
		}
		*last = encodedRefusal{refusal, date, append(last.block[:0], o.headerBlock.Next(maxFrameBytes)...)}
	}
	_ = o.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: last.block, EndStream: len(refusal.Body) == 0, EndHeaders: true})
}
