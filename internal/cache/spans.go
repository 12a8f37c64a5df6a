package cache

import (
	"maps"
	"slices"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const (
	// The spans get Config.MemoryBytes over spanMemoryDivisor, and at least minSpanBytes.
	spanMemoryDivisor = 16
	minSpanBytes      = 4 * routing.MaxSnapshotBytes
	// maxKeysPerSpanLookup bounds the work that one call makes a controller's loop do.
	maxKeysPerSpanLookup = 256
	// spanLookupTimeout is shorter than an election, because any other cell's controller can answer.
	spanLookupTimeout = 250 * time.Millisecond
	// A silent store takes a whole call, and the next call avoids it. After the loss of a zone every cell has
	// one, so a cell gets several calls.
	spanLookupsPerCell = 3
	// spanRefreshBackoff follows a refresh that has changed nothing, as all do while the keys' cell is down.
	spanRefreshBackoff = 250 * time.Millisecond
)

// sharedSpans is the part of the directory's span map that the loops of a cache have used. The
// controller's deltas keep it current. It is safe for concurrent use, and only requests for keys of
// other cells use it.
type sharedSpans struct {
	mutex sync.Mutex
	cache *routing.SpanCache
}

func newSharedSpans(memoryBytes int64) *sharedSpans {
	return &sharedSpans{cache: routing.NewSpanCache(max(int(memoryBytes/spanMemoryDivisor), minSpanBytes))}
}

// applyUpdate starts over with each subscription, because the deltas since the previous one are lost.
func (s *sharedSpans) applyUpdate(update *wire.RoutingUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if update.IsComplete {
		s.cache.Clear()
	}
	s.cache.AddSpans(update.Spans)
}

func (s *sharedSpans) findSpan(key []byte) *wire.Span {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache.FindSpan(key)
}

func (s *sharedSpans) findCellID(key []byte) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache.FindCellID(key)
}

func (s *sharedSpans) findCellIDs(keys [][]byte) []uint32 {
	cells := make([]uint32, len(keys))
	for index, key := range keys {
		cells[index] = s.findCellID(key)
	}
	return cells
}

func (s *sharedSpans) getSnapshot() []*wire.Span {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache.GetSnapshot()
}

// spanLoader asks a controller for the spans that one loop's operations lack, with one call and its hedge at a time.
// Operations do not wait for it: they find the span when they retry.
type spanLoader struct {
	loop   event.Loop
	spans  *sharedSpans
	cells  *routing.CellTable
	caller *member.Caller
	// isRefresher is set if the loader asks for spans that are known, but lead to no range. Any controller's copy of
	// the directory may be outdated, so an answer that changes nothing counts as a failure. The higher generation wins.
	isRefresher bool
	// sourceCell is ownCell until calls fail. It then alternates between that and the other cells, of which
	// lastOtherCell was the latest. Every controller has the whole directory.
	sourceCell, ownCell, lastOtherCell uint32
	failureCount                       int
	missingKeys                        map[string]bool
	sender                             *event.Trigger
	isInFlight                         bool
}

func newSpanLoader(loop event.Loop, spans *sharedSpans, cells *routing.CellTable, caller *member.Caller, ownCell uint32) *spanLoader {
	l := &spanLoader{
		loop: loop, spans: spans, cells: cells, caller: caller, sourceCell: ownCell, ownCell: ownCell, lastOtherCell: ownCell, missingKeys: map[string]bool{},
	}
	l.sender = event.NewTrigger(loop, l.sendLookup)
	return l
}

// requestSpan later adds the span of key, unless too many keys are waiting.
func (l *spanLoader) requestSpan(key []byte) {
	if len(l.missingKeys) < maxKeysPerSpanLookup {
		l.missingKeys[string(key)] = true
		l.sender.Schedule()
	}
}

// resetSourceCell sends the next lookup to the cache's own controller.
func (l *spanLoader) resetSourceCell() { l.sourceCell, l.failureCount = l.ownCell, 0 }

func (l *spanLoader) sendLookup() {
	if l.isInFlight {
		return
	}
	lookup := &wire.LookupSpans{}
	for _, key := range slices.Sorted(maps.Keys(l.missingKeys)) {
		if key := []byte(key); l.isRefresher || l.spans.findCellID(key) == 0 {
			lookup.Keys = append(lookup.Keys, key)
		}
	}
	clear(l.missingKeys)
	if l.isInFlight = len(lookup.Keys) > 0; l.isInFlight {
		l.callController(l.sourceCell, lookup.Keys, func(update *wire.RoutingUpdate) { l.handleReply(lookup.Keys, update) })
	}
}

// callController passes done nil after a failure.
func (l *spanLoader) callController(cell uint32, keys [][]byte, done func(update *wire.RoutingUpdate)) {
	l.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_LookupSpans{LookupSpans: &wire.LookupSpans{Keys: keys}}}, spanLookupTimeout,
		func(reply *wire.Message) { done(reply.GetControlResponse().GetLookupSpans()) })
}

// hedgeLookup repeats a failed lookup at a random other cell. If the stores of the cache's own cell are down, its
// spanLookupsPerCell calls would outlast a client's attempt.
func (l *spanLoader) hedgeLookup(keys [][]byte) {
	if others := l.listOtherCells(); len(others) > 0 {
		l.callController(others[l.loop.Rand().IntN(len(others))].Id, keys, func(update *wire.RoutingUpdate) {
			if update != nil {
				l.spans.applyUpdate(update)
			}
		})
	}
}

// handleReply takes the answer to a lookup of keys, which is nil after a failure.
func (l *spanLoader) handleReply(keys [][]byte, update *wire.RoutingUpdate) {
	previousCells := l.spans.findCellIDs(keys)
	if update != nil {
		l.spans.applyUpdate(update)
	} else if l.sourceCell == l.ownCell && !l.isRefresher {
		l.hedgeLookup(keys)
	}
	isUnchanged := l.isRefresher && slices.Equal(previousCells, l.spans.findCellIDs(keys))
	if update != nil && !isUnchanged {
		l.failureCount = 0
	} else if l.failureCount++; l.failureCount%spanLookupsPerCell == 0 {
		l.advanceSourceCell()
	}
	if isUnchanged {
		l.loop.After(spanRefreshBackoff, l.finishLookup)
	} else {
		l.finishLookup()
	}
}

func (l *spanLoader) finishLookup() {
	l.isInFlight = false
	l.sender.Schedule()
}

// listOtherCells skips removed cells, which stay in the table for good.
func (l *spanLoader) listOtherCells() []*wire.Cell {
	return slices.DeleteFunc(slices.Clone(l.cells.Cells()), func(cell *wire.Cell) bool {
		return cell.Id == l.ownCell || cell.State == wire.CellState_CELL_STATE_REMOVED
	})
}

func (l *spanLoader) advanceSourceCell() {
	others := l.listOtherCells()
	if l.sourceCell != l.ownCell || len(others) == 0 {
		l.sourceCell = l.ownCell
		return
	}
	nextIndex := slices.IndexFunc(others, func(cell *wire.Cell) bool { return cell.Id > l.lastOtherCell })
	l.lastOtherCell = others[max(nextIndex, 0)].Id
	l.sourceCell = l.lastOtherCell
}
