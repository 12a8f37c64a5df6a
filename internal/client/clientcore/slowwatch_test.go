package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

func TestWatcherLeavesBusyCachesOnlyOnce(t *testing.T) {
	f := newFixture(t, Config{})
	// pauseCaches reports whether the watcher has dialed again.
	pauseCaches := func() bool {
		conn := f.client.watcher.conn
		for _, address := range []string{"a", "b", "c", "d"} {
			f.caches[address].Pause()
		}
		f.world.RunFor(9 * watchCheckInterval / 2)
		for _, address := range []string{"a", "b", "c", "d"} {
			f.caches[address].Resume()
		}
		f.world.RunFor(watchCheckInterval)
		return f.client.watcher.conn != conn
	}
	require.True(t, pauseCaches())
	for range 3 {
		require.False(t, pauseCaches())
	}
}

// backloggedLoop holds the input of its connections while isBacklogged is set, and fires each timer late.
type backloggedLoop struct {
	event.Loop
	isBacklogged bool
	input        []func()
}

type backloggedHandler struct {
	event.Handler
	loop *backloggedLoop
}

func (l *backloggedLoop) Dial(address string, nodeID uint32, handler event.Handler) event.Conn {
	return l.Loop.Dial(address, nodeID, backloggedHandler{handler, l})
}

func (l *backloggedLoop) After(delay time.Duration, callback func()) {
	const iterationTime = time.Second
	if l.isBacklogged {
		delay = max(delay, iterationTime)
	}
	l.Loop.After(delay, callback)
}

func (h backloggedHandler) HandleMessage(conn event.Conn, message *wire.Message) {
	if message = message.CloneVT(); h.loop.isBacklogged {
		h.loop.input = append(h.loop.input, func() { h.Handler.HandleMessage(conn, message) })
	} else {
		h.Handler.HandleMessage(conn, message)
	}
}

// A loop with thousands of connections and too little CPU reads a reply many iterations after its arrival.
func TestBacklogOfClientDoesNotCountAgainstWatchedCache(t *testing.T) {
	f := newFixture(t, Config{})
	loop := &backloggedLoop{Loop: f.world.StartProcess("backlogged")}
	client := New(loop, Config{CacheAddresses: []string{"a"}})
	// The first backlog delays the first update, and the second one a pong.
	for range 2 {
		conn := client.watcher.conn
		loop.isBacklogged = true
		f.world.RunFor(20 * time.Second)
		require.Same(t, conn, client.watcher.conn)
		require.NotEmpty(t, loop.input)
		loop.isBacklogged = false
		for _, handleMessage := range loop.input {
			handleMessage()
		}
		loop.input = nil
		f.waitUntil(client.IsReady)
	}
}

func TestCallsUseTheConnectionOfTheWatchAndBothSurviveItsEnd(t *testing.T) {
	f := newFixture(t, Config{})
	for _, closeConnection := range []func(w *routingWatcher){
		func(w *routingWatcher) { w.sharedWith.Close() },
		func(w *routingWatcher) {
			w.conn.Close()
			w.HandleClose(w.conn, errWatchTimeout)
		},
	} {
		w := f.client.watcher
		f.waitUntil(func() bool { return w.sharedWith != nil })
		peer, conn := w.sharedWith, w.conn
		require.True(t, peer.IsConnected())
		var replies []*wire.Message
		sendPing := func() {
			peer.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, time.Second, func(reply *wire.Message) { replies = append(replies, reply.CloneVT()) })
		}
		sendPing()
		f.waitUntil(func() bool { return len(replies) == 1 })
		require.Nil(t, replies[0].GetError())
		sendPing()
		closeConnection(w)
		f.waitUntil(func() bool { return len(replies) == 2 && w.isComplete && w.conn != nil && w.conn != conn })
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, replies[1].GetError().GetCode())
	}
}
