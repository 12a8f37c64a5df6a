package cache

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// cellFeed sends the list of cells and its changes to the clients that watch it. They get no changes
// of spans: a client learns of a move when a cache forwards its request.
type cellFeed struct {
	cells    *routing.CellTable
	spans    *sharedSpans
	watchers []cellWatcher
	// isWatching holds the connections of watchers.
	isWatching map[event.Conn]bool
	// isComplete is set once the controller has sent everything that it knew. Watchers wait until then.
	isComplete bool
	// isOutdated is set while the cache is isolated. Its snapshots are then incomplete, so watchers move on.
	isOutdated bool
}

type cellWatcher struct {
	conn          event.Conn
	includesSpans bool
}

func (f *cellFeed) applyUpdate(update *wire.RoutingUpdate) {
	isChanged := f.cells.UpdateCells(update.Cells...)
	switch {
	case !f.isComplete && update.IsComplete:
		f.isComplete = true
		for _, watcher := range f.watchers {
			f.sendSnapshot(watcher)
		}
	case f.isComplete && isChanged:
		delta := wrapRoutingUpdate(&wire.RoutingUpdate{Cells: update.Cells})
		for _, watcher := range f.watchers {
			watcher.conn.Send(delta)
		}
	}
}

// addWatcher ignores a second request on one connection, whose answer would be far larger than it.
func (f *cellFeed) addWatcher(conn event.Conn, request *wire.WatchRouting) {
	if f.isWatching[conn] {
		return
	}
	watcher := cellWatcher{conn, request.IncludesSpans}
	f.watchers, f.isWatching[conn] = append(f.watchers, watcher), true
	if f.isComplete {
		f.sendSnapshot(watcher)
	}
}

func (f *cellFeed) removeWatcher(conn event.Conn) {
	if f.isWatching[conn] {
		delete(f.isWatching, conn)
		f.watchers = slices.DeleteFunc(f.watchers, func(watcher cellWatcher) bool { return watcher.conn == conn })
	}
}

// setOutdated disconnects the watchers, whose snapshots had the previous value.
func (f *cellFeed) setOutdated(isOutdated bool) {
	for _, watcher := range f.watchers {
		watcher.conn.Close()
	}
	f.watchers, f.isOutdated = nil, isOutdated
	clear(f.isWatching)
}

// sendSnapshot omits the spans, which only save hops, if the memory budget has no space for them.
func (f *cellFeed) sendSnapshot(watcher cellWatcher) {
	snapshot := &wire.RoutingUpdate{Cells: f.cells.Cells(), IsComplete: !f.isOutdated}
	if watcher.includesSpans && watcher.conn.TryReserve(routing.MaxSnapshotBytes) {
		defer watcher.conn.Release(routing.MaxSnapshotBytes)
		snapshot.Spans = f.spans.getSnapshot()
	}
	watcher.conn.Send(wrapRoutingUpdate(snapshot))
}

func wrapRoutingUpdate(update *wire.RoutingUpdate) *wire.Message {
	return &wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: update}}
}
