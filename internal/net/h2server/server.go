// Package h2server serves the HTTP/2 connections of an http.Server with less CPU than net/http does.
//
// net/http passes every frame through a connection's goroutine and waits for the result, which is half
// the cost of a small call. Here the goroutines of a connection share one mutex and one output buffer.
// golang.org/x/net/http2 encodes and decodes all headers, encodes all frames, and parses all but the plain ones of a call.
// This package has the state of streams, flow control and timeouts. journal/http-interfaces.md has the measurements.
//
// It has no server push, priorities, CONNECT or informational responses other than 100. It discards the
// trailers of a request, and a handler sets its own with http.TrailerPrefix.
package h2server

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	// maxFrameBytes is the smallest limit that HTTP/2 allows, and applies in both directions.
	maxFrameBytes    = 16 << 10
	frameHeaderBytes = 9
	// receiveWindowBytes bounds the request bodies of one connection that no handler has read.
	receiveWindowBytes = unary.MaxUnreadBodyBytes
	// Without a gate, maxStreamCount streams may be open. Twice as many handlers that no gate has started may run,
	// because one outlives the reset of its stream.
	maxStreamCount = 250
	// maxGatedStreamCount is so high that the excess of a flood reaches the gate. A client's own queue is first in, first
	// out: once it is as long as the timeout, the client sends only calls that are about to expire.
	maxGatedStreamCount = 1 << 16
	// The protocol's initial values.
	initialWindowBytes = 1<<16 - 1
	headerTableBytes   = 4 << 10
	// closeTimeout is how long a client has to read the last frames of a connection.
	closeTimeout = time.Second
	// drainGracePeriod is how long a client has to read the first GOAWAY of a connection that has expired.
	drainGracePeriod = 10 * time.Second
)

// Install makes server use this package for HTTP/2, with its MaxHeaderBytes, timeouts, ConnContext and
// ErrorLog. Its ConnState sees each connection become active once. Install must precede Serve.
// Each POST is first offered to unaryHandler, unless that is nil.
func Install(server *http.Server, unaryHandler unary.Handler) {
	shutdown, beginShutdown := context.WithCancel(context.Background())
	server.RegisterOnShutdown(beginShutdown)
	serve := func(socket net.Conn, preface string, handler http.Handler) {
		if server.ConnState != nil {
			server.ConnState(socket, http.StateActive)
		}
		_ = socket.SetDeadline(time.Time{})
		c := newConn(handler.(interface{ BaseContext() context.Context }).BaseContext(), server, socket, handler, unaryHandler)
		defer context.AfterFunc(shutdown, c.drain)()
		defer context.AfterFunc(unary.GetConnectionExpiry(c.ctx), c.announceDrain)()
		c.serve(preface)
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, handler http.Handler) {
			serve(socket, http2.ClientPreface, handler)
		},
		// net/http passes a plaintext connection like this, as it does to x/net/http2, and has read the preface.
		"unencrypted_http2": func(_ *http.Server, wrapper *tls.Conn, handler http.Handler) {
			serve(wrapper.NetConn().(interface{ UnencryptedNetConn() net.Conn }).UnencryptedNetConn(), "", handler)
		},
	}
}

// conn is one connection. Its goroutines are the reader, the writer and a handler for each stream that has started.
type conn struct {
	server       *http.Server
	socket       net.Conn
	handler      http.Handler
	unaryHandler unary.Handler
	// gate may be nil. The mutex guards its calls.
	gate unary.Gate
	// ctx has the values of ConnContext, and never ends.
	ctx           context.Context
	tlsState      *tls.ConnectionState
	remoteAddress string

	// readAt is when the reader has last filled its buffer.
	readAt time.Time

	// mutex guards the fields below, and those of the streams. Nothing holds it during I/O.
	mutex  sync.Mutex
	output output
	// streams holds the streams that wait for a handler, or whose handler has neither returned nor sent a unary response.
	streams streamTable
	// openCount counts those of them that have not failed.
	openCount int
	// ungatedCount counts the running handlers that gate has not started.
	ungatedCount int
	memory       heldMemory
	// lastStreamID is the highest that the client has used, and lastAcceptedID the highest that was not reset at once.
	lastStreamID, lastAcceptedID uint32
	receiveWindow                receiveWindow
	// sendWindow is the connection's, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int
	// sendWindowChanged is broadcast when any send window grows, and when a stream fails.
	sendWindowChanged sync.Cond
	idleSince         time.Time
	timeoutCheck      *time.Timer
	date              unary.DateCache
	// isDraining is set once GOAWAY has been sent.
	isDraining bool
}

func newConn(ctx context.Context, server *http.Server, socket net.Conn, handler http.Handler, unaryHandler unary.Handler) *conn {
	c := &conn{
		server: server, socket: socket, handler: handler, unaryHandler: unaryHandler, remoteAddress: socket.RemoteAddr().String(),
		ctx:           context.WithoutCancel(ctx),
		receiveWindow: receiveWindow{freeBytes: receiveWindowBytes},
		sendWindow:    initialWindowBytes, initialSendWindow: initialWindowBytes, idleSince: time.Now(),
	}
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		c.tlsState = new(secured.ConnectionState())
	}
	if gated, isGated := unaryHandler.(unary.GatedHandler); isGated {
		c.gate = gated.OpenGate(ctx)
		c.memory.gate = c.gate
	}
	c.sendWindowChanged.L = &c.mutex
	c.output.initialize(socket, &c.mutex, &c.memory)
	_ = c.output.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.getMaxStreamCount())},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: c.getMaxHeaderListBytes()},
	)
	_ = c.output.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	return c
}

func (c *conn) getMaxStreamCount() int {
	if c.gate != nil {
		return maxGatedStreamCount
	}
	return maxStreamCount
}

// getMaxHeaderListBytes adds the 32 bytes that HTTP/2 counts for each field, for ten fields.
func (c *conn) getMaxHeaderListBytes() uint32 {
	if c.server.MaxHeaderBytes <= 0 {
		return http.DefaultMaxHeaderBytes
	}
	return uint32(c.server.MaxHeaderBytes + 10*32)
}

// serve returns when the connection has ended. Its handlers may still be running.
func (c *conn) serve(expectedPreface string) {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(c.output.runWriter)
	c.checkTimeouts()
	defer c.close()

	preface := make([]byte, len(expectedPreface))
	if _, err := io.ReadFull(c.socket, preface); err == nil && string(preface) == expectedPreface {
		c.readFrames()
	}
}

func (c *conn) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timeoutCheck != nil {
		c.timeoutCheck.Stop()
	}
	for s := range c.streams.all() {
		s.fail(errConnectionClosed)
	}
	c.output.close()
	_ = c.socket.SetDeadline(time.Now().Add(closeTimeout))
}

// announceDrain makes the client use another connection, but still accepts the streams that it has sent meanwhile (RFC 9113, section 6.8).
func (c *conn) announceDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDraining {
		_ = c.output.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		time.AfterFunc(drainGracePeriod, c.drain)
	}
}

// drain makes the client start no further streams, and ends the connection after the last one.
func (c *conn) drain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainLocked()
}

func (c *conn) drainLocked() {
	if !c.isDraining {
		c.isDraining = true
		_ = c.output.framer.WriteGoAway(c.lastAcceptedID, http2.ErrCodeNo, nil)
		c.checkIdle()
	}
}

// checkIdle leaves the closing to the client at first, because closing a socket with unread input
// discards its unsent output.
func (c *conn) checkIdle() {
	if c.streams.count() == 0 {
		if c.idleSince = time.Now(); c.isDraining && !c.output.isClosed {
			_ = c.socket.SetDeadline(c.idleSince.Add(closeTimeout))
		}
	}
}

// checkTimeouts enforces the server's timeouts up to a quarter of the shortest one late, which spares
// each stream two timers.
func (c *conn) checkTimeouts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasExpired := func(since time.Time, timeout time.Duration) bool { return timeout > 0 && time.Since(since) >= timeout }
	for s := range c.streams.all() {
		if hasExpired(s.startedAt, c.server.WriteTimeout) {
			s.reset(http2.ErrCodeInternal)
		} else if hasExpired(s.startedAt, c.server.ReadTimeout) {
			if s.failBody(errReadTimeout); s.stage == stageHeld {
				s.offerHeldBody()
			}
		}
	}
	if c.streams.count() == 0 && hasExpired(c.idleSince, c.server.IdleTimeout) {
		c.drainLocked()
	}
	var shortest time.Duration
	for _, timeout := range []time.Duration{c.server.ReadTimeout, c.server.WriteTimeout, c.server.IdleTimeout} {
		if timeout > 0 && (shortest == 0 || timeout < shortest) {
			shortest = timeout
		}
	}
	if shortest > 0 && !c.output.isClosed {
		c.timeoutCheck = time.AfterFunc(shortest/4, c.checkTimeouts)
	}
}

func (c *conn) logError(format string, arguments ...any) {
	logger := c.server.ErrorLog
	if logger == nil {
		logger = log.Default()
	}
	logger.Printf(format, arguments...)
}
