package simloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const bytesPerSecond = 1 << 20

func newSlowFixture() *fixture {
	f := newFixture(1)
	f.SetLinkBandwidth("client", "server", bytesPerSecond)
	return f
}

// newLargeMessage returns a message that occupies the link of newSlowFixture for one second.
func newLargeMessage(callID uint64) *wire.Message {
	request := &wire.ReadRequest{Keys: [][]byte{make([]byte, bytesPerSecond)}}
	return &wire.Message{CallId: callID, Body: &wire.Message_ReadRequest{ReadRequest: request}}
}

func TestSmallMessageWaitsOnlyBehindItsOwnConnection(t *testing.T) {
	f := newSlowFixture()
	f.conn.Send(newLargeMessage(1))
	f.conn.Send(&wire.Message{CallId: 2})
	f.conn.Close()
	f.client.Dial("server", event.AnyNode, &f.clientEvents).Send(&wire.Message{CallId: 3})
	f.RunFor(990 * time.Millisecond)
	require.Equal(t, recorder{callIDs: []uint64{3}}, f.serverEvents)
	f.RunFor(20 * time.Millisecond)
	require.Equal(t, recorder{[]uint64{3, 1, 2}, 1}, f.serverEvents)
}

func TestConnectionsShareBandwidth(t *testing.T) {
	f := newSlowFixture()
	f.conn.Send(newLargeMessage(1))
	f.client.Dial("server", event.AnyNode, &f.clientEvents).Send(newLargeMessage(2))
	f.RunFor(1990 * time.Millisecond)
	require.Empty(t, f.serverEvents.callIDs)
	require.Positive(t, f.conn.BufferedBytes())
	f.RunFor(20 * time.Millisecond)
	require.ElementsMatch(t, []uint64{1, 2}, f.serverEvents.callIDs)
	require.Zero(t, f.conn.BufferedBytes())
}

func TestHealReleasesQueuedMessagesInOrder(t *testing.T) {
	f := newSlowFixture()
	f.conn.Send(newLargeMessage(1))
	f.RunFor(10 * time.Millisecond)
	f.Heal()
	f.conn.Send(&wire.Message{CallId: 2})
	f.RunFor(10 * time.Millisecond)
	require.Equal(t, []uint64{1, 2}, f.serverEvents.callIDs)
}

func TestResetFreesBandwidth(t *testing.T) {
	f := newSlowFixture()
	f.conn.Send(newLargeMessage(1))
	f.RunFor(10 * time.Millisecond)
	f.ResetConnections("client", "server")
	f.client.Dial("server", event.AnyNode, &f.clientEvents).Send(newLargeMessage(2))
	f.RunFor(1010 * time.Millisecond)
	require.Equal(t, []uint64{2}, f.serverEvents.callIDs)
}

func TestDatagramsUseBandwidth(t *testing.T) {
	f := newSlowFixture()
	f.EnableDatagrams(simloop.DatagramFaults{})
	datagram := newLargeMessage(1)
	datagram.MayBeLost = true
	f.conn.Send(datagram)
	f.conn.Send(&wire.Message{CallId: 2})
	f.RunFor(990 * time.Millisecond)
	require.Equal(t, []uint64{2}, f.serverEvents.callIDs)
	f.RunFor(20 * time.Millisecond)
	require.Equal(t, []uint64{2, 1}, f.serverEvents.callIDs)
}
