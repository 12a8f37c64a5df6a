package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// A preamble is encoded as
//
//	magic(4) wire format version(2) trailer length(1) cluster ID(8) node ID(4) trailer
//
// The first three fields are the header. Every version starts with it, so any two can name each other.
//
// The dialer's trailer is its advertised address. A dialer of version 4 ignores the acceptor's trailer, and
// refuses a header with another version than its own. So the acceptor's trailer is
//
//	0x00 version of the binary(2)
//
// and its header has the cluster version, which makes a node of an earlier release give up with a clear error.
// A dialer that receives such a trailer starts its stream with a version frame. See defersVersionCheck for an exception.
const (
	preambleMagic       = "ZPHR"
	preambleHeaderBytes = len(preambleMagic) + 2 + 1
	identityBytes       = 8 + 4
	maxAddressBytes     = 255
	versionTrailerBytes = 1 + 2
)

// clientFormatVersion is the last version that broke the calls of the Go client, which offers it.
// Nodes and the operator's commands offer clusterversion.Oldest.
const clientFormatVersion = 2

var errWireFormat = errors.New("the two releases cannot connect; upgrade the older one")

// preamble is what each end of a connection sends first.
type preamble struct {
	// identity is event.Binding.Expected from the dialer, and event.Binding.Acceptor from the acceptor.
	// Only an acceptor has a ClusterVersion.
	identity event.Identity
	// address is the dialer's advertised address. It is empty for a client.
	address string
	// binaryVersion is 0 for a dialer, and for an acceptor of version 4.
	binaryVersion clusterversion.Version
	// isClientOnly restricts the connection to the calls of the client role.
	isClientOnly bool
}

func (p preamble) getVersion() uint16 {
	if p.isClientOnly {
		return clientFormatVersion
	}
	return uint16(max(clusterversion.Oldest, p.identity.ClusterVersion))
}

func (p preamble) encodeTrailer() []byte {
	if p.binaryVersion == 0 {
		return []byte(p.address)
	}
	return binary.BigEndian.AppendUint16([]byte{0}, uint16(p.binaryVersion))
}

func (p *preamble) decodeTrailer(trailer []byte) {
	if len(trailer) >= versionTrailerBytes && trailer[0] == 0 {
		p.binaryVersion = clusterversion.Version(binary.BigEndian.Uint16(trailer[1:]))
	} else {
		p.address = string(trailer)
	}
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

// answerPreamble sends h.own even if it refuses the dialer's preamble, so that both can name the cause.
func (h handshake) answerPreamble(stream io.ReadWriter) (peer preamble, err error) {
	peer, err = readPreamble(stream)
	if errors.Is(err, io.EOF) {
		return preamble{}, err
	}
	own := h.own
	if own.isClientOnly = peer.isClientOnly && h.servesClients && peer.address == ""; own.isClientOnly != peer.isClientOnly {
		err = newVersionError(peer.getVersion(), own.getVersion())
	}
	if h.defersVersionCheck(peer) {
		own.identity.ClusterVersion = clusterversion.Oldest
	}
	return peer, errors.Join(err, writePreamble(stream, own))
}

func writePreamble(writer io.Writer, own preamble) error {
	data := binary.BigEndian.AppendUint16([]byte(preambleMagic), own.getVersion())
	trailer := own.encodeTrailer()
	data = append(data, byte(len(trailer)))
	data = binary.BigEndian.AppendUint64(data, own.identity.ClusterID)
	data = binary.BigEndian.AppendUint32(data, own.identity.NodeID)
	if _, err := writer.Write(append(data, trailer...)); err != nil {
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
	if version != clientFormatVersion && (version < uint16(clusterversion.Oldest) || version > uint16(clusterversion.Latest)) {
		return preamble{}, newVersionError(version, uint16(clusterversion.Oldest))
	}
	body := make([]byte, identityBytes+int(fields[2]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return preamble{}, fmt.Errorf("read the preamble: %w", err)
	}
	peer := preamble{
		identity:     event.Identity{ClusterID: binary.BigEndian.Uint64(body), NodeID: binary.BigEndian.Uint32(body[8:])},
		isClientOnly: version == clientFormatVersion,
	}
	peer.decodeTrailer(body[identityBytes:])
	return peer, nil
}
