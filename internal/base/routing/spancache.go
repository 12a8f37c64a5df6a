package routing

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const (
	// spanOverheadBytes is the memory of a span without its keys, in a tree whose nodes are half full.
	spanOverheadBytes = 144
	// MaxSnapshotBytes is the memory of the largest span map that is sent whole, about 4,000 spans. Of a
	// larger one, caches and clients load the spans that they need.
	MaxSnapshotBytes = 1 << 20
)

// SpanCache holds the recently used part of a span map within a memory limit. For each key, the
// higher generation wins.
//
// New and used spans enter the recent half. When that is full, it replaces the older half.
type SpanCache struct {
	recent, older intervalMap[spanOwner]
	// recentBytes is an upper bound on the memory of recent.
	recentBytes, maxHalfBytes int
}

// NewSpanCache returns an empty cache that uses at most about maxBytes of memory.
func NewSpanCache(maxBytes int) *SpanCache {
	c := &SpanCache{maxHalfBytes: maxBytes / 2}
	c.Clear()
	return c
}

// Clear removes all spans.
func (c *SpanCache) Clear() {
	c.recent, c.older, c.recentBytes = newIntervalMap[spanOwner](), newIntervalMap[spanOwner](), 0
}

// AddSpans adds copies of spans.
func (c *SpanCache) AddSpans(spans []*wire.Span) {
	for _, span := range spans {
		// A newer span in the older half must take part in the comparison.
		c.older.ascend(span.StartKey, func(overlap interval[spanOwner]) bool {
			if bytes.Compare(overlap.start, span.EndKey) >= 0 {
				return false
			}
			if overlap.value.generation > span.Generation {
				c.addRecent(overlap)
			}
			return true
		})
		bounds, startLength := slices.Concat(span.StartKey, span.EndKey), len(span.StartKey)
		c.addRecent(interval[spanOwner]{bounds[:startLength], bounds[startLength:], spanOwner{span.Generation, span.Cell}})
		c.evictIfFull()
	}
}

// FindCellID returns the ID of the cell that holds key, or 0 if no cached span contains it.
func (c *SpanCache) FindCellID(key []byte) uint32 { return c.useSpan(key).value.cell }

// PeekCellID is like FindCellID for the recent half alone. It changes nothing, so several readers can share a lock.
func (c *SpanCache) PeekCellID(key []byte) uint32 {
	span, _ := c.recent.find(key)
	return span.value.cell
}

// FindSpan returns the span that contains key, or nil. Its keys must not be modified.
func (c *SpanCache) FindSpan(key []byte) *wire.Span {
	if span := c.useSpan(key); span.value.cell != 0 {
		return encodeSpan(span)
	}
	return nil
}

// GetSnapshot returns the recently used spans, or none if they exceed MaxSnapshotBytes.
func (c *SpanCache) GetSnapshot() []*wire.Span { return getSnapshot(c.recent) }

func (c *SpanCache) useSpan(key []byte) interval[spanOwner] {
	span, isFound := c.recent.find(key)
	if !isFound {
		if span, isFound = c.older.find(key); isFound {
			c.addRecent(span)
			c.evictIfFull()
		}
	}
	return span
}

func (c *SpanCache) addRecent(span interval[spanOwner]) {
	initialCount := c.recent.tree.Len()
	if overlaySpan(c.recent, span) {
		c.recentBytes += len(span.start) + len(span.end) + (c.recent.tree.Len()-initialCount)*spanOverheadBytes
	}
}

func (c *SpanCache) evictIfFull() {
	if c.recentBytes > c.maxHalfBytes {
		c.older, c.recent, c.recentBytes = c.recent, newIntervalMap[spanOwner](), 0
	}
}

func getSnapshot(m intervalMap[spanOwner]) (spans []*wire.Span) {
	byteCount := m.tree.Len() * spanOverheadBytes
	m.ascend(nil, func(span interval[spanOwner]) bool {
		spans = append(spans, encodeSpan(span))
		byteCount += len(span.start) + len(span.end)
		return byteCount <= MaxSnapshotBytes
	})
	if byteCount > MaxSnapshotBytes {
		return nil
	}
	return spans
}
