package transport

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

var finalizedStoreIdentity = event.Identity{ClusterID: 7, NodeID: 3, ClusterVersion: clusterversion.V6}

func startFinalizedServer(t *testing.T, hostsControllers bool) (address string) {
	listener, err := Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	t.Cleanup(listener.Close)
	listener.limits.HostsControllers = hostsControllers
	loop := startLoop(t, LoopConfig{})
	setIdentity(loop, &finalizedStoreIdentity)
	listener.Serve([]*Loop{loop}, []event.Handler{newRecorder(echoMessage)})
	return listener.Addr().String()
}

// readAnsweredVersion sends dialer, and returns the version in the header of the acceptor's preamble.
func readAnsweredVersion(t *testing.T, conn net.Conn, dialer preamble) clusterversion.Version {
	require.NoError(t, writePreamble(conn, dialer))
	answer := make([]byte, preambleHeaderBytes+identityBytes+versionTrailerBytes)
	_, err := io.ReadFull(conn, answer)
	require.NoError(t, err)
	return clusterversion.Version(binary.BigEndian.Uint16(answer[len(preambleMagic):]))
}

func TestOnlyAStoreLetsAControllerOfAnEarlierReleaseFinishItsHandshake(t *testing.T) {
	store, witness := startFinalizedServer(t, true), startFinalizedServer(t, false)
	controller := preamble{identity: event.Identity{ClusterID: 7}, address: "127.0.0.1:7411"}
	require.Equal(t, clusterversion.V4, readAnsweredVersion(t, dialTCP(t, store), controller))
	require.Equal(t, clusterversion.V6, readAnsweredVersion(t, dialTCP(t, witness), controller))
	for name, dialer := range map[string]preamble{
		"command":  {identity: controller.identity},
		"new node": {address: controller.address},
		"replica":  {identity: event.Identity{ClusterID: 7, NodeID: 3}, address: controller.address},
	} {
		require.Equal(t, clusterversion.V6, readAnsweredVersion(t, dialTCP(t, store), dialer), name)
	}
}

func TestOutdatedPeerMayOnlyAskAboutItsCell(t *testing.T) {
	address := startFinalizedServer(t, true)
	newControl := func(control *wire.Control) *wire.Message {
		return &wire.Message{CallId: 1, Body: &wire.Message_Control{Control: control}}
	}
	query := newControl(&wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}})
	heartbeat := newControl(&wire.Control{Body: &wire.Control_Heartbeat{Heartbeat: &wire.Heartbeat{}}})
	for _, version := range []clusterversion.Version{clusterversion.V4, clusterversion.V5, clusterversion.V6} {
		conn := dialTCP(t, address)
		readAnsweredVersion(t, conn, preamble{identity: event.Identity{ClusterID: 7}, address: "127.0.0.1:7411"})
		if version > clusterversion.V4 {
			require.NoError(t, binary.Write(conn, binary.BigEndian, versionFrameFlag|uint32(version)))
		}
		call := func(request *wire.Message) *wire.Error {
			_, err := conn.Write(encodeFrame(t, request))
			require.NoError(t, err)
			return readMessage(t, conn).GetError()
		}
		require.Nil(t, call(query))
		if refusal := call(heartbeat); version == clusterversion.V6 {
			require.Nil(t, refusal)
		} else {
			require.Contains(t, refusal.GetMessage(), "the cluster is finalized at version 6; upgrade this node")
			_, err := conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		}
	}
}
