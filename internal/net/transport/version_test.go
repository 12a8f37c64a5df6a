package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

var finalizedIdentity = event.Identity{ClusterVersion: clusterversion.V5}

func newVersionRecorder(versions chan<- clusterversion.Version) *recorder {
	return newRecorder(func(conn event.Conn, message *wire.Message) {
		versions <- conn.GetPeerVersion()
		if message.CallId != 0 {
			conn.Send(&wire.Message{})
		}
	})
}

func TestBothEndsLearnThePeersVersionBeforeTheFirstMessage(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, client *certs.Credentials) {
		for _, identity := range []event.Identity{{}, finalizedIdentity} {
			for _, isClientOnly := range []bool{false, true} {
				versions := make(chan clusterversion.Version, 2)
				acceptor, address := startServer(t, LoopConfig{Credentials: node}, newVersionRecorder(versions))
				setIdentity(acceptor, &identity)
				dialer := startLoop(t, LoopConfig{Credentials: client, IsClientOnly: isClientOnly})
				dialAndSend(dialer, address, newVersionRecorder(versions), newMessage(1, 1))
				require.Equal(t, clusterversion.Latest, receiveValue(t, versions))
				require.Equal(t, clusterversion.Latest, receiveValue(t, versions))
			}
		}
	})
}

func TestAcceptorOfVersion4ReceivesNoVersionFrame(t *testing.T) {
	versions := make(chan clusterversion.Version, 1)
	loop, events := startLoop(t, LoopConfig{}), newVersionRecorder(versions)
	conn := acceptRawDial(t, loop, events)
	require.NoError(t, writePreamble(conn, preamble{address: "127.0.0.1:7411"}))
	require.EqualValues(t, 1, readMessage(t, conn).CallId)
	_, err := conn.Write(encodeFrame(t, &wire.Message{}))
	require.NoError(t, err)
	require.Equal(t, clusterversion.V4, receiveValue(t, versions))

	setIdentity(loop, &finalizedIdentity)
	require.ErrorContains(t, receiveValue(t, events.closeErrors), "the peer runs a release of version 4, and the cluster is finalized at version 5")
}

func TestFinalizationClosesNodesButNotClientsOfVersion4(t *testing.T) {
	loop, address := startServer(t, LoopConfig{}, newRecorder(echoMessage))
	node, client := dialRaw(t, address), dialTCP(t, address)
	_, err := offerPreamble(client, preamble{isClientOnly: true})
	require.NoError(t, err)
	exchangeMessage := func(conn io.ReadWriter) {
		_, err := conn.Write(encodeFrame(t, newMessage(1, 1)))
		require.NoError(t, err)
		require.EqualValues(t, 1, readMessage(t, conn).CallId)
	}
	exchangeMessage(node)
	exchangeMessage(client)

	setIdentity(loop, &finalizedIdentity)
	_, err = node.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	exchangeMessage(client)

	for isClientOnly, expectedHeader := range map[bool]string{false: "ZPHR\x00\x05", true: "ZPHR\x00\x02"} {
		conn, header := dialTCP(t, address), make([]byte, len(expectedHeader))
		require.NoError(t, writePreamble(conn, preamble{isClientOnly: isClientOnly}))
		_, err = io.ReadFull(conn, header)
		require.NoError(t, err)
		require.Equal(t, expectedHeader, string(header))
	}
}
