package apply

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxConditionLookups bounds the stored values that a conditionReader holds at once.
const maxConditionLookups = 64

// conditionReader reads the stored values that the writes of one entry depend on, in groups. One call of
// the engine overlaps a group's disk reads, which would otherwise delay the range's log one after the other.
type conditionReader struct {
	lookups   []storage.Lookup
	buffer    []byte
	nextIndex int
}

func needsValue(write *wire.Write) bool {
	return write.IfVersion != 0 && !write.AcknowledgesGarbage || write.IfAbsent || write.ReturnPrevious || write.EnqueuePrevious
}

// readValues makes sure that takeValue has the value for the first of writes, if that needs one. The others
// are the rest of its entry. It invalidates the values that have been taken.
func (r *conditionReader) readValues(engine storage.Engine, writes []*wire.Write) (err error) {
	if r.nextIndex < len(r.lookups) || !needsValue(writes[0]) {
		return nil
	}
	r.reset()
	for _, write := range writes {
		if len(r.lookups) == maxConditionLookups {
			break
		}
		if needsValue(write) {
			r.lookups = append(r.lookups, storage.Lookup{Key: write.Key})
		}
	}
	r.buffer, err = engine.Get(r.lookups, r.buffer)
	return err
}

// takeValue returns the stored value for the next write that needs one.
func (r *conditionReader) takeValue() []byte {
	r.nextIndex++
	return r.lookups[r.nextIndex-1].Value
}

func (r *conditionReader) reset() {
	clear(r.lookups)
	r.lookups, r.buffer, r.nextIndex = r.lookups[:0], r.buffer[:0], 0
}
