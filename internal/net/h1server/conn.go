package h1server

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

var errDeclined = errors.New("the request is left to net/http")

// conn is one connection, which belongs to one goroutine.
type conn struct {
	server *Server
	socket net.Conn
	input  *bufio.Reader
	// isClaimed is set while a request is being served, and for good by a drain that finds it unset.
	isClaimed atomic.Bool

	readDeadline, writeDeadline deadline

	request unary.Request
	body    bodyReader
	output  responseWriter
}

func newConn(server *Server, socket net.Conn) *conn {
	return &conn{server: server, socket: socket, output: responseWriter{socket: socket, draining: server.draining}}
}

// serve returns the connection that net/http must serve from here on, or nil if it has ended.
func (c *conn) serve() net.Conn {
	config, ctx := c.server.fallback, c.server.lifetime
	defer func() {
		if cause := recover(); cause != nil {
			cmp.Or(config.ErrorLog, log.Default()).Printf("panic serving %s: %v\n%s", c.socket.RemoteAddr(), cause, debug.Stack())
		}
	}()
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	defer context.AfterFunc(c.server.draining, c.closeIfIdle)()
	// A context of its own keeps the handlers of all connections from waiting on one channel.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if config.ConnContext != nil {
		ctx = config.ConnContext(ctx, c.socket)
	}
	c.output.expiry = unary.GetConnectionExpiry(ctx)
	c.readDeadline.update(time.Now(), cmp.Or(config.ReadHeaderTimeout, config.ReadTimeout), c.socket.SetDeadline)
	c.writeDeadline = c.readDeadline
	secured, isTLS := c.socket.(*tls.Conn)
	// net/http repeats Handshake, and reports its error.
	if isTLS && (secured.HandshakeContext(ctx) != nil || secured.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS) {
		return secured
	}
	if config.ConnState != nil {
		config.ConnState(c.socket, http.StateNew)
	}

	c.input = bufio.NewReaderSize(c.socket, maxHeadBytes)
	err := c.serveRequest(ctx)
	for err == nil && !c.output.isClosing && c.server.draining.Err() == nil {
		if err = c.waitForNextRequest(); err == nil {
			err = c.serveRequest(ctx)
		}
	}
	_ = c.socket.SetDeadline(time.Time{})
	switch {
	case !errors.Is(err, errDeclined):
		return nil
	case isTLS:
		return bufferedTLSConn{bufferedConn{secured, c.input}}
	default:
		return bufferedConn{c.socket, c.input}
	}
}

func (c *conn) serveRequest(ctx context.Context) error {
	head, err := peekHead(c.input)
	if err != nil {
		return err
	}
	if !c.isClaimed.CompareAndSwap(false, true) {
		return http.ErrServerClosed
	}
	defer c.isClaimed.Store(false)
	if !parseHead(head, &c.request) {
		return errDeclined
	}
	config, startedAt := c.server.fallback, time.Now()
	if int64(c.input.Buffered()-len(head)) < c.request.ContentLength {
		c.readDeadline.update(startedAt, config.ReadTimeout, c.socket.SetReadDeadline)
	}
	c.writeDeadline.update(startedAt, config.WriteTimeout, c.socket.SetWriteDeadline)
	c.body, c.request.Body = bodyReader{c.input, len(head), c.request.ContentLength}, &c.body
	if !c.server.handler.TryServe(ctx, &c.request, &c.output) {
		return errDeclined
	}
	return cmp.Or(c.output.err, c.body.discardRest())
}

// waitForNextRequest applies IdleTimeout until a request's first byte, and ReadHeaderTimeout to the rest of its head.
func (c *conn) waitForNextRequest() error {
	config := c.server.fallback
	c.readDeadline.update(time.Now(), cmp.Or(config.IdleTimeout, config.ReadTimeout), c.socket.SetReadDeadline)
	if err := skipEmptyLines(c.input); err != nil {
		return err
	}
	if data, _ := c.input.Peek(c.input.Buffered()); !bytes.Contains(data, []byte(lineEnd+lineEnd)) {
		c.readDeadline.update(time.Now(), cmp.Or(config.ReadHeaderTimeout, config.ReadTimeout), c.socket.SetReadDeadline)
	}
	return nil
}

func (c *conn) closeIfIdle() {
	if c.isClaimed.CompareAndSwap(false, true) {
		_ = c.socket.Close()
	}
}

// deadline is the current value of one of a socket's deadlines.
type deadline struct{ time.Time }

// update calls setDeadline unless the deadline is nearly right, which spares most requests the change
// of a timer. A timeout of 0 means no deadline.
func (d *deadline) update(now time.Time, timeout time.Duration, setDeadline func(time.Time) error) {
	const toleranceDivisor = 64
	var next time.Time
	if timeout > 0 {
		next = now.Add(timeout)
	}
	if next.Sub(d.Time).Abs() > timeout/toleranceDivisor {
		d.Time = next
		_ = setDeadline(next) // It fails only for a closed socket.
	}
}

// bodyReader leaves the request's head in input until the first Read, so that it can still be declined.
type bodyReader struct {
	input          *bufio.Reader
	headBytes      int
	remainingBytes int64
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	_, _ = b.input.Discard(b.headBytes) // The head is buffered.
	if b.headBytes = 0; b.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := b.input.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	if b.remainingBytes -= int64(count); b.remainingBytes == 0 {
		err = io.EOF
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (b *bodyReader) discardRest() error {
	_, err := b.input.Discard(b.headBytes + int(b.remainingBytes))
	return err
}

// bufferedConn is a connection whose next bytes are in input.
type bufferedConn struct {
	net.Conn
	input *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// NetConn returns the listener's connection.
func (c bufferedConn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http end an error response without a reset.
func (c bufferedConn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// bufferedTLSConn has the method from which net/http sets http.Request.TLS.
type bufferedTLSConn struct{ bufferedConn }

func (c bufferedTLSConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}
