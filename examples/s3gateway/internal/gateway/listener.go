package gateway

import (
	"container/list"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
)

// acceptRetryDelay is the pause after a failed accept, such as one without a free descriptor.
const acceptRetryDelay = 50 * time.Millisecond

// evictingListener keeps at most maxCount connections open. Beyond that, it closes the connection that has been
// without an authenticated request for longest, so that connections without credentials lock nobody out.
type evictingListener struct {
	net.Listener
	*connSet
}

// connSet holds the connections of all listeners of a gateway, which has one for each address of its host name.
type connSet struct {
	maxCount    int
	idleTimeout time.Duration

	mutex     sync.Mutex
	openCount int
	// evictable holds each open *evictableConn that serves no request or whose response has stalled, the longest idle one first.
	evictable list.List
}

// newConnSet counts a socket and a blob for each connection. A quarter of the descriptors remains for
// the targets of copies, for directories and for Zephyr.
func newConnSet(idleTimeout time.Duration) (*connSet, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return &connSet{maxCount: int(min(maxConnections, limit.Cur/8*3)), idleTimeout: idleTimeout}, nil
}

// acceptSocket retries after the errors of the system call, because any error would end the server.
func (l *evictingListener) acceptSocket() (net.Conn, error) {
	for isFirst := true; ; isFirst = false {
		socket, err := l.Listener.Accept()
		if !errors.As(err, new(syscall.Errno)) {
			return socket, err
		}
		if isFirst {
			slog.Warn("cannot accept a connection; retrying", "error", err)
		}
		time.Sleep(acceptRetryDelay)
	}
}

func (l *evictingListener) Accept() (net.Conn, error) {
	socket, err := l.acceptSocket()
	if err != nil {
		return nil, err
	}
	conn := &evictableConn{Conn: socket, listener: l, startedAt: getStartTime(socket)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conn.element = l.evictable.PushBack(conn)
	if l.openCount++; l.openCount > l.maxCount {
		_ = l.evictable.Front().Value.(*evictableConn).closeLocked() // The server's next read reports it.
	}
	return conn, nil
}

// connState says whether a connection can be evicted.
type connState int

const (
	// connIdle is the only state in which it can.
	connIdle connState = iota
	connHandling
	// connResponding lasts from the end of an authenticated request's handler until the next read.
	connResponding
	connClosed
)

type evictableConn struct {
	net.Conn
	listener  *evictingListener
	startedAt time.Time
	// state and element are guarded by listener.mutex. element is in listener.evictable during connIdle.
	state   connState
	element *list.Element
}

// protectConnection keeps a connection from being evicted while the later handlers run, and if they
// authenticate the request, until the response is written.
func protectConnection(ctx fiber.Ctx) error {
	conn := ctx.RequestCtx().Conn().(*evictableConn)
	conn.setState(connHandling)
	defer func() {
		if utils.ContextKeySignature.IsSet(ctx) {
			conn.setState(connResponding)
		} else {
			conn.setState(connIdle)
		}
	}()
	return ctx.Next()
}

// Read has a timeout within a handler, which holds a request slot.
func (c *evictableConn) Read(buffer []byte) (int, error) {
	if c.replaceState(connResponding, connIdle) == connHandling {
		// These fail only on a closed connection, which the read reports.
		_ = c.SetReadDeadline(time.Now().Add(c.listener.idleTimeout))
		defer func() { _ = c.SetReadDeadline(time.Time{}) }()
	}
	return c.Conn.Read(buffer)
}

// Write makes the connection evictable while its response has stalled. A client may pause a download for any time.
func (c *evictableConn) Write(data []byte) (int, error) {
	previousState := make(chan connState, 1)
	timer := time.AfterFunc(c.listener.idleTimeout, func() { previousState <- c.replaceState(connResponding, connIdle) })
	count, err := c.Conn.Write(data)
	if !timer.Stop() && <-previousState == connResponding {
		c.replaceState(connIdle, connResponding)
	}
	return count, err
}

// replaceState sets the state to next if it is expected, and returns the state that it has found.
func (c *evictableConn) replaceState(expected, next connState) connState {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	previous := c.state
	if previous == expected {
		c.setStateLocked(next)
	}
	return previous
}

func (c *evictableConn) Close() error {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	return c.closeLocked()
}

func (c *evictableConn) closeLocked() error {
	if c.state == connClosed {
		return nil
	}
	c.setStateLocked(connClosed)
	c.listener.openCount--
	return c.Conn.Close()
}

func (c *evictableConn) setState(state connState) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.setStateLocked(state)
}

func (c *evictableConn) setStateLocked(state connState) {
	if c.state == connClosed {
		return
	}
	if c.state == connIdle {
		c.listener.evictable.Remove(c.element)
	}
	if c.state = state; state == connIdle {
		c.element = c.listener.evictable.PushBack(c)
	}
}
