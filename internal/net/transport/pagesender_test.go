package transport

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// reserveLoop makes loop behave as a loaded one for the rest of the test.
func reserveLoop(loop *Loop) {
	loop.Run(func() {
		loop.reservation = &reservation{windowStart: math.MaxInt64 / 2}
		loop.reservation.isHeld.Store(true)
	})
}

func getPageBytes(callID uint64) int { return int(callID * 7919 % (200 << 10)) }

// newPageServer answers each request with getPageBytes bytes, and every third one without a worker.
func newPageServer(offloadedCount *int) *recorder {
	return newRecorder(func(conn event.Conn, request *wire.Message) {
		reply := newMessage(request.CallId, getPageBytes(request.CallId))
		if request.CallId%3 != 0 && conn.(event.PageSender).TrySendPage(reply, reply.GetGetReply().Value) {
			*offloadedCount++
		} else {
			conn.Send(reply)
		}
	})
}

func TestWorkersAndTheLoopShareAStreamThatFillsUp(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node, client *certs.Credentials) {
		const burstCount, burstSize = 6, 90
		var offloadedCount int
		server, address := startServer(t, LoopConfig{Credentials: node}, newPageServer(&offloadedCount))
		reserveLoop(server)
		loop, replies := startLoop(t, LoopConfig{Credentials: client}), newRecorder(nil)
		conn, isAnswered := dialAndSend(loop, address, replies), map[uint64]bool{}
		for burst := range uint64(burstCount) {
			for index := range uint64(burstSize) {
				loop.Run(func() { conn.Send(newMessage(1+burst*burstSize+index, 0)) })
			}
			for range burstSize {
				reply := receiveValue(t, replies.messages)
				require.True(t, reply.EqualVT(newMessage(reply.CallId, getPageBytes(reply.CallId))), "call %d", reply.CallId)
				isAnswered[reply.CallId] = true
			}
		}
		require.Len(t, isAnswered, burstCount*burstSize)
		server.Run(func() {})
		require.Positive(t, offloadedCount)
		replies.requireSilence(t)
		server.Run(func() { offloadedCount = server.conns.pages.byteCount })
		require.Zero(t, offloadedCount)
	})
}

// The descriptor of a closed connection may already belong to another.
func TestWorkerDoesNotWriteToAClosedConnection(t *testing.T) {
	jobs := make(chan *pageJob, 1)
	_, address := startServer(t, LoopConfig{}, newRecorder(func(accepted event.Conn, _ *wire.Message) {
		c, reply := accepted.(*conn), newMessage(1, minOffloadedPageBytes)
		c.set.loop.reservation = &reservation{}
		c.set.loop.reservation.isHeld.Store(true)
		c.TrySendPage(reply, reply.GetGetReply().Value)
		job := c.set.pages.open
		c.set.pages.open, c.set.loop.reservation = nil, nil
		c.Close()
		jobs <- job
	}))
	dialAndSend(startLoop(t, LoopConfig{}), address, newRecorder(nil), newMessage(1, 0))
	job := receiveValue(t, jobs)
	job.writePages()
	require.False(t, job.pages[0].isWritten)
}
