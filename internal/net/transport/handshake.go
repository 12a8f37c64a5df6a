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

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// After the TLS handshake, the dialer and then the acceptor send a preamble:
//
//	magic(4) wire format version(2) address length(1) advertised address
//
// The acceptor sends its preamble even if it refuses the dialer's, so both can name the cause. If they
// have agreed on datagramProtocol, it then sends the path ID(4).
const (
	preambleMagic       = "ZPHR"
	wireFormatVersion   = 1
	preambleHeaderBytes = len(preambleMagic) + 2 + 1
	maxAddressBytes     = 255

	// handshakeTimeout covers connecting, TLS and the preambles.
	handshakeTimeout = 5 * time.Second
)

// handshakeResult is an established connection that no loop has adopted yet.
type handshakeResult struct {
	socket    socket
	tls       *tlsSession // nil without TLS
	role      event.Role
	datagrams datagramPath
	// peerAddress is the address that the peer advertised. It is empty for a client.
	peerAddress string
}

// handshake is one end's part in establishing a connection.
type handshake struct {
	tlsConfig  *tls.Config // nil for plaintext
	ownAddress string
	isDialer   bool
	// loopIndex is the index of an acceptor's loop among those of its listener.
	loopIndex int
}

// perform establishes a connection on tcp before ctx ends, and always closes tcp.
func (h handshake) perform(ctx context.Context, tcp *net.TCPConn) (*handshakeResult, error) {
	defer func() { _ = tcp.Close() }()
	defer context.AfterFunc(ctx, func() { _ = tcp.SetDeadline(time.Now()) })()

	wrap, exchangePreambles := tls.Server, answerPreamble
	if h.isDialer {
		wrap, exchangePreambles = tls.Client, offerPreamble
	}
	result := &handshakeResult{role: event.RoleAny}
	var stream io.ReadWriter = tcp
	if h.tlsConfig != nil {
		result.tls = newTLSSession(tcp, h.tlsConfig, wrap)
		if err := result.tls.conn.Handshake(); err != nil { //nolint:noctx // ctx sets the deadline of tcp.
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		result.role, stream = certs.GetRole(result.tls.conn.ConnectionState()), result.tls.conn
	}
	var err error
	if result.peerAddress, err = exchangePreambles(stream, h.ownAddress); err != nil {
		if h.isDialer && h.tlsConfig == nil {
			err = fmt.Errorf("%w (the peer may require TLS)", err)
		}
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
	return newDatagramPath(&state, id)
}

func offerPreamble(stream io.ReadWriter, ownAddress string) (peerAddress string, err error) {
	if err := writePreamble(stream, ownAddress); err != nil {
		return "", err
	}
	return readPreamble(stream)
}

func answerPreamble(stream io.ReadWriter, ownAddress string) (peerAddress string, err error) {
	peerAddress, err = readPreamble(stream)
	if errors.Is(err, io.EOF) {
		return "", err
	}
	return peerAddress, errors.Join(err, writePreamble(stream, ownAddress))
}

func writePreamble(writer io.Writer, ownAddress string) error {
	preamble := binary.BigEndian.AppendUint16([]byte(preambleMagic), wireFormatVersion)
	preamble = append(append(preamble, byte(len(ownAddress))), ownAddress...)
	if _, err := writer.Write(preamble); err != nil {
		return fmt.Errorf("write the preamble: %w", err)
	}
	return nil
}

func readPreamble(reader io.Reader) (peerAddress string, err error) {
	header := make([]byte, preambleHeaderBytes)
	if _, err := io.ReadFull(reader, header); err != nil {
		return "", fmt.Errorf("read the preamble: %w", err)
	}
	magic, fields := header[:len(preambleMagic)], header[len(preambleMagic):]
	if string(magic) != preambleMagic {
		return "", fmt.Errorf("the peer does not use the native protocol: received %q, expected %q", magic, preambleMagic)
	}
	if version := binary.BigEndian.Uint16(fields); version != wireFormatVersion {
		return "", fmt.Errorf("the peer uses wire format version %d, expected %d", version, wireFormatVersion)
	}
	address := make([]byte, fields[2])
	if _, err := io.ReadFull(reader, address); err != nil {
		return "", fmt.Errorf("read the preamble: %w", err)
	}
	return string(address), nil
}
