package transport

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxBindAttempts covers a free TCP port whose number another process uses for UDP.
const maxBindAttempts = 10

// datagramFilter forwards, changes or drops one datagram. It runs on a goroutine of the relay.
type datagramFilter func(datagram []byte, isFromDialer bool, forward, reflect func([]byte))

// relay is the network between one dialer and a server. It forwards the stream unchanged, and the
// datagrams through a filter.
type relay struct {
	address string
	filter  atomic.Pointer[datagramFilter]
}

func forwardDatagram(datagram []byte, _ bool, forward, _ func([]byte)) { forward(datagram) }

func dropDatagram([]byte, bool, func([]byte), func([]byte)) {}

func (r *relay) setFilter(filter datagramFilter) { r.filter.Store(&filter) }

func startRelay(t *testing.T, serverAddress string) *relay {
	tcp, udp := listenOnBothProtocols(t)
	r := &relay{address: tcp.Addr().String()}
	r.setFilter(forwardDatagram)
	go relayStream(tcp, serverAddress)
	go r.relayDatagrams(udp, netip.MustParseAddrPort(serverAddress))
	return r
}

func listenOnBothProtocols(t *testing.T) (net.Listener, *net.UDPConn) {
	for attempt := 1; ; attempt++ {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = tcp.Close() })
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err == nil {
			t.Cleanup(func() { _ = udp.Close() })
			return tcp, udp.(*net.UDPConn)
		}
		require.Less(t, attempt, maxBindAttempts, err)
	}
}

func relayStream(listener net.Listener, serverAddress string) {
	dialer, err := listener.Accept()
	if err != nil {
		return
	}
	defer dialer.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, dialer)
		_ = server.Close()
	}()
	_, _ = io.Copy(dialer, server)
}

func (r *relay) relayDatagrams(udp *net.UDPConn, server netip.AddrPort) {
	newSender := func(destination netip.AddrPort) func([]byte) {
		return func(datagram []byte) { _, _ = udp.WriteToUDPAddrPort(datagram, destination) }
	}
	var dialer netip.AddrPort
	for buffer := make([]byte, 2*maxDatagramBytes); ; {
		length, source, err := udp.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		destination := dialer
		if source != server {
			dialer, destination = source, server
		}
		(*r.filter.Load())(slices.Clone(buffer[:length]), source != server, newSender(destination), newSender(source))
	}
}
