package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// A preamble is encoded as
//
//	magic(4) wire format version(2) address length(1) cluster ID(8) node ID(4) advertised address
//
// The first three fields are the header. Every version starts with it, so any two can name each other.
const (
	preambleMagic       = "ZPHR"
	preambleHeaderBytes = len(preambleMagic) + 2 + 1
	identityBytes       = 8 + 4
	maxAddressBytes     = 255
)

const (
	// wireFormatVersion covers all messages. Nodes and the operator's commands offer it.
	wireFormatVersion = 4
	// clientFormatVersion is the last version that changed the calls of the Go client, which offers it.
	clientFormatVersion = 2
)

var errWireFormat = errors.New("nodes and clients of different wire formats cannot connect; restart all of them with one release")

// preamble is what each end of a connection sends first.
type preamble struct {
	// identity is event.Binding.Expected from the dialer, and event.Binding.Acceptor from the acceptor.
	identity event.Identity
	// address is the sender's advertised address. It is empty for a client.
	address string
	// isClientOnly restricts the connection to the calls of the client role.
	isClientOnly bool
}

func (p preamble) getVersion() uint16 {
	if p.isClientOnly {
		return clientFormatVersion
	}
	return wireFormatVersion
}

func newVersionError(actual, expected uint16) error {
	return fmt.Errorf("the peer uses wire format version %d, expected %d: %w", actual, expected, errWireFormat)
}

func offerPreamble(stream io.ReadWriter, own preamble) (peer preamble, err error) {
	if err := writePreamble(stream, own); err != nil {
		return preamble{}, err
	}
	if peer, err = readPreamble(stream); err == nil && peer.isClientOnly != own.isClientOnly {
		err = newVersionError(peer.getVersion(), own.getVersion())
	}
	return peer, err
}

// answerPreamble sends own even if it refuses the dialer's preamble, so that both can name the cause.
func answerPreamble(stream io.ReadWriter, own preamble, servesClients bool) (peer preamble, err error) {
	peer, err = readPreamble(stream)
	if errors.Is(err, io.EOF) {
		return preamble{}, err
	}
	if own.isClientOnly = peer.isClientOnly && servesClients && peer.address == ""; own.isClientOnly != peer.isClientOnly {
		err = newVersionError(peer.getVersion(), own.getVersion())
	}
	return peer, errors.Join(err, writePreamble(stream, own))
}

func writePreamble(writer io.Writer, own preamble) error {
	data := binary.BigEndian.AppendUint16([]byte(preambleMagic), own.getVersion())
	data = append(data, byte(len(own.address)))
	data = binary.BigEndian.AppendUint64(data, own.identity.ClusterID)
	data = binary.BigEndian.AppendUint32(data, own.identity.NodeID)
	if _, err := writer.Write(append(data, own.address...)); err != nil {
		return fmt.Errorf("write the preamble: %w", err)
	}
	return nil
}

func readPreamble(reader io.Reader) (preamble, error) {
	header := make([]byte, preambleHeaderBytes)
	if _, err := io.ReadFull(reader, header); err != nil {
		return preamble{}, fmt.Errorf("read the preamble: %w", err)
	}
	magic, fields := header[:len(preambleMagic)], header[len(preambleMagic):]
	if string(magic) != preambleMagic {
		return preamble{}, fmt.Errorf("the peer does not use the native protocol: received %q, expected %q", magic, preambleMagic)
	}
	version := binary.BigEndian.Uint16(fields)
	if version != wireFormatVersion && version != clientFormatVersion {
		return preamble{}, newVersionError(version, wireFormatVersion)
	}
	body := make([]byte, identityBytes+int(fields[2]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return preamble{}, fmt.Errorf("read the preamble: %w", err)
	}
	return preamble{
		identity: event.Identity{ClusterID: binary.BigEndian.Uint64(body), NodeID: binary.BigEndian.Uint32(body[8:])},
		address:  string(body[identityBytes:]), isClientOnly: version == clientFormatVersion,
	}, nil
}
