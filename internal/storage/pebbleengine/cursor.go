package pebbleengine

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/storage/memtable"
)

// The unit of these constants is the cost of passing one deleted key.
const (
	seekCost = 64
	// minEmptySpanCost is the cost from which a run is remembered. A run that has used a span thus
	// extends it once enough further keys are deleted.
	minEmptySpanCost = 2 * seekCost
)

// flushedSource iterates over the data below the memtables, as tableindex.Iterator describes.
type flushedSource interface {
	Start(start, end []byte) (key, value []byte)
	SeekForward(target []byte) (key, value []byte)
	Next() (key, value []byte)
	Error() error
}

// cursor merges the memtables and the flushed data into the existing keys of a span, in order. Its
// sources are the indexes of memTables, followed by flushed.
type cursor struct {
	memTables                []memtable.Iterator
	flushed                  flushedSource
	flushedKey, flushedValue []byte
	// remainingSkips bounds the deleted keys that the cursor passes, unless it is negative.
	remainingSkips int
	// watch, unless it is nil, was started together with the view, and covers the cursor's span.
	watch *spanWatch
	// runStart is the first of the deleted keys that the cursor is passing.
	runStart []byte

	// key and value are valid until the next move. key is nil at the end or after an error. If only
	// value is nil, the cursor has stopped for good, and key is the first one that it has not examined.
	key, value []byte
	// sourcesAtKey has a bit for each source that is at key.
	sourcesAtKey uint
}

// startSpan moves to the first key of [start, end).
func (c *cursor) startSpan(start, end []byte) {
	c.flushedKey, c.flushedValue = c.flushed.Start(start, end)
	for index := range c.memTables {
		c.memTables[index].End = end
		c.memTables[index].Seek(start)
	}
	c.findExistingKey()
}

// seekForward moves to the first key at or after target, which is above the current key.
func (c *cursor) seekForward(target []byte) {
	c.seekSources(target)
	c.findExistingKey()
}

func (c *cursor) seekSources(target []byte) {
	if c.flushedKey != nil && bytes.Compare(c.flushedKey, target) < 0 {
		c.flushedKey, c.flushedValue = c.flushed.SeekForward(target)
	}
	for index := range c.memTables {
		if table := &c.memTables[index]; table.Key != nil && bytes.Compare(table.Key, target) < 0 {
			table.Seek(target)
		}
	}
}

func (c *cursor) moveToNext() {
	c.advanceSources()
	c.findExistingKey()
}

func (c *cursor) advanceSources() {
	for index := range c.memTables {
		if c.sourcesAtKey&(1<<index) != 0 {
			c.memTables[index].Next()
		}
	}
	if c.isFlushedAtKey() {
		c.flushedKey, c.flushedValue = c.flushed.Next()
	}
}

func (c *cursor) isFlushedAtKey() bool { return c.sourcesAtKey&(1<<len(c.memTables)) != 0 }

func (c *cursor) findExistingKey() {
	cost := 0
	for ; c.isAtDeletedKey(); c.remainingSkips-- {
		if c.watch == nil {
			c.advanceSources()
			continue
		}
		if cost == 0 {
			c.runStart = append(c.runStart[:0], c.key...)
		}
		if emptyEnd := c.watch.findEmptyEnd(c.key); emptyEnd != nil {
			c.seekSources(emptyEnd)
			cost += seekCost
		} else {
			c.advanceSources()
			cost++
		}
	}
	if cost >= minEmptySpanCost && c.flushed.Error() == nil {
		c.watch.addEmptySpan(c.runStart, c.key)
	}
}

// isAtDeletedKey sets key and value from the sources. It returns false if the cursor must stop there.
func (c *cursor) isAtDeletedKey() bool {
	if c.value = nil; c.flushedKey == nil && c.flushed.Error() != nil {
		c.key = nil
		return false
	}
	newest := c.findLowestKey()
	if c.key == nil || c.remainingSkips == 0 || c.hasPebbleStopped() {
		return false
	}
	c.value = c.getValue(newest)
	return c.value == nil
}

func (c *cursor) hasPebbleStopped() bool {
	_, isPebble := c.flushed.(*pebbleSource)
	return isPebble && c.isFlushedAtKey() && c.flushedValue == nil
}

// findLowestKey sets key and sourcesAtKey, and returns the newest of those sources.
func (c *cursor) findLowestKey() (newest int) {
	newest = len(c.memTables)
	c.key, c.sourcesAtKey = c.flushedKey, 1<<newest
	for index := len(c.memTables) - 1; index >= 0; index-- {
		key := c.memTables[index].Key
		if key == nil {
			continue
		}
		if order := bytes.Compare(key, c.key); order == 0 {
			c.sourcesAtKey, newest = c.sourcesAtKey|1<<index, index
		} else if order < 0 || c.key == nil {
			c.key, c.sourcesAtKey, newest = key, 1<<index, index
		}
	}
	return newest
}

// getValue returns the value of key in source, or nil if key is deleted.
func (c *cursor) getValue(source int) []byte {
	for index := range source {
		if c.memTables[index].IsInDeletedSpan(c.key) {
			return nil
		}
	}
	if source < len(c.memTables) {
		return c.memTables[source].Value
	}
	return c.flushedValue
}
