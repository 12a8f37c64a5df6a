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
	maxCount int

	mutex     sync.Mutex
	openCount int
	// evictable holds each open *evictableConn that serves no request, the longest idle one first.
	evictable list.List
}

// newConnSet counts a socket and a blob for each connection. A quarter of the descriptors remains for
// the targets of copies, for directories and for Zephyr.
func newConnSet() (*connSet, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return &connSet{maxCount: int(min(maxConnections, limit.Cur/8*3))}, nil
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

func (c *evictableConn) Read(buffer []byte) (int, error) {
	c.listener.mutex.Lock()
	if c.state == connResponding {
		c.setStateLocked(connIdle)
	}
	c.listener.mutex.Unlock()
	return c.Conn.Read(buffer)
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
