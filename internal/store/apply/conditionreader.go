package apply

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
)

// conditionReader reads the stored values that the writes of one entry depend on. One call of the
// engine overlaps their disk reads, which would otherwise delay the range's log one after the other.
type conditionReader struct {
	lookups   []storage.Lookup
	buffer    []byte
	nextIndex int
}

func needsValue(write *wire.Write) bool {
	return write.IfVersion != 0 && !write.AcknowledgesGarbage || write.IfAbsent || write.ReturnPrevious || write.EnqueuePrevious
}

// readValues invalidates the values of the previous call.
func (r *conditionReader) readValues(engine storage.Engine, writes []*wire.Write) (err error) {
	r.reset()
	for _, write := range writes {
		if needsValue(write) {
			r.lookups = append(r.lookups, storage.Lookup{Key: write.Key})
		}
	}
	if len(r.lookups) > 0 {
		r.buffer, err = engine.Get(r.lookups, r.buffer)
	}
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
