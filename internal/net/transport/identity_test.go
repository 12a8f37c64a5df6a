package transport

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/event/eventtest"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func setIdentity(loop *Loop, identity *event.Identity) {
	if identity != nil {
		loop.Run(func() { loop.SetIdentity(*identity) })
	}
}

func TestConnectionsObeyTheirBinding(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, client *certs.Credentials) {
		for name, test := range eventtest.BindingCases {
			t.Run(name, func(t *testing.T) { runBindingCase(t, test, node, client) })
		}
	})
}

func runBindingCase(t *testing.T, test eventtest.BindingCase, node, client *certs.Credentials) {
	requests, replies := newRecorder(echoMessage), newRecorder(nil)
	acceptor, address := startServer(t, LoopConfig{Credentials: node}, requests)
	dialer := startLoop(t, LoopConfig{Credentials: client})
	setIdentity(acceptor, &test.Acceptor)
	setIdentity(dialer, &test.Dialer)
	var conn event.Conn
	dialer.Run(func() {
		conn = dialer.Dial(address, test.ExpectedNodeID, replies)
		conn.Send(newMessage(1, 10))
	})
	if !test.IsRefused() {
		receiveValue(t, requests.messages)
		receiveValue(t, replies.messages)
	}
	setIdentity(acceptor, test.LaterAcceptor)
	setIdentity(dialer, test.LaterDialer)
	dialer.Run(func() { conn.Send(newMessage(2, 10)) })
	if test.Error == "" {
		require.EqualValues(t, 2, receiveValue(t, replies.messages).CallId)
		return
	}
	err := receiveValue(t, replies.closeErrors)
	if test.LaterAcceptor != nil {
		err = receiveValue(t, requests.closeErrors)
	}
	require.ErrorContains(t, err, test.Error)
	require.Empty(t, requests.messages)
}

// acceptRawDial makes loop dial a plain listener and send a message, and returns the accepted
// connection after the dialer's preamble.
func acceptRawDial(t *testing.T, loop *Loop, events *recorder) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	dialAndSend(loop, listener.Addr().String(), events, newMessage(1, 10))
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = readPreamble(conn)
	require.NoError(t, err)
	return conn
}

func TestIdentityThatChangesDuringTheHandshakeCounts(t *testing.T) {
	loop, events := startLoop(t, LoopConfig{}), newRecorder(nil)
	conn := acceptRawDial(t, loop, events)
	setIdentity(loop, &event.Identity{ClusterID: 0xa1})
	require.NoError(t, writePreamble(conn, preamble{identity: event.Identity{ClusterID: 0xb2}}))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.ErrorContains(t, receiveValue(t, events.closeErrors), "belongs to cluster 00000000000000b2")
}

func TestDialerNamesTheWireFormatOfAnOldPeer(t *testing.T) {
	events := newRecorder(nil)
	_, err := io.WriteString(acceptRawDial(t, startLoop(t, LoopConfig{}), events), "ZPHR\x00\x01\x00")
	require.NoError(t, err)
	require.EqualError(t, receiveValue(t, events.closeErrors), "the peer uses wire format version 1, expected 4: "+errWireFormat.Error())
}
