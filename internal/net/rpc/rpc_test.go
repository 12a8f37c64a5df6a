package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// fixture is a peer and a server that acknowledges every call unless isUnresponsive is set.
type fixture struct {
	*simloop.World
	client, server  *simloop.Process
	peer            *rpc.Peer
	isUnresponsive  bool
	codes           []wire.Code
	disconnectCount int
}

func newFixture() *fixture {
	f := &fixture{World: simloop.NewWorld(1)}
	f.client = f.StartProcess("client")
	f.peer = rpc.NewPool(f.client).Get("server")
	f.peer.OnDisconnect = func(error) { f.disconnectCount++ }
	f.startServer()
	return f
}

func (f *fixture) startServer() {
	f.server = f.StartProcess("server")
	f.server.Listen(rpc.Serve(simloop.HandlerFunc(func(conn event.Conn, message *wire.Message) {
		if !f.isUnresponsive {
			rpc.Reply(conn, message, &wire.Message{})
		}
	})))
}

func (f *fixture) call(timeout time.Duration) {
	f.peer.Call(&wire.Message{}, timeout, func(reply *wire.Message) { f.codes = append(f.codes, reply.GetError().GetCode()) })
}

func TestDuplicateReplyCompletesCallOnce(t *testing.T) {
	f := newFixture()
	f.SetFilter(func(packet *simloop.Packet) bool {
		packet.DeliverAfter(time.Millisecond)
		return true
	})
	f.call(time.Second)
	f.RunFor(time.Minute)
	require.Equal(t, []wire.Code{wire.Code_CODE_UNSPECIFIED}, f.codes)
}

func TestSlowCallTimesOutOnResponsivePeer(t *testing.T) {
	f := newFixture()
	f.isUnresponsive = true
	f.call(10 * time.Second)
	f.RunFor(9 * time.Second)
	require.Empty(t, f.codes)
	require.True(t, f.peer.CheckResponsiveness())
	f.RunFor(2 * time.Second)
	require.Equal(t, []wire.Code{wire.Code_CODE_DEADLINE_EXCEEDED}, f.codes)
	require.Zero(t, f.disconnectCount)
}

func TestSilentPeerIsUnresponsiveAndThenDisconnected(t *testing.T) {
	f := newFixture()
	f.server.Pause()
	f.call(time.Minute)
	f.RunFor(time.Second)
	require.False(t, f.peer.CheckResponsiveness())
	require.Empty(t, f.codes)
	f.RunFor(2 * time.Second)
	require.Equal(t, []wire.Code{wire.Code_CODE_UNAVAILABLE}, f.codes)
	require.Equal(t, 1, f.disconnectCount)
}

func TestSlowPeerIsNotPingedForEveryCall(t *testing.T) {
	f := newFixture()
	f.SetLatency(simloop.Interval{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
	pingCount := 0
	f.SetFilter(func(packet *simloop.Packet) bool {
		if packet.Message.GetPing() != nil {
			pingCount++
		}
		return true
	})
	for range 100 {
		f.call(time.Second)
		f.RunFor(time.Second)
	}
	require.Len(t, f.codes, 100)
	require.Less(t, pingCount, 10)

	f.server.Pause()
	f.call(time.Minute)
	f.RunFor(time.Second)
	require.False(t, f.peer.CheckResponsiveness())
}

func TestSlowRepliesOnAFastPathAreNotPinged(t *testing.T) {
	f := newFixture()
	pingCount := 0
	f.server = f.StartProcess("slow")
	f.server.Listen(simloop.HandlerFunc(func(conn event.Conn, message *wire.Message) {
		if message.GetPing() != nil {
			pingCount++
			rpc.Reply(conn, message, &wire.Message{})
			return
		}
		f.server.After(100*time.Millisecond, func() {
			rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}})
		})
	}))
	f.peer = rpc.NewPeer(f.client, "slow")
	for range 100 {
		f.call(time.Second)
		f.RunFor(time.Second)
	}
	require.Len(t, f.codes, 100)
	require.Less(t, pingCount, 10)
}

func TestPeerThatAnswersAfterTheReconnectDelayIsReached(t *testing.T) {
	f := newFixture()
	f.SetLinkDelay("server", "client", 3*time.Second)
	f.call(time.Minute)
	f.RunFor(2500 * time.Millisecond)
	require.True(t, f.RunUntil(f.peer.CheckResponsiveness, time.Minute))
	require.Equal(t, 1, f.disconnectCount)
}

func TestOwnPauseDoesNotCountAgainstPeer(t *testing.T) {
	f := newFixture()
	f.isUnresponsive = true
	f.call(time.Hour)
	f.client.Pause()
	f.RunFor(time.Minute)
	f.client.Resume()
	require.False(t, f.RunUntil(func() bool { return !f.peer.CheckResponsiveness() }, time.Second))
}

func TestIsResponsiveDetectsRestart(t *testing.T) {
	f := newFixture()
	f.server.Crash(true)
	f.call(time.Minute)
	f.RunFor(time.Second)
	require.Equal(t, []wire.Code{wire.Code_CODE_UNAVAILABLE}, f.codes)
	require.False(t, f.RunUntil(f.peer.CheckResponsiveness, time.Second))
	f.startServer()
	require.True(t, f.RunUntil(f.peer.CheckResponsiveness, time.Second))
}

func TestCloseFailsCallsLaterAndPermitsReuse(t *testing.T) {
	f := newFixture()
	f.call(time.Minute)
	f.peer.Close()
	require.Empty(t, f.codes)
	f.call(time.Minute)
	f.RunFor(time.Second)
	require.Equal(t, []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_UNSPECIFIED}, f.codes)
	require.Zero(t, f.disconnectCount)
}

// roleConn is a connection with a certificate role that keeps the last message sent.
type roleConn struct {
	event.Conn
	role event.Role
	sent *wire.Message
}

func (c *roleConn) Role() event.Role           { return c.role }
func (c *roleConn) Send(message *wire.Message) { c.sent = message }

func TestServeEnforcesRoles(t *testing.T) {
	newStoreRequest := func(request *wire.StoreRequest) *wire.Message {
		return &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}
	}
	for _, test := range []struct {
		message   *wire.Message
		permitted event.Role
	}{
		{&wire.Message{Body: &wire.Message_Get{}}, event.RoleAny},
		{&wire.Message{Body: &wire.Message_WatchRouting{}}, event.RoleAny},
		{&wire.Message{Body: &wire.Message_StoreBatch{}}, event.RoleNode},
		{&wire.Message{Body: &wire.Message_AnnounceRequest{}}, event.RoleNode},
		{&wire.Message{Body: &wire.Message_Control{}}, event.RoleNode},
		{newStoreRequest(&wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}}), event.RoleNode | event.RoleAdmin},
		{newStoreRequest(&wire.StoreRequest{Operation: &wire.StoreRequest_Split{Split: &wire.Split{}}}), event.RoleNode},
	} {
		for _, role := range []event.Role{event.RoleClient, event.RoleNode, event.RoleAdmin} {
			conn, isHandled := &roleConn{role: role}, false
			test.message.CallId = 1
			rpc.Serve(simloop.HandlerFunc(func(event.Conn, *wire.Message) { isHandled = true })).HandleMessage(conn, test.message)
			require.Equal(t, role&test.permitted != 0, isHandled, "%T with role %d", test.message.Body, role)
			require.Equal(t, !isHandled, conn.sent.GetError().GetCode() == wire.Code_CODE_PERMISSION_DENIED)
		}
	}
}
