package cache

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// An export waits while its connection has more than maxExportBufferedBytes unsent, or cannot reserve as much.
	maxExportBufferedBytes = 256 << 10
	// The wait doubles between these bounds, so that watchers which do not read cost little.
	minExportDelay = 2 * time.Millisecond
	maxExportDelay = 256 * time.Millisecond
)

// spanFeed sends the span map and its changes to the clients that watch it. A large map would
// block the loop and overflow the connection, so it leaves in chunks. Changes may overtake those,
// because updates apply in any order.
type spanFeed struct {
	loop     event.Loop
	spans    *routing.SpanMap
	watchers []*spanWatcher
	byConn   map[event.Conn]*spanWatcher // the same watchers
	// isComplete is set once the controller has sent everything that it knew.
	isComplete bool
}

type spanWatcher struct {
	conn event.Conn
	// nextKey is where the export continues, unless isExported is set.
	nextKey    []byte
	isExported bool
	// needsCells is set until the first chunk has left.
	needsCells bool
}

func (f *spanFeed) applyUpdate(update *wire.RoutingUpdate) {
	isChanged := f.spans.Apply(update) || update.IsComplete && !f.isComplete
	f.isComplete = f.isComplete || update.IsComplete
	if isChanged {
		for _, watcher := range f.watchers {
			f.sendUpdate(watcher, update.Spans, update.Cells)
		}
	}
}

// addWatcher starts an export to conn, or starts its export again. That is delayed, so that a
// connection gets one chunk at a time however many requests it sends.
func (f *spanFeed) addWatcher(conn event.Conn) {
	if watcher := f.byConn[conn]; watcher != nil {
		if watcher.isExported {
			f.scheduleExport(watcher, minExportDelay)
		}
		*watcher = spanWatcher{conn: conn, needsCells: true}
		return
	}
	if f.byConn == nil {
		f.byConn = map[event.Conn]*spanWatcher{}
	}
	watcher := &spanWatcher{conn: conn, needsCells: true}
	f.watchers, f.byConn[conn] = append(f.watchers, watcher), watcher
	f.exportChunk(watcher, 0)
}

func (f *spanFeed) removeWatcher(conn event.Conn) {
	if watcher := f.byConn[conn]; watcher != nil {
		delete(f.byConn, conn)
		f.watchers = slices.DeleteFunc(f.watchers, func(other *spanWatcher) bool { return other == watcher })
	}
}

// exportChunk sends the next spans if the connection has room, and schedules the rest.
func (f *spanFeed) exportChunk(watcher *spanWatcher, lastDelay time.Duration) {
	if watcher.conn.BufferedBytes() > maxExportBufferedBytes || !watcher.conn.TryReserve(maxExportBufferedBytes) {
		f.scheduleExport(watcher, min(max(minExportDelay, 2*lastDelay), maxExportDelay))
		return
	}
	defer watcher.conn.Release(maxExportBufferedBytes)
	var cells []*wire.Cell
	if watcher.needsCells {
		cells = f.spans.Cells()
	}
	var spans []*wire.Span
	spans, watcher.nextKey = f.spans.ExportSpans(watcher.nextKey)
	watcher.isExported, watcher.needsCells = watcher.nextKey == nil, false
	f.sendUpdate(watcher, spans, cells)
	if !watcher.isExported {
		f.scheduleExport(watcher, 0)
	}
}

func (f *spanFeed) scheduleExport(watcher *spanWatcher, delay time.Duration) {
	f.loop.After(delay, func() {
		if f.byConn[watcher.conn] == watcher {
			f.exportChunk(watcher, delay)
		}
	})
}

func (f *spanFeed) sendUpdate(watcher *spanWatcher, spans []*wire.Span, cells []*wire.Cell) {
	watcher.conn.Send(wrapRoutingUpdate(&wire.RoutingUpdate{Spans: spans, Cells: cells, IsComplete: f.isComplete && watcher.isExported}))
}

func wrapRoutingUpdate(update *wire.RoutingUpdate) *wire.Message {
	return &wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: update}}
}
