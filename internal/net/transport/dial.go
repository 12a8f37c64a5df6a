package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// maxConcurrentDials bounds the connection attempts of one loop. Further ones wait for a slot.
const maxConcurrentDials = 256

// Dial implements event.Loop.
func (l *Loop) Dial(address string, nodeID uint32, handler event.Handler) event.Conn {
	ctx, cancel := context.WithCancel(l.ctx)
	c := &conn{set: l.conns, handler: handler, socket: noSocket, peerAddress: address, cancelDial: cancel}
	c.role = event.RoleAny
	if l.config.Credentials != nil {
		c.role = event.RoleNode // The handshake accepts no other server, except the proxy of a client.
	}
	expected := event.Identity{ClusterID: l.GetIdentity().ClusterID, NodeID: nodeID}
	l.goroutines.Go(func() {
		defer cancel()
		result, err := l.connect(ctx, address, expected, &c.isAwaitingAccept)
		if err != nil {
			l.Post(func() { c.fail(err) })
		} else if !l.inbox.push(func() { c.attach(result); l.watchName(c, address, result) }) {
			result.socket.close()
		}
	})
	return c
}

func (l *Loop) connect(ctx context.Context, address string, expected event.Identity, isAwaitingAccept *atomic.Bool) (*handshakeResult, error) {
	slotCtx, cancelSlotWait := context.WithTimeout(ctx, handshakeTimeout)
	defer cancelSlotWait()
	select {
	case l.dialSlots <- struct{}{}:
		defer func() { <-l.dialSlots }()
	case <-slotCtx.Done():
		return nil, fmt.Errorf("%d other connection attempts are in progress: %w", maxConcurrentDials, slotCtx.Err())
	}
	// With one timeout for both, each slot would go to the dial that is about to be abandoned.
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	isAwaitingAccept.Store(true)
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	isAwaitingAccept.Store(false)
	tlsConfig := l.config.Credentials.GetDialConfig(address)
	if tlsConfig != nil {
		// ALPN is the only free text in a ClientHello of crypto/tls.
		tlsConfig.ServerName, tlsConfig.NextProtos = host, []string{datagramProtocol, l.config.Credentials.NewDialToken()}
	}
	own := preamble{identity: expected, address: l.config.Address, isClientOnly: l.config.IsClientOnly}
	return handshake{tlsConfig: tlsConfig, own: own, isDialer: true}.perform(ctx, tcp.(*net.TCPConn))
}
