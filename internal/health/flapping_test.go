package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestFlapDetectorSendsNoPingsWhileItsLoopLacksCPUTime(t *testing.T) {
	world, pingCount := simloop.NewWorld(1), 0
	world.StartProcess("target").Listen(simloop.HandlerFunc(func(conn event.Conn, message *wire.Message) {
		pingCount++
		rpc.Reply(conn, message, &wire.Message{})
	}))
	process := world.StartProcess("observer")
	// Each tick then waits 20 ms for the iteration of the previous one.
	starvedCosts := simloop.Machine{IterationTime: TickInterval + 20*time.Millisecond}
	countPings := func(costs simloop.Machine, duration time.Duration) int {
		process.SetMachine(costs)
		pingCount = 0
		world.RunFor(duration)
		return pingCount
	}

	NewFlapDetector(process).Suspect(&wire.Member{Id: event.AnyNode, Address: "target"})
	require.Zero(t, countPings(starvedCosts, 5*time.Second))
	require.Zero(t, process.CountConnections())
	require.Greater(t, countPings(simloop.Machine{}, 5*time.Second), 70)
	countPings(starvedCosts, time.Second)
	require.Zero(t, countPings(starvedCosts, 5*time.Second))
}
