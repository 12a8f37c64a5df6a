package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// The budget for handshakes of a listener without SetLimits.
	defaultHandshakeBytes, defaultHandshakeCount = 64 << 20, 1024
	// maxAcceptQueueTime leaves a handshake time to finish. The kernel's queue is first in, first out, so a long one
	// would otherwise yield only connections whose dialers are about to give up.
	maxAcceptQueueTime = handshakeTimeout * 9 / 10
	// acceptRetryDelay is the pause after a failed accept, such as one without a free descriptor.
	acceptRetryDelay = 50 * time.Millisecond
	// minWarningInterval keeps a misconfigured peer from flooding the log.
	minWarningInterval = time.Second
)

// Listener accepts native connections and distributes them over loops.
type Listener struct {
	tcp         *net.TCPListener
	credentials *certs.Credentials // nil for plaintext
	tlsConfig   *tls.Config        // nil for plaintext
	limits      Limits
	nonces      nonceSet

	// ctx ends when Close is called, which aborts the handshakes in progress.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// lastWarning is a time.Duration since clockOrigin.
	lastWarning atomic.Int64
}

// Listen binds address. nil credentials mean plaintext.
func Listen(address string, credentials *certs.Credentials) (*Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Go enables it for listeners by default; no peer uses it.
	tcp, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	l := &Listener{tcp: tcp.(*net.TCPListener), credentials: credentials, tlsConfig: credentials.ServerConfig()}
	l.limits.Handshakes = budget.NewForHandshakes(defaultHandshakeBytes, defaultHandshakeCount)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

// Addr returns the bound address.
func (l *Listener) Addr() net.Addr { return l.tcp.Addr() }

// SetLimits replaces the default limits, which bound only handshakes. It precedes Serve.
func (l *Listener) SetLimits(limits Limits) { l.limits = limits }

// OfferDatagrams binds the listener's port for UDP too, and gives later connections a datagram path.
// It precedes Serve, and takes the same loops. Only the first 256 receive datagrams. Without TLS it
// does nothing.
func (l *Listener) OfferDatagrams(loops []*Loop) error {
	if l.tlsConfig == nil {
		return nil
	}
	sockets, err := listenForDatagrams(l.Addr().String(), len(loops))
	for index, shared := range sockets {
		loop := loops[index]
		loop.Run(func() {
			loop.conns.datagramSocket = shared // The loop closes it.
			err = cmp.Or(err, loop.poller.inbound.changeInterest(int(shared), 0, unix.EPOLLIN))
		})
	}
	l.tlsConfig.NextProtos = []string{datagramProtocol}
	return err
}

// Serve starts to accept connections and returns. It assigns them to loops in turn. handlers[i]
// receives the events of the connections on loops[i].
func (l *Listener) Serve(loops []*Loop, handlers []event.Handler) {
	if len(loops) == 0 || len(loops) != len(handlers) {
		panic("Serve needs at least one loop, and one handler for each")
	}
	l.goroutines.Go(func() {
		for index := 0; ; index = (index + 1) % len(loops) {
			loop, handler := loops[index], handlers[index]
			tcp, lease, err := l.limits.Handshakes.AcceptWithExemption(l.ctx, l.tcp, maxAcceptQueueTime, l.hasNewToken)
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				l.logWarning(loop, "accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
				continue
			}
			l.goroutines.Go(func() {
				l.acceptConnection(tcp, lease, index, loop, handler)
				lease.Close()
			})
		}
	})
}

// Close stops accepting. Established connections stay open until their loop closes.
func (l *Listener) Close() {
	l.cancel()
	_ = l.tcp.Close()
	l.goroutines.Wait()
}

func (l *Listener) acceptConnection(tcp *net.TCPConn, lease *budget.Lease, loopIndex int, loop *Loop, handler event.Handler) {
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	defer cancel()
	own := preamble{identity: loop.GetIdentity(), binaryVersion: clusterversion.Latest}
	servesClients := l.limits.ServesClients || l.limits.Clients == nil
	result, err := handshake{
		tlsConfig: l.tlsConfig, own: own, servesClients: servesClients, hostsControllers: l.limits.HostsControllers, loopIndex: loopIndex,
	}.perform(ctx, tcp)
	if err != nil {
		// A peer that disconnects without sending anything is only probing the port.
		if l.ctx.Err() == nil && !errors.Is(err, io.EOF) {
			loop.config.Metrics.handshakeFailures.Inc()
			l.logWarning(loop, "refused a connection", "remote", tcp.RemoteAddr().String(), "error", err)
		}
		return
	}
	c := &conn{
		set: loop.conns, handler: handler, socket: noSocket,
		peerAddress: result.peerAddress, role: result.role, isInbound: true,
	}
	// The handshake's lease bounds the connections that wait for their admission.
	refusal := l.limits.admit(c, result.socket, budget.GetSourceAddress(tcp))
	if c.role != event.RoleClient || l.limits.ServesClients {
		lease.FinishHandshake()
	}
	if refusal != nil {
		l.logWarning(loop, "refused a connection", "remote", tcp.RemoteAddr().String(), "error", refusal)
		result.refuse(rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "%v", refusal))
	} else if !loop.inbox.push(func() { c.attach(result) }) {
		c.lease.Close()
		result.socket.close()
	}
}

func (l *Listener) logWarning(loop *Loop, message string, attributes ...any) {
	now, last := int64(time.Since(clockOrigin)), l.lastWarning.Load()
	if now-last >= int64(minWarningInterval) && l.lastWarning.CompareAndSwap(last, now) {
		loop.config.Logger.Warn(message, attributes...)
	}
}
