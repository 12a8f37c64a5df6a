package apply

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// applyImport creates the keys of load that do not exist, and advances state.LastVersion. It must be
// the only entry of its range in the batch. In an empty span it costs one seek for all keys.
func (b *Batch) applyImport(state *wire.RangeState, load *wire.Import) error {
	firstKey, _ := protowire.ConsumeBytes(load.Records)
	span := storage.Span{Start: firstKey, End: slices.Concat(load.LastKey, []byte{0})}
	view, err := b.machine.engine.NewView(span)
	if err != nil {
		return err
	}
	defer view.Close()
	existing := view.NewIterator(span, storage.IteratorOptions{})
	existingKey, _ := existing.Seek(firstKey)

	baseVersion := state.LastVersion
	var write wire.Write
	for records := load.Records; len(records) > 0; {
		key, keyBytes := protowire.ConsumeBytes(records)
		value, valueBytes := protowire.ConsumeBytes(records[max(keyBytes, 0):])
		if len(key) == 0 || len(value) < 2 {
			return errors.Join(errors.New("an imported record is truncated"), existing.Close())
		}
		records = records[keyBytes+valueBytes:]
		if existingKey != nil && bytes.Compare(existingKey, key) < 0 {
			existingKey, _ = existing.Seek(key)
		}
		if !bytes.Equal(existingKey, key) {
			version := baseVersion + keys.GetVersion(value)
			state.LastVersion = max(state.LastVersion, version)
			write.Key, write.Body = key, keys.AppendWithVersion(write.Body[:0], value, version)
			b.writes.addWrite(&write, 0, 0)
		}
	}
	return existing.Close()
}
