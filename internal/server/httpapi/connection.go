package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/h1server"
	"github.com/zephyrline/zephyr/internal/net/h2server"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	// connectionBytes is the goroutines and buffers of an idle HTTP/2 connection with TLS.
	connectionBytes = 36 << 10
	// Input that has reached no handler, such as incomplete headers, is charged from freeInputBytes on,
	// at decodedInputFactor times its size. net/http and crypto/tls hold no more than maxPendingInputBytes.
	freeInputBytes       = 4 << 10
	maxPendingInputBytes = 256 << 10
	decodedInputFactor   = 4
)

// NewServer returns a server that offers each call to direct before server.Handler, and whose requests
// count against the budget clients. It must serve a result of NewListener, with or without TLS around it.
// A connection moves to clients once it has shown a certificate, or without TLS at once. A request for
// one of probePaths is never refused.
func NewServer(server *http.Server, direct *DirectHandler, clients *budget.Budget, probePaths ...string) *h1server.Server {
	server.Handler = closeExpiredConnections(limitRequests(server.Handler, probePaths))
	h2server.Install(server, direct)
	calls := newGate(clients)
	calls.refusals.counter, _ = direct.Backend.(RefusalCounter)
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		unwrapped := unwrapConnection(conn)
		unwrapped.gate = calls
		return unary.WithConnectionExpiry(context.WithValue(ctx, connectionKey{}, unwrapped), unwrapped.expiry)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		// A client's spare connection may send no request for long, so it is established while it is new.
		if (state == http.StateActive || state == http.StateNew) && isAuthenticated(conn) {
			unwrapConnection(conn).establish(clients)
		}
	}
	return h1server.New(server, direct)
}

// NewListener returns a listener whose connections count against the budget handshakes at first.
func NewListener(listener *net.TCPListener, handshakes *budget.Budget, ageLimit AgeLimit) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{listener, handshakes, ageLimit, ctx, cancel}
}

type limitedListener struct {
	*net.TCPListener
	handshakes *budget.Budget
	ageLimit   AgeLimit
	// ctx ends when Close is called.
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *limitedListener) Accept() (net.Conn, error) {
	tcp, lease, err := l.handshakes.Accept(l.ctx, l.TCPListener)
	if err != nil {
		return nil, err
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { budget.LimitUnsentOutput(int(fd)) }) // It fails only after Close.
	}
	conn := &connection{TCPConn: tcp, lease: lease, serial: connectionCount.Add(1)}
	conn.limitAge(l.ageLimit)
	return conn, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.TCPListener.Close()
}

type connectionKey struct{}

var connectionCount atomic.Uint64

// connection is an accepted connection and its lease.
type connection struct {
	*net.TCPConn
	gate   *gate
	input  pacedInput
	serial uint64
	// expiry ends at the AgeLimit.
	expiry context.Context
	// totalUnreadBytes is the sum of unreadBytes.
	totalUnreadBytes atomic.Int64

	mutex sync.Mutex
	// ageTimer is nil without an AgeLimit.
	ageTimer *time.Timer
	// lease is on the budget for clients if isEstablished, and otherwise on that for handshakes.
	lease                   *budget.Lease
	isEstablished, isClosed bool
	// refusal is why the connection could not be established.
	refusal error
	// pendingInputBytes is what has been read since a request last began or ended.
	pendingInputBytes int
	// pacedBytes is the buffer of input.
	pacedBytes int
	// unreadBytes has the memory of the calls that are writing their response, by demand.getFlowKey.
	unreadBytes intmap.Map[int]
	// waits counts the reads and writes that handlers are blocked in, oldest first.
	waits []waitGroup
}

// waitGroup is the waits that began within waitResolution of startedAt.
type waitGroup struct {
	startedAt time.Time
	count     int
}

const waitResolution = 50 * time.Millisecond

func unwrapConnection(conn net.Conn) *connection {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return unwrapConnection(wrapper.NetConn())
	}
	return conn.(*connection)
}

// isAuthenticated reports whether conn, whose handshake has ended, is plaintext or has a client certificate.
func isAuthenticated(conn net.Conn) bool {
	switch conn := conn.(type) {
	case *tls.Conn:
		state := conn.ConnectionState()
		return state.HandshakeComplete && len(state.PeerCertificates) > 0
	case interface{ NetConn() net.Conn }:
		return isAuthenticated(conn.NetConn())
	default:
		return true
	}
}

// isClient reports whether the connection is authenticated and within the budget for clients.
func (c *connection) isClient() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isEstablished
}

func (c *connection) establish(clients *budget.Budget) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished || c.isClosed {
		return
	}
	var lease *budget.Lease
	source := budget.GetSourceAddress(c.TCPConn)
	if lease, c.refusal = clients.Open(source, connectionBytes, func() { budget.Interrupt(c.TCPConn) }); c.refusal == nil {
		c.lease.FinishHandshake()
		c.lease, c.isEstablished, c.pendingInputBytes = lease, true, 0
		lease.RecordProgress(time.Now())
	}
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	if c.input.buffer == nil && c.input.tryFill(c.TCPConn) {
		_, _ = c.recordActivity() // A refusal does not.
	}
	if c.input.buffer != nil {
		count = c.input.take(buffer)
	} else {
		count, err = c.TCPConn.Read(buffer)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pacedBytes = 0; c.input.buffer != nil {
		c.pacedBytes = len(c.input.buffer)
	} else {
		c.pendingInputBytes += count
	}
	c.setPendingInput(c.pendingInputBytes)
	return count, err
}

// Write records the wait also for output that has outlived its handler.
func (c *connection) Write(data []byte) (count int, err error) {
	for err == nil && count < len(data) {
		var partCount int
		partCount, err = c.writePart(data[count:min(count+partBytes, len(data))])
		count += partCount
	}
	return count, err
}

func (c *connection) writePart(data []byte) (int, error) {
	defer c.endWait(c.beginWait())
	return c.TCPConn.Write(data)
}

func (c *connection) setPendingInput(byteCount int) {
	if c.pendingInputBytes = min(byteCount, maxPendingInputBytes); !c.isClosed {
		c.lease.SetBufferBytes(c.pacedBytes + decodedInputFactor*max(0, c.pendingInputBytes-freeInputBytes))
	}
}

func (c *connection) Close() error {
	err := c.TCPConn.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; c.ageTimer != nil {
		c.ageTimer.Stop()
	}
	c.lease.Close()
	return err
}

// recordActivity records that a request begins or ends. It returns the lease, and an error if the
// connection may not be served.
func (c *connection) recordActivity() (*budget.Lease, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setPendingInput(0)
	if c.isEstablished { // Requests must not let any other connection keep its handshake slot.
		c.lease.RecordActivity(time.Now())
	}
	return c.lease, c.refusal
}

func (c *connection) addUnreadBytes(key uint32, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totalUnreadBytes.Add(int64(byteCount))
	c.unreadBytes.Set(uint64(key), c.unreadBytes.Get(uint64(key))+byteCount)
}

// hasUnreadBytes reports whether the responses of the flow with key hold more than byteCount.
func (c *connection) hasUnreadBytes(key uint32, byteCount int) bool {
	if c.totalUnreadBytes.Load() <= int64(byteCount) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unreadBytes.Get(uint64(key)) > byteCount
}

// beginWait records that a handler waits for the client, until it passes the result to endWait.
func (c *connection) beginWait() (startedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); len(c.waits) == 0 || now.Sub(c.waits[len(c.waits)-1].startedAt) >= waitResolution {
		if c.waits = append(c.waits, waitGroup{startedAt: now}); len(c.waits) > 1 && c.isEstablished {
			c.lease.RecordProgress(now) // The wait for a whole response contains those for its parts.
		}
		c.publishOldestWait()
	}
	last := &c.waits[len(c.waits)-1]
	last.count++
	return last.startedAt
}

func (c *connection) endWait(startedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.waits, func(group waitGroup) bool { return group.startedAt.Equal(startedAt) })
	if c.waits[index].count--; c.waits[index].count == 0 {
		c.waits = slices.Delete(c.waits, index, index+1)
		c.publishOldestWait()
	}
}

func (c *connection) publishOldestWait() {
	var since time.Time
	if len(c.waits) > 0 {
		since = c.waits[0].startedAt
	}
	c.lease.SetBlockedSince(since)
}
