package state

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/keys"
	"github.com/zephyrline/zephyr/internal/memtable"
)

// stepBudget stops a Pebble iterator inside a run of tombstones.
//
// Pebble skips any number of tombstones within one call, and can be stopped only at a key that is
// given in advance. It does, however, pass each key to SkipPoint and compare each key with the
// caller's limit slice. So countStep lowers that limit in place when the budget is exhausted.
type stepBudget struct {
	// remainingSteps is 0 if there is no budget, or none left.
	remainingSteps int
	// limit is nil if there is no budget.
	limit []byte
	// lastKey is the key that exhausted the budget.
	lastKey []byte
}

// countStep is the iterator's SkipPoint callback. It skips no key.
func (b *stepBudget) countStep(key []byte) bool {
	if b.remainingSteps > 0 {
		if b.remainingSteps--; b.remainingSteps == 0 {
			b.limit[0], b.lastKey = keys.LocalPrefix, bytes.Clone(key)
		}
	}
	return false
}

// cursor merges the memtables and Pebble into the existing keys of a span, in order. Its sources
// are the indexes of memTables, followed by Pebble.
type cursor struct {
	// memTables is newest first. The key of each is nil at the end of the span.
	memTables []memtable.Iterator
	iterator  *pebble.Iterator
	// iteratorState is the result of the last move of iterator.
	iteratorState pebble.IterValidityState
	budget        stepBudget
	// remainingSkips is the budget for keys that memtables hide. It is negative if there is none.
	remainingSkips int
	end            []byte

	// key and value are valid until the next move. If state is IterAtLimit, a budget is exhausted,
	// and key is the first one that the cursor has not examined.
	state      pebble.IterValidityState
	key, value []byte
	// sourcesAtKey has a bit for each source that is at key.
	sourcesAtKey uint
}

// startSpan moves to the first key of [start, end). Unless maxSteps is 0, it bounds the keys that
// the cursor examines from now on, deleted ones included, and the span must consist of user keys.
func (c *cursor) startSpan(start, end []byte, maxSteps int) {
	c.end, c.budget, c.remainingSkips = end, stepBudget{}, -1
	if maxSteps > 0 {
		c.budget, c.remainingSkips = stepBudget{remainingSteps: maxSteps, limit: []byte(keys.UserEnd)}, maxSteps
	}
	c.iterator.SetBounds(start, end)
	c.iteratorState = c.iterator.SeekGEWithLimit(start, c.budget.limit)
	for index := range c.memTables {
		c.memTables[index].Seek(start)
		c.checkEnd(&c.memTables[index])
	}
	c.findExistingKey()
}

func (c *cursor) checkEnd(table *memtable.Iterator) {
	if bytes.Compare(table.Key, c.end) >= 0 {
		table.Key = nil
	}
}

// seekForward moves to the first key at or after target, which is above the current key.
func (c *cursor) seekForward(target []byte) {
	if c.iteratorState == pebble.IterValid && bytes.Compare(c.iterator.Key(), target) < 0 {
		c.iteratorState = c.iterator.SeekGEWithLimit(target, c.budget.limit)
	}
	for index := range c.memTables {
		if table := &c.memTables[index]; table.Key != nil && bytes.Compare(table.Key, target) < 0 {
			table.Seek(target)
			c.checkEnd(table)
		}
	}
	c.findExistingKey()
}

// moveToNext requires the state IterValid.
func (c *cursor) moveToNext() {
	c.advanceSources()
	c.findExistingKey()
}

func (c *cursor) advanceSources() {
	for index := range c.memTables {
		if c.sourcesAtKey&(1<<index) != 0 {
			c.memTables[index].Next()
			c.checkEnd(&c.memTables[index])
		}
	}
	if c.isIteratorAtKey() {
		c.iteratorState = c.iterator.NextWithLimit(c.budget.limit)
	}
}

func (c *cursor) isIteratorAtKey() bool { return c.sourcesAtKey&(1<<len(c.memTables)) != 0 }

func (c *cursor) findExistingKey() {
	for {
		newest := c.findLowestKey()
		switch {
		case c.key == nil || c.iteratorState == pebble.IterExhausted && c.iterator.Error() != nil:
			c.state = pebble.IterExhausted
			return
		case c.iteratorState == pebble.IterAtLimit && c.isIteratorAtKey() || c.remainingSkips == 0:
			c.state = pebble.IterAtLimit
			return
		case c.loadValue(newest):
			c.state = pebble.IterValid
			return
		}
		c.remainingSkips--
		c.advanceSources()
	}
}

// findLowestKey sets key and sourcesAtKey, and returns the newest of those sources.
func (c *cursor) findLowestKey() (newest int) {
	newest = len(c.memTables)
	switch c.sourcesAtKey = 1 << newest; c.iteratorState {
	case pebble.IterValid:
		c.key = c.iterator.Key()
	case pebble.IterAtLimit:
		c.key = c.budget.lastKey
	case pebble.IterExhausted:
		c.key = nil
	}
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

// loadValue sets value from source, and reports whether key exists.
func (c *cursor) loadValue(source int) bool {
	for index := range source {
		if c.memTables[index].IsInDeletedSpan(c.key) {
			return false
		}
	}
	if source < len(c.memTables) {
		c.value = c.memTables[source].Value
		return c.value != nil
	}
	// The iterator retains an error, and is exhausted after its next move.
	var err error
	c.value, err = c.iterator.ValueAndErr()
	return err == nil
}
