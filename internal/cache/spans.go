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

func (s *sharedSpans) getSnapshot() []*wire.Span {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache.GetSnapshot()
}

// spanLoader asks a controller for the spans that one loop's operations lack, with one call at a time.
// Operations do not wait for it: they find the span when they retry.
type spanLoader struct {
	loop   event.Loop
	spans  *sharedSpans
	cells  *routing.CellTable
	caller *member.Caller
	// sourceCell is the cache's own cell until calls fail. Every controller has the whole directory.
	sourceCell   uint32
	failureCount int
	missingKeys  map[string]bool
	sender       *event.Trigger
	isInFlight   bool
}

func newSpanLoader(loop event.Loop, spans *sharedSpans, cells *routing.CellTable, caller *member.Caller, ownCell uint32) *spanLoader {
	l := &spanLoader{loop: loop, spans: spans, cells: cells, caller: caller, sourceCell: ownCell, missingKeys: map[string]bool{}}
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

func (l *spanLoader) sendLookup() {
	if l.isInFlight {
		return
	}
	lookup := &wire.LookupSpans{}
	for _, key := range slices.Sorted(maps.Keys(l.missingKeys)) {
		if key := []byte(key); l.spans.findCellID(key) == 0 {
			lookup.Keys = append(lookup.Keys, key)
		}
	}
	clear(l.missingKeys)
	if l.isInFlight = len(lookup.Keys) > 0; l.isInFlight {
		l.caller.Call(&wire.Control{Cell: l.sourceCell, Body: &wire.Control_LookupSpans{LookupSpans: lookup}}, spanLookupTimeout, l.handleReply)
	}
}

func (l *spanLoader) handleReply(reply *wire.Message) {
	if update := reply.GetControlResponse().GetLookupSpans(); update != nil {
		l.spans.applyUpdate(update)
		l.failureCount = 0
	} else if l.failureCount++; l.failureCount%spanLookupsPerCell == 0 {
		l.advanceSourceCell()
	}
	l.isInFlight = false
	l.sender.Schedule()
}

func (l *spanLoader) advanceSourceCell() {
	if cells := l.cells.Cells(); len(cells) > 0 {
		nextIndex := slices.IndexFunc(cells, func(cell *wire.Cell) bool { return cell.Id > l.sourceCell })
		l.sourceCell = cells[max(nextIndex, 0)].Id
	}
}
