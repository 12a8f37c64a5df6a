package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// maxConcurrentDials bounds the connection attempts of one loop. Further ones wait for a slot.
const maxConcurrentDials = 256

// Dial implements event.Loop.
func (l *Loop) Dial(address string, handler event.Handler) event.Conn {
	ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
	c := &conn{set: l.conns, handler: handler, socket: noSocket, peerAddress: address, cancelDial: cancel}
	c.role = event.RoleAny
	if l.config.Credentials != nil {
		c.role = event.RoleNode // The handshake accepts no other server.
	}
	l.goroutines.Go(func() {
		defer cancel()
		result, err := l.connect(ctx, address)
		if err != nil {
			l.Post(func() { c.fail(err) })
		} else if !l.inbox.push(func() { c.attach(result) }) {
			result.socket.close()
		}
	})
	return c
}

func (l *Loop) connect(ctx context.Context, address string) (*handshakeResult, error) {
	select {
	case l.dialSlots <- struct{}{}:
		defer func() { <-l.dialSlots }()
	case <-ctx.Done():
		return nil, fmt.Errorf("%d other connection attempts are in progress: %w", maxConcurrentDials, ctx.Err())
	}
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	tlsConfig := l.config.Credentials.ClientConfig()
	if tlsConfig != nil {
		tlsConfig.ServerName, tlsConfig.NextProtos = host, []string{datagramProtocol}
	}
	return handshake{tlsConfig: tlsConfig, ownAddress: l.config.Address, isDialer: true}.perform(ctx, tcp.(*net.TCPConn))
}
