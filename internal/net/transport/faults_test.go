package transport

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/net/certs"
)

func TestPartitionDelaysOneDirection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, _ *certs.Credentials) {
		faults, requests, replies := NewFaults(), newRecorder(echoMessage), newRecorder(nil)
		_, address := startServer(t, LoopConfig{Credentials: node, Faults: faults}, requests)
		peer := startLoop(t, LoopConfig{Credentials: node, Address: "peer:1"})

		faults.Set(Partition{DropInbound: []string{"peer:1"}})
		conn := dialAndSend(peer, address, replies, newMessage(1, 1<<20))
		requests.requireSilence(t)

		faults.Set(Partition{DropOutbound: []string{"peer:1"}})
		peer.Run(func() { conn.Send(newMessage(2, 1)) })
		require.EqualValues(t, 1, receiveValue(t, requests.messages).CallId)
		require.EqualValues(t, 2, receiveValue(t, requests.messages).CallId)
		replies.requireSilence(t)
		_, err := Call(context.Background(), startLoop(t, LoopConfig{Credentials: node}), address, newMessage(0, 0))
		require.NoError(t, err, "another peer is not affected")

		faults.Set(Partition{})
		require.True(t, newMessage(1, 1<<20).EqualVT(receiveValue(t, replies.messages)))
		require.EqualValues(t, 2, receiveValue(t, replies.messages).CallId)
	})
}

func TestPartitionHidesClose(t *testing.T) {
	faults, requests := NewFaults(), newRecorder(nil)
	_, address := startServer(t, LoopConfig{}, requests)
	peer := startLoop(t, LoopConfig{Faults: faults})
	conn := dialAndSend(peer, address, newRecorder(nil), newMessage(1, 1))
	receiveValue(t, requests.messages)

	faults.Set(Partition{DropOutbound: []string{address}})
	peer.Run(func() { conn.Send(newMessage(2, 1)); conn.Close() })
	requests.requireSilence(t)
	faults.Set(Partition{})
	require.ErrorIs(t, receiveValue(t, requests.closeErrors), io.EOF)
	require.Empty(t, requests.messages)
}

func TestIsolatedNodeReachesOnlyItself(t *testing.T) {
	faults, requests := NewFaults(), newRecorder(echoMessage)
	faults.Set(Partition{DropInbound: []string{AllPeers}, DropOutbound: []string{AllPeers}})
	loop, address := startServer(t, LoopConfig{Faults: faults}, requests)
	dialAndSend(startLoop(t, LoopConfig{}), address, newRecorder(nil), newMessage(1, 1))
	requests.requireSilence(t)
	_, err := Call(context.Background(), loop, address, newMessage(0, 0))
	require.NoError(t, err)
}
