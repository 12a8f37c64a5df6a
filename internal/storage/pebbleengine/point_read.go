package pebbleengine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/tableindex"
)

// TryGet implements storage.Engine.
func (e *Engine) TryGet(lookups []storage.Lookup, buffer []byte) []byte {
	for group := range slices.Chunk(lookups, tableindex.MaxPrefetchKeys) {
		var keys [tableindex.MaxPrefetchKeys][]byte
		e.prefetch(appendPendingKeys(keys[:0], group))
		for index := range group {
			if lookup := &group[index]; !lookup.IsDone {
				lookup.Value, lookup.IsDone = e.findValue(lookup.Key, false)
			}
		}
	}
	return buffer
}

// Get implements storage.Engine.
func (e *Engine) Get(lookups []storage.Lookup, buffer []byte) (_ []byte, err error) {
	if len(lookups) > 1 {
		e.index.ReadAhead(appendPendingKeys(nil, lookups))
	}
	for index := range lookups {
		if lookup := &lookups[index]; !lookup.IsDone {
			if lookup.Value, err = e.readValue(lookup.Key); err != nil {
				return buffer, fmt.Errorf("read key %s: %w", keys.Format(lookup.Key), convertError(err))
			}
			lookup.IsDone = true
		}
	}
	return buffer, nil
}

func appendPendingKeys(keys [][]byte, lookups []storage.Lookup) [][]byte {
	for _, lookup := range lookups {
		if !lookup.IsDone {
			keys = append(keys, lookup.Key)
		}
	}
	return keys
}

// prefetch overlaps the CPU cache misses of the following lookups of keys. It never waits.
func (e *Engine) prefetch(keys [][]byte) {
	for _, t := range e.memTables.getTables() {
		if t.tryPin() {
			t.Prefetch(keys)
			e.memTables.unpinTable(t)
		}
	}
	e.index.Prefetch(keys)
}

func (e *Engine) readValue(key []byte) ([]byte, error) {
	e.prefetch([][]byte{key})
	if value, isKnown := e.findValue(key, true); isKnown {
		return value, nil
	}
	v, err := e.openView(nil)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	for index := range v.memTables {
		if value, exists := v.memTables[index].Get(key); exists {
			return bytes.Clone(value), nil
		}
	}
	// A key is its own prefix, so this seek uses the bloom filters and finds no other key.
	if !v.pebble.iterator.SeekPrefixGE(key) {
		return nil, v.pebble.iterator.Error()
	}
	value, err := v.pebble.iterator.ValueAndErr()
	return append([]byte{}, value...), err
}

func (e *Engine) findValue(key []byte, mayBlock bool) (value []byte, isKnown bool) {
	// A memtable is removed only after the index has its keys.
	if value, exists := e.memTables.findValue(key); exists {
		return value, true
	}
	return e.index.Get(key, mayBlock)
}
