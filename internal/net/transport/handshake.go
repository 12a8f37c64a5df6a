package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// handshakeTimeout covers connecting, TLS and the preambles.
const handshakeTimeout = 5 * time.Second

// handshakeResult is an established connection that no loop has adopted yet.
type handshakeResult struct {
	socket    socket
	tls       *tlsSession // nil without TLS
	role      event.Role
	datagrams datagramPath
	binding   event.Binding
	// peerAddress is the address that the peer advertised. It is empty for a client.
	peerAddress string
	remoteIP    net.IP
	// peerVersion is, for an acceptor, the lowest version with which the dialer can have accepted its preamble.
	peerVersion  clusterversion.Version
	isClientOnly bool
	// isVersionUnchecked means that the acceptor's preamble has named the oldest version instead of the cluster's.
	isVersionUnchecked bool
}

// handshake is one end's part in establishing a connection. After the TLS handshake, the dialer and
// then the acceptor send a preamble. If they have agreed on datagramProtocol, the acceptor then sends
// the path ID(4).
type handshake struct {
	tlsConfig *tls.Config // nil for plaintext
	own       preamble
	isDialer  bool
	// servesClients lets an acceptor agree to clientFormatVersion.
	servesClients bool
	// hostsControllers is Limits.HostsControllers of an acceptor.
	hostsControllers bool
	// loopIndex is the index of an acceptor's loop among those of its listener.
	loopIndex int
}

// perform establishes a connection on tcp before ctx ends, and always closes tcp.
func (h handshake) perform(ctx context.Context, tcp *net.TCPConn) (*handshakeResult, error) {
	defer func() { _ = tcp.Close() }()
	defer context.AfterFunc(ctx, func() { _ = tcp.SetDeadline(time.Now()) })()

	wrap := tls.Server
	if h.isDialer {
		wrap = tls.Client
	}
	result := &handshakeResult{role: event.RoleAny, remoteIP: tcp.RemoteAddr().(*net.TCPAddr).IP}
	var stream io.ReadWriter = tcp
	if h.tlsConfig != nil {
		result.tls = newTLSSession(tcp, h.tlsConfig, wrap)
		if err := result.tls.conn.Handshake(); err != nil { //nolint:noctx // ctx sets the deadline of tcp.
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		result.role, stream = certs.GetRole(result.tls.conn.ConnectionState()), result.tls.conn
	}
	peer, err := h.exchangePreambles(stream)
	if err != nil {
		if h.isDialer && h.tlsConfig == nil && !errors.Is(err, errWireFormat) {
			err = fmt.Errorf("%w (the peer may require TLS)", err)
		}
		return nil, err
	}
	if peer.isClientOnly && !h.isDialer && result.role != 0 {
		result.role = event.RoleClient
	}
	result.peerAddress, result.binding = peer.address, event.Binding{Expected: peer.identity, Acceptor: h.own.identity}
	result.isClientOnly, result.peerVersion = peer.isClientOnly, clusterversion.Oldest
	if h.isDialer {
		result.binding = event.Binding{Expected: h.own.identity, Acceptor: peer.identity}
		result.peerVersion = max(result.peerVersion, peer.binaryVersion)
	} else if result.isVersionUnchecked = h.defersVersionCheck(peer); !peer.isClientOnly && !result.isVersionUnchecked {
		result.peerVersion = max(result.peerVersion, h.own.identity.ClusterVersion)
	}
	if err := result.binding.Check(); err != nil {
		return nil, err
	}
	if result.socket, err = detachSocket(tcp); err != nil {
		return nil, err
	}
	if result.tls != nil {
		if result.datagrams, err = h.agreeOnPath(result); err != nil {
			result.socket.close()
			return nil, fmt.Errorf("set up the datagram path: %w", err)
		}
		result.tls.stream.isDetached = true
	}
	return result, nil
}

func (h handshake) exchangePreambles(stream io.ReadWriter) (peer preamble, err error) {
	if h.isDialer {
		return offerPreamble(stream, h.own)
	}
	return h.answerPreamble(stream)
}

func (h handshake) agreeOnPath(result *handshakeResult) (_ datagramPath, err error) {
	state := result.tls.conn.ConnectionState()
	if state.NegotiatedProtocol != datagramProtocol {
		return datagramPath{}, nil
	}
	id := newPathID(h.loopIndex, result.socket)
	if h.isDialer {
		err = binary.Read(result.tls.conn, binary.BigEndian, &id)
	} else {
		err = binary.Write(result.tls.conn, binary.BigEndian, id)
	}
	if err != nil {
		return datagramPath{}, err
	}
	path, err := newDatagramPath(&state, id)
	path.segmentBytes = result.socket.getSegmentBytes()
	return path, err
}
