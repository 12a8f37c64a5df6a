package cache

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// An export waits for exportRetryDelay while its connection has more than maxExportBufferedBytes unsent.
const (
	maxExportBufferedBytes = 1 << 20
	exportRetryDelay       = 2 * time.Millisecond
)

// spanFeed sends the span map and its changes to the clients that watch it. A large map would
// block the loop and overflow the connection, so it leaves in chunks. Changes may overtake those,
// because updates apply in any order.
type spanFeed struct {
	loop     event.Loop
	spans    *routing.SpanMap
	watchers []*spanWatcher
	// isComplete is set once the controller has sent everything that it knew.
	isComplete bool
}

type spanWatcher struct {
	conn event.Conn
	// nextKey is where the export continues, unless isExported is set.
	nextKey    []byte
	isExported bool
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

func (f *spanFeed) addWatcher(conn event.Conn) {
	f.removeWatcher(conn)
	watcher := &spanWatcher{conn: conn}
	f.watchers = append(f.watchers, watcher)
	f.exportChunk(watcher, f.spans.Cells())
}

func (f *spanFeed) removeWatcher(conn event.Conn) {
	f.watchers = slices.DeleteFunc(f.watchers, func(watcher *spanWatcher) bool { return watcher.conn == conn })
}

// exportChunk sends cells and the next spans, and schedules the rest.
func (f *spanFeed) exportChunk(watcher *spanWatcher, cells []*wire.Cell) {
	var spans []*wire.Span
	spans, watcher.nextKey = f.spans.ExportSpans(watcher.nextKey)
	watcher.isExported = watcher.nextKey == nil
	f.sendUpdate(watcher, spans, cells)
	if !watcher.isExported {
		f.scheduleExport(watcher, 0)
	}
}

func (f *spanFeed) scheduleExport(watcher *spanWatcher, delay time.Duration) {
	f.loop.After(delay, func() {
		switch {
		case !slices.Contains(f.watchers, watcher):
		case watcher.conn.BufferedBytes() > maxExportBufferedBytes:
			f.scheduleExport(watcher, exportRetryDelay)
		default:
			f.exportChunk(watcher, nil)
		}
	})
}

func (f *spanFeed) sendUpdate(watcher *spanWatcher, spans []*wire.Span, cells []*wire.Cell) {
	watcher.conn.Send(wrapRoutingUpdate(&wire.RoutingUpdate{Spans: spans, Cells: cells, IsComplete: f.isComplete && watcher.isExported}))
}

func wrapRoutingUpdate(update *wire.RoutingUpdate) *wire.Message {
	return &wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: update}}
}
