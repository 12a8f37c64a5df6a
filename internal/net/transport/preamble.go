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
	wireFormatVersion   = 2
	preambleHeaderBytes = len(preambleMagic) + 2 + 1
	identityBytes       = 8 + 4
	maxAddressBytes     = 255
)

var errWireFormat = errors.New("nodes and clients of different wire formats cannot connect; restart all of them with one release")

// preamble is what each end of a connection sends first.
type preamble struct {
	// identity is event.Binding.Expected from the dialer, and event.Binding.Acceptor from the acceptor.
	identity event.Identity
	// address is the sender's advertised address. It is empty for a client.
	address string
}

func offerPreamble(stream io.ReadWriter, own preamble) (peer preamble, err error) {
	if err := writePreamble(stream, own); err != nil {
		return preamble{}, err
	}
	return readPreamble(stream)
}

// answerPreamble sends own even if it refuses the dialer's preamble, so that both can name the cause.
func answerPreamble(stream io.ReadWriter, own preamble) (peer preamble, err error) {
	peer, err = readPreamble(stream)
	if errors.Is(err, io.EOF) {
		return preamble{}, err
	}
	return peer, errors.Join(err, writePreamble(stream, own))
}

func writePreamble(writer io.Writer, own preamble) error {
	data := binary.BigEndian.AppendUint16([]byte(preambleMagic), wireFormatVersion)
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
	if version := binary.BigEndian.Uint16(fields); version != wireFormatVersion {
		return preamble{}, fmt.Errorf("the peer uses wire format version %d, expected %d: %w", version, wireFormatVersion, errWireFormat)
	}
	body := make([]byte, identityBytes+int(fields[2]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return preamble{}, fmt.Errorf("read the preamble: %w", err)
	}
	return preamble{
		identity: event.Identity{ClusterID: binary.BigEndian.Uint64(body), NodeID: binary.BigEndian.Uint32(body[8:])},
		address:  string(body[identityBytes:]),
	}, nil
}
