package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// The timeout covers two round trips, so a call fails if it asks both followers before the leader.
func TestCallerReachesADistantControllerThatHasMissedOneDeadline(t *testing.T) {
	const roundTrip, timeout = 900 * time.Millisecond, 2 * time.Second
	world, addresses := simloop.NewWorld(1), []string{"leader", "first", "second"}
	for _, address := range addresses {
		world.SetLinkDelay("caller", address, roundTrip/2)
		world.SetLinkDelay(address, "caller", roundTrip/2)
		world.StartProcess(address).Listen(simloop.HandlerFunc(func(conn event.Conn, message *wire.Message) {
			reply := &wire.Message{}
			if message.GetPing() == nil && address != "leader" {
				reply = rpc.WrapError(&wire.Error{Code: wire.Code_CODE_NOT_LEADER, RedirectAddresses: addresses, Routes: []*wire.Route{{LeaderStoreId: 1}}})
			}
			rpc.Reply(conn, message, reply)
		}))
	}
	caller := NewCaller(world.StartProcess("caller"), func(uint32) []string { return addresses })
	caller.failedAt["leader"] = time.Nanosecond
	var reply *wire.Message
	caller.Call(&wire.Control{}, timeout, func(received *wire.Message) { reply = received.CloneVT() })
	world.RunFor(2 * timeout)
	require.NotNil(t, reply)
	require.Nil(t, reply.GetError())
}
