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

// stream is one request and its response. The connection's mutex guards its fields, except head
// and response, which belong to the handler.
type stream struct {
	conn      *conn
	id        uint32
	startedAt time.Time
	cancel    context.CancelFunc
	// failure is set once the stream may send nothing more.
	failure    error
	sendWindow int

	// body is the input that the handler has not read, and bodyError what follows it.
	body          bytes.Buffer
	bodyError     error
	bodyChanged   sync.Cond
	receiveWindow receiveWindow
	// missingBytes is what Content-Length still promises, or -1 without that header.
	missingBytes      int64
	isRequestComplete bool

	head     requestHead
	response responseWriter
}

func (c *conn) startStream(frame *http2.MetaHeadersFrame) error {
	head, err := parseHead(frame)
	if err != nil {
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeProtocol, Cause: err}
	}
	s := &stream{
		head: head, missingBytes: head.ContentLength,
		conn: c, id: frame.StreamID, startedAt: time.Now(), sendWindow: c.initialSendWindow,
		receiveWindow: receiveWindow{freeBytes: receiveWindowBytes}, isRequestComplete: frame.StreamEnded(),
	}
	s.bodyChanged.L, s.response.stream = &c.mutex, s
	ctx, cancel := context.WithCancel(c.ctx)
	s.cancel, s.head.Body, s.response.isHead = cancel, requestBody{s}, head.method == http.MethodHead
	if s.isRequestComplete {
		s.bodyError = io.EOF
	} else if head.expectsContinue {
		c.output.addField(":status", "100")
		c.output.writeHeaders(s.id, false)
	}
	c.streams[s.id], c.lastAcceptedID = s, s.id
	c.openCount++
	c.output.isShared = len(c.streams) > 1
	c.unstartedCount.Add(1)
	go s.runHandler(ctx)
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

func (s *stream) runHandler(ctx context.Context) {
	growStack(s.id)
	s.conn.unstartedCount.Add(-1)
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
		c.removeStream(s.id)
	}()
	s.serveRequest(ctx)
	isComplete = true
}

// removeStream may be called more than once.
func (c *conn) removeStream(id uint32) {
	if c.streams[id] != nil {
		delete(c.streams, id)
		c.output.isShared = len(c.streams) > 1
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
	s.cancel()
	s.discardBody(cause)
	return true
}

func (s *stream) discardBody(cause error) {
	s.conn.receiveWindow.release(s.body.Len(), s.conn, 0)
	s.body, s.bodyError = bytes.Buffer{}, cause
	s.bodyChanged.Broadcast()
}

// failBody makes cause follow the input so far, unless the body has already ended.
func (s *stream) failBody(cause error) {
	if s.bodyError == nil {
		s.bodyError = cause
		s.bodyChanged.Broadcast()
	}
}

// appendBody discards data if the body has failed.
func (s *stream) appendBody(data []byte, isLast bool) error {
	if s.isRequestComplete {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	}
	if s.missingBytes >= 0 {
		if s.missingBytes -= int64(len(data)); s.missingBytes < 0 || isLast && s.missingBytes > 0 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
		}
	}
	if s.bodyError == nil {
		s.body.Write(data)
		s.bodyChanged.Broadcast()
	}
	if s.isRequestComplete = isLast; isLast {
		s.failBody(io.EOF)
	}
	return nil
}

// releaseInput lets the client send byteCount more bytes.
func (s *stream) releaseInput(byteCount int) {
	s.conn.receiveWindow.release(byteCount, s.conn, 0)
	if s.bodyError == nil {
		s.receiveWindow.release(byteCount, s.conn, s.id)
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
	if b.releaseInput(count); b.body.Len() > 0 {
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
