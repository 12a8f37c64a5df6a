package rpc

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// waitingCallBytes is the closures and the decoded envelope of a call that waits.
const waitingCallBytes = 1 << 10

// RunReserved sheds c unless its connection's budget has space for byteCount bytes. Otherwise it passes
// handle a call that holds them until its reply, or until handle's side calls release.
func (c IncomingCall) RunReserved(byteCount int, handle func(call IncomingCall, release func())) {
	if byteCount += waitingCallBytes; !c.Conn.TryReserve(byteCount) {
		c.Shed("the connection has its share of the node's memory in waiting calls")
		return
	}
	reserved := &reservedConn{Conn: c.Conn, original: c, byteCount: byteCount}
	// A call without an ID gets one, so that its reply also reaches reserved.
	handle(IncomingCall{Conn: reserved, ID: max(c.ID, 1), Deadline: c.Deadline}, reserved.release)
}

type reservedConn struct {
	event.Conn
	original  IncomingCall
	byteCount int
}

func (c *reservedConn) Send(reply *wire.Message) {
	c.release()
	c.original.Reply(reply)
}

func (c *reservedConn) release() {
	c.Release(c.byteCount)
	c.byteCount = 0
}
