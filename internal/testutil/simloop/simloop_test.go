package simloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// recorder records the call IDs that it receives and the ends of its connections.
type recorder struct {
	callIDs    []uint64
	closeCount int
}

func (r *recorder) HandleMessage(_ event.Conn, message *wire.Message) {
	r.callIDs = append(r.callIDs, message.CallId)
}

func (r *recorder) HandleClose(event.Conn, error) { r.closeCount++ }

// fixture is a client with one connection to a server.
type fixture struct {
	*simloop.World
	client, server             *simloop.Process
	clientEvents, serverEvents recorder
	conn                       event.Conn
}

func newFixture(seed uint64) *fixture {
	f := &fixture{World: simloop.NewWorld(seed)}
	f.client, f.server = f.StartProcess("client"), f.StartProcess("server")
	f.server.Listen(&f.serverEvents)
	f.conn = f.client.Dial("server", event.AnyNode, &f.clientEvents)
	f.RunFor(time.Second)
	return f
}

func (f *fixture) sendAndRun(callIDs ...uint64) {
	for _, id := range callIDs {
		f.conn.Send(&wire.Message{CallId: id})
		f.RunFor(40 * time.Microsecond)
	}
	f.RunFor(time.Second)
}

func TestConnectionDeliversInOrderAndThenCloses(t *testing.T) {
	f := newFixture(1)
	f.sendAndRun(1, 2, 3, 4, 5, 6)
	f.conn.Send(&wire.Message{CallId: 7})
	f.conn.Close()
	f.sendAndRun(8)
	require.Equal(t, recorder{[]uint64{1, 2, 3, 4, 5, 6, 7}, 1}, f.serverEvents)
	require.Zero(t, f.clientEvents.closeCount)
}

func TestDialWithoutListenerFails(t *testing.T) {
	f := newFixture(1)
	f.client.Dial("unused", event.AnyNode, &f.clientEvents)
	f.RunFor(time.Second)
	require.Equal(t, 1, f.clientEvents.closeCount)
}

func TestPartitionDelaysMessagesAndResetLosesThem(t *testing.T) {
	f := newFixture(1)
	f.SetPartition("client", "server", true)
	f.sendAndRun(1, 2)
	require.Empty(t, f.serverEvents.callIDs)
	f.Heal()
	f.sendAndRun()
	f.SetPartition("client", "server", true)
	f.sendAndRun(3)
	f.ResetConnections("server", "client")
	f.Heal()
	f.sendAndRun(4)
	require.Equal(t, recorder{[]uint64{1, 2}, 1}, f.serverEvents)
	require.Equal(t, 1, f.clientEvents.closeCount)
}

func TestCrashResetsConnections(t *testing.T) {
	f := newFixture(1)
	f.server.After(time.Millisecond, func() { t.Error("a timer ran after the crash") })
	f.server.Go(func() { t.Error("work ran after the crash") }, nil)
	f.server.Crash(true)
	f.sendAndRun()
	require.Equal(t, 1, f.clientEvents.closeCount)
}

func TestPowerLossIsSilentUntilRestart(t *testing.T) {
	f := newFixture(1)
	f.server.Crash(false)
	f.sendAndRun(1)
	require.Zero(t, f.clientEvents.closeCount)
	f.StartProcess("server").Listen(&f.serverEvents)
	f.sendAndRun()
	require.Equal(t, 1, f.clientEvents.closeCount)
	require.Empty(t, f.serverEvents.callIDs)
}

func TestPauseAndStallPostponeCallbacks(t *testing.T) {
	f := newFixture(1)
	var steps []string
	f.server.Pause()
	f.server.SetWorkStalled(true)
	f.server.Go(func() { steps = append(steps, "work") }, func() { steps = append(steps, "done") })
	f.sendAndRun(1)
	require.Empty(t, f.serverEvents.callIDs)
	f.server.Resume()
	f.sendAndRun()
	require.Equal(t, []uint64{1}, f.serverEvents.callIDs)
	require.Empty(t, steps)
	f.server.SetWorkStalled(false)
	f.sendAndRun()
	require.Equal(t, []string{"work", "done"}, steps)
}

func TestFilterDropsReordersAndDuplicates(t *testing.T) {
	f := newFixture(1)
	f.SetFilter(func(packet *simloop.Packet) bool {
		if packet.Message.CallId%2 == 0 {
			packet.DeliverAfter(time.Duration(packet.Message.CallId) * time.Millisecond)
		}
		return packet.Message.CallId > 2
	})
	f.sendAndRun(1, 2, 3, 4)
	require.Equal(t, []uint64{3, 4, 2, 4}, f.serverEvents.callIDs)
}

func TestIterationOrder(t *testing.T) {
	f := newFixture(1)
	var steps []string
	record := func(step string) func() { return func() { steps = append(steps, step) } }
	f.client.After(time.Second, record("timer"))
	f.client.Post(func() {
		f.client.Post(record("posted"))
		f.client.Defer(func() { f.client.Defer(record("deferred")) })
	})
	require.True(t, f.RunUntil(func() bool { return len(steps) == 3 }, time.Minute))
	require.Equal(t, []string{"deferred", "posted", "timer"}, steps)
}

func TestSeedDeterminesDigest(t *testing.T) {
	getDigest := func(seed uint64) uint64 {
		f := newFixture(seed)
		f.sendAndRun(1, 2, 3)
		return f.GetDigest()
	}
	require.Equal(t, getDigest(1), getDigest(1))
	require.NotEqual(t, getDigest(1), getDigest(2))
}
