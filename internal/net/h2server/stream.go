package h2server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

var (
	errConnectionClosed = errors.New("the HTTP/2 connection is closed")
	errStreamFinished   = errors.New("the handler of the HTTP/2 stream has returned")
	errReadTimeout      = fmt.Errorf("read the request body: %w", os.ErrDeadlineExceeded)
)

type stage uint8

const (
	// stageHeld lasts until the gate is offered the request.
	stageHeld stage = iota
	// stageWaiting is the wait in the gate and for a CPU.
	stageWaiting
	stageRunning
)

// stream is one request and its response. The connection's mutex guards its fields, except head
// and response, which belong to the handler.
type stream struct {
	conn               *conn
	id                 uint32
	startedAt          time.Time
	stage              stage
	isGated, isRemoved bool
	// headBytes is its memory without the body, and heldBytes its part of conn.memory.
	headBytes, heldBytes int
	// cancel is set in stageRunning.
	cancel context.CancelFunc
	// failure is set once the stream may send nothing more.
	failure    error
	sendWindow int

	// body is the input that the handler has not read, and bodyError what follows it.
	body          bytes.Buffer
	bodyError     error
	bodyChanged   sync.Cond
	receiveWindow receiveWindow
	// releasedBytes at the start of body no longer count against the connection's window.
	releasedBytes int
	// missingBytes is what Content-Length still promises, or -1 without that header.
	missingBytes      int64
	isRequestComplete bool

	head     requestHead
	response responseWriter
}

// spareStreams has the streams that a gate has refused at once, to which nothing refers.
var spareStreams = sync.Pool{New: func() any { return new(stream) }}

func (c *conn) openStream(block *headerBlock) error {
	s := spareStreams.Get().(*stream)
	head := &s.head
	if err := head.parse(block); err != nil {
		return http2.StreamError{StreamID: block.StreamID, Code: http2.ErrCodeProtocol, Cause: err}
	}
	s.isGated = c.gate != nil && c.gate.CoversPath(head.Path)
	if !s.isGated && c.ungatedCount >= 2*maxStreamCount {
		return http2.StreamError{StreamID: block.StreamID, Code: http2.ErrCodeRefusedStream}
	}
	s.conn, s.id, s.startedAt, s.sendWindow = c, block.StreamID, c.readAt, c.initialSendWindow
	s.missingBytes, s.receiveWindow.freeBytes, s.isRequestComplete = head.ContentLength, receiveWindowBytes, block.endsStream()
	s.bodyChanged.L, s.response.stream, s.response.isHead, head.Body = &c.mutex, s, head.method == http.MethodHead, requestBody{s}
	if s.isRequestComplete {
		s.bodyError = io.EOF
	} else if head.expectsContinue {
		c.output.addField(":status", "100")
		c.output.writeHeaders(s.id, false)
	}
	c.streams.add(s)
	c.lastAcceptedID = s.id
	c.openCount++
	c.output.isShared = c.streams.count() > 1
	if !s.isGated {
		s.stage = stageWaiting
		c.ungatedCount++
		go s.runHandler()
	} else if s.headBytes = streamBytes + block.byteCount; !s.tryHold(s.headBytes) || s.isRequestComplete {
		s.offerHeldBody()
	}
	return nil
}

// growStack gives its goroutine a stack that holds a unary call. The runtime copies a stack frame by frame, so that
// is cheapest while it has few. The result only keeps the compiler from removing the array.
//
//go:noinline
func growStack(index uint32) byte {
	var frame [4 << 10]byte
	return frame[int(index)%len(frame)]
}

func (s *stream) runHandler() {
	growStack(s.id)
	defer s.endTicket()
	c, isComplete := s.conn, false
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it too.
			c.logError("panic serving %s: %v\n%s", c.remoteAddress, cause, debug.Stack())
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isComplete {
			s.response.finish()
		} else {
			s.reset(http2.ErrCodeInternal)
		}
		if c.removeStream(s); !s.isGated {
			c.ungatedCount--
		}
	}()
	if ctx, hasBody := s.beginHandler(); ctx != nil {
		if !hasBody {
			s.endTicket()
		}
		s.serveRequest(ctx)
		isComplete = true
	}
}

// beginHandler returns the request's context, or nil if the request is malformed, or has been reset in the gate.
func (s *stream) beginHandler() (ctx context.Context, hasBody bool) {
	isValid := s.head.validate()
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if !isValid {
		s.reset(http2.ErrCodeProtocol)
	}
	if !isValid || s.failure != nil && s.isGated {
		return nil, false
	}
	s.stage = stageRunning
	if ctx, s.cancel = context.WithCancel(s.conn.ctx); s.failure != nil {
		s.cancel()
	}
	return ctx, s.isRequestComplete
}

// endTicket must not be called with the mutex.
func (s *stream) endTicket() {
	if ticket := s.head.Ticket; ticket != nil {
		s.head.Ticket = nil
		ticket.End()
	}
}

// removeStream may be called more than once.
func (c *conn) removeStream(s *stream) {
	if !s.isRemoved {
		s.isRemoved = true
		c.streams.remove(s)
		c.output.isShared = c.streams.count() > 1
		c.checkIdle()
	}
}

// reset fails the stream and tells the client, unless the stream has already failed.
func (s *stream) reset(code http2.ErrCode) {
	if s.failure == nil {
		_ = s.conn.output.framer.WriteRSTStream(s.id, code)
		s.fail(http2.StreamError{StreamID: s.id, Code: code})
	}
}

// fail ends every wait of the handler.
func (s *stream) fail(cause error) {
	if s.tryClose(cause) {
		s.conn.sendWindowChanged.Broadcast()
		s.conn.output.hasSpace.Broadcast()
	}
}

// tryClose cancels the request's context and discards its body, unless the stream has already failed.
func (s *stream) tryClose(cause error) bool {
	if s.failure != nil {
		return false
	}
	s.failure = cause
	s.conn.openCount--
	if s.discardBody(cause); s.stage == stageRunning {
		s.cancel()
	} else {
		s.endHold()
		s.conn.removeStream(s)
	}
	return true
}

func (s *stream) discardBody(cause error) {
	s.conn.receiveWindow.release(s.body.Len()-s.releasedBytes, s.conn, 0)
	s.body, s.bodyError, s.releasedBytes = bytes.Buffer{}, cause, 0
	s.bodyChanged.Broadcast()
}

// failBody makes cause follow the input so far, unless the body has already ended.
func (s *stream) failBody(cause error) {
	if s.bodyError == nil {
		s.bodyError = cause
		s.bodyChanged.Broadcast()
	}
}

// receiveData takes the data of a frame that has used frameBytes of both windows. It discards data if the body has failed.
func (s *stream) receiveData(data []byte, frameBytes int, isLast bool) error {
	if code := s.countData(len(data), isLast); code != http2.ErrCodeNo {
		s.conn.receiveWindow.release(frameBytes, s.conn, 0)
		return http2.StreamError{StreamID: s.id, Code: code}
	}
	if s.stage == stageHeld {
		s.holdData(data, frameBytes)
		return nil
	}
	if s.bodyError == nil {
		s.body.Write(data)
		s.bodyChanged.Broadcast()
		frameBytes -= len(data)
		if s.stage == stageWaiting && s.body.Len() <= s.head.WaitingBodyBytes {
			s.releasedBytes += len(data)
			s.releaseInput(len(data), 0)
		}
	}
	if isLast {
		s.failBody(io.EOF)
	}
	s.releaseInput(frameBytes, frameBytes) // padding, and data that was discarded
	return nil
}

func (s *stream) countData(byteCount int, isLast bool) http2.ErrCode {
	if s.isRequestComplete {
		return http2.ErrCodeStreamClosed
	}
	if s.missingBytes >= 0 {
		if s.missingBytes -= int64(byteCount); s.missingBytes < 0 || isLast && s.missingBytes > 0 {
			return http2.ErrCodeProtocol
		}
	}
	s.isRequestComplete = isLast
	return http2.ErrCodeNo
}

// releaseInput lets the client send more bytes on the connection and on the stream.
func (s *stream) releaseInput(connectionBytes, streamBytes int) {
	s.conn.receiveWindow.release(connectionBytes, s.conn, 0)
	if s.bodyError == nil {
		s.receiveWindow.release(streamBytes, s.conn, s.id)
	}
}

// requestBody implements io.ReadCloser.
type requestBody struct{ *stream }

func (b requestBody) Read(buffer []byte) (int, error) {
	b.conn.mutex.Lock()
	defer b.conn.mutex.Unlock()
	for b.body.Len() == 0 && b.bodyError == nil {
		b.bodyChanged.Wait()
	}
	count, _ := b.body.Read(buffer)
	releasedBytes := min(count, b.releasedBytes)
	b.releasedBytes -= releasedBytes
	if b.releaseInput(count-releasedBytes, count); b.body.Len() > 0 {
		return count, nil
	}
	b.body = bytes.Buffer{} // Each of many streams could otherwise keep a buffer as large as the window.
	return count, b.bodyError
}

func (b requestBody) Close() error {
	b.conn.mutex.Lock()
	defer b.conn.mutex.Unlock()
	b.discardBody(http.ErrBodyReadAfterClose)
	return nil
}
