package apply

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/versionedkeys"
)

// maxConditionLookups bounds the stored values that a conditionReader holds at once, besides those of one write.
const maxConditionLookups = 64

// conditionReader reads the stored values that the writes of one entry depend on, in groups. One call of
// the engine overlaps a group's disk reads, which would otherwise delay the range's log one after the other.
type conditionReader struct {
	lookups    []storage.Lookup
	buffer     []byte
	recordKeys []byte
	nextIndex  int
	// versioned is that of the entry's range.
	versioned versionedkeys.Set
}

// takeLookup returns the next lookup for the first of writes. The others are the rest of its entry. It must be called once
// for each record that its writeop.Cost names, in the order of those fields. The result is valid until the call for the next write.
func (r *conditionReader) takeLookup(engine storage.Engine, writes []*wire.Write, isNonBlocking bool) (*storage.Lookup, error) {
	if r.nextIndex == len(r.lookups) {
		if err := r.readGroup(engine, writes, isNonBlocking); err != nil {
			return nil, err
		}
	}
	r.nextIndex++
	return &r.lookups[r.nextIndex-1], nil
}

func (r *conditionReader) readGroup(engine storage.Engine, writes []*wire.Write, isNonBlocking bool) (err error) {
	r.reset()
	for _, write := range writes {
		if len(r.lookups) >= maxConditionLookups {
			break
		}
		cost := getReads(write, r.versioned)
		if cost.ReadsPrevious {
			r.lookups = append(r.lookups, storage.Lookup{Key: write.Key})
		}
		if cost.ReadsHistory {
			r.addRecordLookup(keys.AppendHistoryHeadKey(r.recordKeys, write.Key))
		}
		if cost.ReadsAttachments {
			r.addRecordLookup(keys.AppendAttachmentHeadKey(r.recordKeys, write.Key))
			for _, attachment := range write.Arguments.Attachments {
				r.addRecordLookup(keys.AppendAttachmentKey(r.recordKeys, write.Key, attachment.Name))
			}
		}
	}
	r.buffer, err = completeLookups(engine, r.lookups, r.buffer, isNonBlocking)
	return err
}

// addRecordLookup takes the result of appending a key to r.recordKeys.
func (r *conditionReader) addRecordLookup(extended []byte) {
	r.lookups, r.recordKeys = append(r.lookups, storage.Lookup{Key: extended[len(r.recordKeys):]}), extended
}

func completeLookups(engine storage.Engine, lookups []storage.Lookup, buffer []byte, isNonBlocking bool) ([]byte, error) {
	if !isNonBlocking {
		return engine.Get(lookups, buffer)
	}
	buffer = engine.TryGet(lookups, buffer)
	if slices.ContainsFunc(lookups, func(lookup storage.Lookup) bool { return !lookup.IsDone }) {
		return buffer, storage.ErrWouldBlock
	}
	return buffer, nil
}

func (r *conditionReader) reset() {
	clear(r.lookups)
	r.lookups, r.buffer, r.recordKeys, r.nextIndex = r.lookups[:0], r.buffer[:0], r.recordKeys[:0], 0
}
