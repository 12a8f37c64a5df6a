package salvage

import (
	"bytes"
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// getModifiedTime returns the time of a stored value in Unix nanoseconds.
func getModifiedTime(value []byte) int64 {
	fields := keys.FieldReader{Rest: value}
	for fields.ReadNext() && fields.Number != keys.ModifiedAtField {
	}
	modifiedAt, _ := keys.DecodeTimestamp(fields.Data)
	return modifiedAt.UnixNano()
}

func getGarbageSpan(key []byte) storage.Span {
	return storage.Span{Start: keys.AppendGarbageKey(nil, key, 0), End: keys.AppendGarbageKey(nil, key, math.MaxUint64)}
}

// hasGarbage reports whether isMatch accepts an intact garbage record of key.
func hasGarbage(engine storage.Engine, key []byte, isMatch func(replaced []byte, replacedAt time.Time) bool) (isFound bool, _ error) {
	_, err := visitIntactRecords(engine, getGarbageSpan(key), func(_, value []byte) bool {
		isFound = isFound || isMatch(keys.DecodeGarbageValue(value))
		return !isFound
	})
	return isFound, err
}

// isEnqueued reports whether a garbage record shows that the object of key with value has been replaced.
func isEnqueued(engine storage.Engine, key, value []byte) (bool, error) {
	return hasGarbage(engine, key, func(replaced []byte, _ time.Time) bool {
		return getModifiedTime(replaced) == getModifiedTime(value) && bytes.Equal(keys.GetLocation(replaced), keys.GetLocation(value))
	})
}
