package apply

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/writeop"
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

// takeValue returns the stored value for the first of writes. The others are the rest of its entry, and it must
// be called for each with writeop.Cost.ReadsPrevious. The value is valid until the next call.
func (r *conditionReader) takeValue(engine storage.Engine, writes []*wire.Write, isNonBlocking bool) ([]byte, error) {
	if r.nextIndex == len(r.lookups) {
		if err := r.readGroup(engine, writes, isNonBlocking); err != nil {
			return nil, err
		}
	}
	r.nextIndex++
	return r.lookups[r.nextIndex-1].Value, nil
}

func (r *conditionReader) readGroup(engine storage.Engine, writes []*wire.Write, isNonBlocking bool) (err error) {
	r.reset()
	for _, write := range writes {
		if len(r.lookups) == maxConditionLookups {
			break
		}
		if writeop.Decode(write).GetCost().ReadsPrevious {
			r.lookups = append(r.lookups, storage.Lookup{Key: write.Key})
		}
	}
	if !isNonBlocking {
		r.buffer, err = engine.Get(r.lookups, r.buffer)
		return err
	}
	r.buffer = engine.TryGet(r.lookups, r.buffer)
	if slices.ContainsFunc(r.lookups, func(lookup storage.Lookup) bool { return !lookup.IsDone }) {
		return storage.ErrWouldBlock
	}
	return nil
}

func (r *conditionReader) reset() {
	clear(r.lookups)
	r.lookups, r.buffer, r.nextIndex = r.lookups[:0], r.buffer[:0], 0
}
