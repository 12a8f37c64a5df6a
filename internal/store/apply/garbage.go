package apply

import (
	"bytes"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// GetWrittenKey returns the key that write changes. Witnesses learn its hash, so an acknowledgement
// leaves the cached copies of the live object valid.
func GetWrittenKey(write *wire.Write) []byte {
	if write.AcknowledgesGarbage {
		return keys.AppendGarbageKey(nil, write.Key, write.IfVersion)
	}
	return write.Key
}

// becomesGarbage reports whether previous is an object to whose bytes write leaves no reference.
func becomesGarbage(previous []byte, write *wire.Write) bool {
	location := keys.GetLocation(previous)
	keepsLocation := len(location) > 0 && bytes.Equal(location, keys.GetLocation(write.Body))
	return len(previous) > 0 && !keepsLocation
}

func (b *Batch) enqueueGarbage(objectKey, value []byte, replacedUnixNanoseconds int64) {
	b.garbage.Key = keys.AppendGarbageKey(b.garbage.Key[:0], objectKey, keys.GetVersion(value))
	b.garbage.Body, b.garbage.IsDelete = keys.AppendGarbageValue(b.garbage.Body[:0], value, replacedUnixNanoseconds), false
	b.writes.addWrite(&b.garbage, 0, 0)
}

func (b *Batch) deleteGarbage(objectKey []byte, version uint64) {
	b.garbage.Key, b.garbage.IsDelete = keys.AppendGarbageKey(b.garbage.Key[:0], objectKey, version), true
	b.writes.addWrite(&b.garbage, 0, 0)
}
