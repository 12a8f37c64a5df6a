package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// leasedConn is a caller's connection that has its share of a real budget.
type leasedConn struct {
	event.Conn
	lease *budget.Lease
	// codes has the code of each reply, by its call's ID.
	codes map[uint64]wire.Code
}

func (c *leasedConn) TryReserve(byteCount int) bool { return c.lease.TryReserve(byteCount) }

func (c *leasedConn) TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool) {
	return c.lease.TryReserveUncontended(byteCount)
}

func (c *leasedConn) Release(byteCount int) { c.lease.Release(byteCount) }

func (c *leasedConn) Send(reply *wire.Message) { c.codes[reply.CallId] = reply.GetError().GetCode() }

// requireQuietPutsSucceed sends large puts for the bucket "videos", which get heavyReply, and beside them a few of the account
// "0" for "clips". The connection has memory for about 30 of them, and so for fewer than the proxy's client admits.
func requireQuietPutsSucceed(t *testing.T, getHeavyAccount func(index int) string, heavyReply *wire.Message) {
	const stepCount = 200
	f, clients := newFixture(t), budget.New(budget.Config{CapacityBytes: 3 * budgetBytes})
	f.respond = func(cache string, _ *wire.Message) *wire.Message {
		if cache == "b" {
			return heavyReply.CloneVT()
		}
		return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{}}}
	}
	conn, handler := &leasedConn{lease: clients.NewPeerLease(), codes: map[uint64]wire.Code{}}, f.proxy.Handlers()[0]
	sendPut := func(callID int, bucket, account string) {
		request := method.Put.Wrap(&zephyrv1.PutRequest{Bucket: bucket, Key: "a", Account: account, UserMetadata: map[string]string{"m": strings.Repeat("v", 7500)}})
		request.CallId = uint64(callID)
		f.process.Post(func() { handler.HandleMessage(conn, request) })
	}
	for step := range stepCount {
		sendPut(2*step+1, "videos", getHeavyAccount(step))
		sendPut(2*step+2, "clips", "0")
		f.world.RunFor(10 * time.Millisecond)
	}
	f.world.RunFor(2 * rpc.DefaultTimeout)
	require.Len(t, conn.codes, 2*stepCount)
	for step := range uint64(stepCount) {
		require.Equal(t, wire.Code_CODE_UNSPECIFIED, conn.codes[2*step+2], "step %d", step)
	}
	require.Zero(t, clients.GetUsage().UsedBytes)
}

func TestFloodLeavesMemoryToAQuietAccountOfTheSameCaller(t *testing.T) {
	requireQuietPutsSucceed(t, func(int) string { return "flood" }, nil)
}

func TestCallsForAnUnavailableCellLeaveMemoryToOthersOfTheSameCaller(t *testing.T) {
	for _, accountCount := range []int{1, 1000} {
		requireQuietPutsSucceed(t, func(index int) string { return fmt.Sprint(index % accountCount) }, rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no majority"))
	}
}
