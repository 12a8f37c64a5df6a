package h2server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

var scriptedRefusal = &unary.Response{Status: http.StatusTooManyRequests, Headers: []unary.Field{{Name: "reason", Value: "flood"}}, Body: []byte("no")}

// scriptedGate refuses the body "refuse", and passes all other calls to the test. It is also their ticket.
type scriptedGate struct {
	echoHandler
	calls               chan unary.Call
	heldBytes, endCount atomic.Int64
}

func (g *scriptedGate) OpenGate(context.Context) unary.Gate { return g }

func (*scriptedGate) CoversPath(path string) bool { return path == "/unary" }

func (g *scriptedGate) TryHold(byteCount int) bool {
	g.heldBytes.Store(int64(byteCount))
	return true
}

func (g *scriptedGate) Offer(request *unary.Request, body []byte, _ int, call unary.Call) *unary.Response {
	if request.WaitingBodyBytes = unary.MaxUnreadBodyBytes; string(body) == "refuse" {
		return scriptedRefusal
	}
	g.calls <- call
	return nil
}

func (g *scriptedGate) End() { g.endCount.Add(1) }

func dialGated(t *testing.T, settings ...http2.Setting) (*rawClient, *scriptedGate) {
	gate, server := &scriptedGate{calls: make(chan unary.Call, 1000)}, httptest.NewUnstartedServer(http.HandlerFunc(waitForCancellation))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	Install(server.Config, gate)
	server.Start()
	t.Cleanup(func() { require.NoError(t, server.Config.Close()) })
	return dialRaw(t, server, settings...), gate
}

func (c *rawClient) sendCall(streamID uint32, isComplete bool, parts ...string) {
	c.sendFields(streamID, false, ":method", "POST", ":scheme", "http", ":path", "/unary", ":authority", "localhost")
	for index, part := range parts {
		require.NoError(c.t, c.WriteData(streamID, isComplete && index == len(parts)-1, []byte(part)))
	}
}

func (c *rawClient) requireResponse(streamID uint32, status, body string) {
	c.t.Helper()
	headers := readUntil[*http2.MetaHeadersFrame](c)
	require.Equal(c.t, streamID, headers.StreamID)
	require.Equal(c.t, status, headers.PseudoValue("status"))
	data := readUntil[*http2.DataFrame](c)
	require.Equal(c.t, body, string(data.Data()))
	if !data.StreamEnded() {
		require.True(c.t, readUntil[*http2.MetaHeadersFrame](c).StreamEnded())
	}
}

func TestRefusalsStayValidWhileTheHeaderTableChanges(t *testing.T) {
	c, gate := dialGated(t)
	id := uint32(1)
	for _, tableBytes := range []uint32{headerTableBytes, 100, 0, headerTableBytes} {
		require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableBytes}))
		for index := range 8 {
			if id += 2; index%4 != 3 {
				c.sendCall(id, true, "ref", "use")
				c.requireResponse(id, "429", "no")
			} else {
				c.sendCall(id, true, "serve")
				(<-gate.calls).Start(gate)
				c.requireResponse(id, "202", "serve")
			}
		}
	}
}

func TestWaitingCallsLeaveTheConnectionOpenToOthers(t *testing.T) {
	const callCount = 3 * maxStreamCount
	c, gate := dialGated(t)
	body := strings.Repeat("x", 1<<10)
	for id := uint32(1); id < 2*callCount; id += 2 { // Together they exceed the connection's window.
		c.sendCall(id, true, body)
	}
	require.NoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel))
	require.NoError(t, c.WriteRSTStream(3, http2.ErrCodeCancel))
	require.Zero(t, c.countDataBytes())
	require.Len(t, gate.calls, callCount)
	(<-gate.calls).Start(gate)
	(<-gate.calls).Refuse(scriptedRefusal)
	(<-gate.calls).Refuse(scriptedRefusal)
	c.requireResponse(5, "429", "no")
	(<-gate.calls).Start(gate)
	c.requireResponse(7, "202", body)
	requireValue(t, &gate.endCount, 2)
}

func TestLargeWaitingCallsLeaveTheConnectionOpenToOthers(t *testing.T) {
	const callCount, frameCount = 10, 6
	c, gate := dialGated(t)
	for id := uint32(1); id < 2*callCount; id += 2 { // Those beyond maxHeldBodyBytes together exceed the connection's window.
		c.sendCall(id, true, slices.Repeat([]string{strings.Repeat("x", maxFrameBytes)}, frameCount)...)
	}
	require.Zero(t, c.countDataBytes())
	require.Len(t, gate.calls, callCount)
}

func TestIncompleteCallsAreChargedUntilTheyEnd(t *testing.T) {
	c, gate := dialGated(t)
	for id := uint32(1); id < 100; id += 2 {
		c.sendCall(id, false, strings.Repeat("x", 1<<10))
	}
	require.Zero(t, c.countDataBytes())
	require.Empty(t, gate.calls)
	require.Greater(t, gate.heldBytes.Load(), int64(50<<10))
	require.NoError(t, c.socket.Close())
	requireValue(t, &gate.heldBytes, 0)
}

func TestRefusalWithoutASendWindowResetsItsStream(t *testing.T) {
	c, _ := dialGated(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	c.sendCall(1, true, "refuse")
	require.Equal(t, http2.ErrCodeRefusedStream, readUntil[*http2.RSTStreamFrame](c).ErrCode)
}

func TestTicketEndsBeforeAWaitForTheClient(t *testing.T) {
	c, gate := dialGated(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	part := strings.Repeat("x", maxFrameBytes)
	c.sendCall(1, true, "response beyond the window")
	c.sendCall(3, false, part, part)
	(<-gate.calls).Start(gate)
	(<-gate.calls).Start(gate)
	requireValue(t, &gate.endCount, 2)
}

func TestEndlessHeaderBlockEndsTheConnection(t *testing.T) {
	c := dialRaw(t, startServer(t, waitForCancellation, func(server *http.Server) { server.MaxHeaderBytes = 100 }))
	require.NoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
	for range 100 {
		_ = c.WriteContinuation(1, false, nil)
	}
	require.Equal(t, http2.ErrCodeProtocol, readUntil[*http2.GoAwayFrame](c).ErrCode)
}

func requireValue(t *testing.T, counter *atomic.Int64, expected int64) {
	t.Helper()
	require.Eventually(t, func() bool { return counter.Load() == expected }, time.Minute, time.Millisecond)
}
