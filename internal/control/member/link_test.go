package member

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const testNodeID = 42

// linkFixture has a link that knows only the store "seed", and two stores that take turns as leader.
type linkFixture struct {
	*simloop.World
	link      *Link
	identity  *IdentityFile
	processes map[string]*simloop.Process
	leader    string
	// firstCount counts the heartbeats with isFirst that a leader has answered.
	firstCount, responseCount, redirectCount int
}

func newLinkFixture(t *testing.T) *linkFixture {
	f := &linkFixture{World: simloop.NewWorld(1), processes: map[string]*simloop.Process{}, leader: "a"}
	for _, address := range []string{"seed", "a", "b"} {
		f.processes[address] = f.StartProcess(address)
		f.processes[address].SetIdentity(event.Identity{ClusterID: 7})
		f.processes[address].Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, message *wire.Message) {
			rpc.Reply(conn, message, f.getReply(address, message.GetControl()))
		})))
	}
	var err error
	f.identity, err = openTestIdentity(vfs.NewMem(), newTestNode())
	require.NoError(t, err)
	f.link = NewLink(f.StartProcess("link"), LinkConfig{
		Node: newTestNode(), Identity: f.identity, JoinAddresses: []string{"seed"}, ClusterID: 7, Logger: slog.New(slog.DiscardHandler),
		FillHeartbeat: func(heartbeat *wire.Heartbeat, isFirst bool) { heartbeat.Store = &wire.StoreReport{IsFirst: isFirst} },
		OnResponse: func(response *wire.HeartbeatResponse, _ time.Duration, _ time.Time) {
			require.Equal(t, response.NodeId, f.identity.Get().NodeId, "the ID is saved first")
			f.responseCount++
		},
	})
	return f
}

func (f *linkFixture) getReply(address string, control *wire.Control) *wire.Message {
	if address != f.leader {
		f.redirectCount++
		return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_NOT_LEADER, Message: "not here", RedirectAddresses: []string{"a", "b"}})
	}
	if control.GetHeartbeat() == nil {
		return rpc.NewError(wire.Code_CODE_NOT_FOUND, "answered by %s", address)
	}
	if control.GetHeartbeat().Store.IsFirst {
		f.firstCount++
	}
	response := &wire.HeartbeatResponse{ClusterId: 7, NodeId: testNodeID, ControllerAddresses: []string{"b", "a"}}
	return &wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: &wire.ControlResponse{Body: &wire.ControlResponse_Heartbeat{Heartbeat: response}}}}
}

func TestLinkRegistersAndReportsAnewAfterEachInterruption(t *testing.T) {
	f := newLinkFixture(t)
	f.RunFor(time.Second)
	require.EqualValues(t, testNodeID, f.identity.Get().NodeId)
	require.Equal(t, []string{"a", "b"}, f.identity.Get().ControllerAddresses)
	require.Equal(t, 1, f.firstCount)

	f.ResetConnections("link", "a")
	f.RunFor(time.Second)
	require.Equal(t, 2, f.firstCount)

	require.NoError(t, f.identity.Reset())
	f.RunFor(time.Second)
	require.Equal(t, 3, f.firstCount)

	f.processes["seed"].Crash(false)
	f.processes["a"].Pause()
	f.leader = "b"
	f.RunFor(3 * time.Second)
	require.Equal(t, 4, f.firstCount)
}

func TestScheduleHeartbeatSendsOneAndCloseStopsThem(t *testing.T) {
	f := newLinkFixture(t)
	f.RunFor(HeartbeatInterval / 2)
	responseCount := f.responseCount
	f.link.ScheduleHeartbeat()
	f.link.ScheduleHeartbeat()
	f.RunFor(HeartbeatInterval / 2)
	require.Equal(t, responseCount+1, f.responseCount)
	f.link.Close()
	f.RunFor(time.Second)
	require.Equal(t, responseCount+1, f.responseCount)
}

func TestSearchSkipsASilentStore(t *testing.T) {
	f := newLinkFixture(t)
	f.processes["a"].Pause()
	f.leader = "b"
	f.RunFor(2 * minSearchPingTimeout)
	require.Equal(t, 1, f.firstCount)
}

func TestSearchFindsALeaderBehindASlowLink(t *testing.T) {
	f := newLinkFixture(t)
	f.SetLinkDelay("a", "link", 3*minSearchPingTimeout)
	f.RunFor(10 * time.Second)
	require.Positive(t, f.responseCount)
}

func TestSearchWithoutALeaderBacksOff(t *testing.T) {
	f := newLinkFixture(t)
	f.leader = ""
	f.RunFor(10 * time.Second)
	f.redirectCount = 0
	f.RunFor(10 * time.Second)
	require.InDelta(t, 3*10*time.Second/maxRetryDelay, f.redirectCount, 6)
}

func TestCallFollowsRedirectsUntilItsTimeout(t *testing.T) {
	f := newLinkFixture(t)
	caller := NewCaller(f.link.loop, func(uint32) []string { return f.link.GetStoreAddresses() })
	var replies []string
	call := func() {
		caller.Call(&wire.Control{Cell: 2}, time.Second, func(reply *wire.Message) { replies = append(replies, reply.GetError().Message) })
	}
	f.leader = ""
	call()
	f.RunFor(2 * time.Second)
	require.Len(t, replies, 1)
	require.Contains(t, replies[0], "controller of cell 2: ")

	call()
	f.RunFor(300 * time.Millisecond)
	f.leader = "b"
	f.RunFor(2 * time.Second)
	require.Equal(t, []string{"answered by b"}, replies[1:])
}
