package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

type budgetedConn struct {
	event.Conn
	freeBytes int
	sent      []*wire.Message
}

func (c *budgetedConn) TryReserve(byteCount int) bool {
	if byteCount > c.freeBytes {
		return false
	}
	c.freeBytes -= byteCount
	return true
}

func (c *budgetedConn) Release(byteCount int) { c.freeBytes += byteCount }

func (c *budgetedConn) Send(message *wire.Message) { c.sent = append(c.sent, message) }

func TestWaitingCallHoldsItsMemoryUntilItsReply(t *testing.T) {
	const callBytes, capacityBytes = 100 << 10, 250 << 10
	conn := &budgetedConn{freeBytes: capacityBytes}
	var waiting []IncomingCall
	var releaseLast func()
	for id := range uint64(3) {
		IncomingCall{Conn: conn, ID: 7 * id}.RunReserved(callBytes, func(call IncomingCall, release func()) {
			waiting, releaseLast = append(waiting, call), release
		})
	}
	require.Len(t, waiting, 2)
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, conn.sent[0].GetError().GetCode())

	releaseLast()
	for _, call := range waiting {
		call.Reply(&wire.Message{})
	}
	require.Equal(t, capacityBytes, conn.freeBytes)
	require.Len(t, conn.sent, 2, "the first call expects no reply")
	require.EqualValues(t, 7, conn.sent[1].CallId)
}
