package salvage

import (
	"bytes"
	"errors"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// deleteLiveGarbage deletes each garbage record that isAffected accepts and that has the location of its key's object.
// A merge, or a replay past a lost entry, can combine a write that was never committed with a later one.
func deleteLiveGarbage(engine storage.Engine, isAffected func(key, garbageKey []byte) bool) error {
	var batch storage.Batch
	var readError error
	span := storage.Span{Start: []byte(keys.GarbageStart), End: []byte(keys.GarbageEnd)}
	_, err := visitIntactRecords(engine, span, func(garbageKey, garbageValue []byte) bool {
		key := keys.DecodeGarbageKey(garbageKey)
		if !isAffected(key, garbageKey) {
			return true
		}
		var current []byte
		current, _, readError = readValue(engine, key)
		replaced, _ := keys.DecodeGarbageValue(garbageValue)
		if location := keys.GetLocation(replaced); len(location) > 0 && bytes.Equal(location, keys.GetLocation(current)) {
			batch.Writes = append(batch.Writes, storage.Write{Key: bytes.Clone(garbageKey), IsDelete: true})
		}
		return readError == nil
	})
	if err = errors.Join(err, readError); err != nil || len(batch.Writes) == 0 {
		return err
	}
	return engine.Commit(batch)
}
