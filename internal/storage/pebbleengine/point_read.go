package pebbleengine

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// TryGet implements storage.Engine.
func (e *Engine) TryGet(lookups []storage.Lookup, buffer []byte) []byte {
	for index := range lookups {
		if lookup := &lookups[index]; !lookup.IsDone {
			lookup.Value, lookup.IsDone = e.memTables.findValue(lookup.Key)
		}
	}
	return buffer
}

// Get implements storage.Engine.
func (e *Engine) Get(lookups []storage.Lookup, buffer []byte) (_ []byte, err error) {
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

func (e *Engine) readValue(key []byte) ([]byte, error) {
	if value, exists := e.memTables.findValue(key); exists {
		return value, nil
	}
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}
