package salvage

import (
	"bytes"
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// decodeValue returns the time of a stored value in Unix nanoseconds, and its body.
func decodeValue(value []byte) (modifiedTime int64, body []byte) {
	fields := keys.FieldReader{Rest: value}
	for fields.ReadNext() && fields.Number != keys.ModifiedAtField {
	}
	modifiedAt, _ := keys.DecodeTimestamp(fields.Data)
	return modifiedAt.UnixNano(), fields.Rest
}

func getModifiedTime(value []byte) int64 {
	modifiedTime, _ := decodeValue(value)
	return modifiedTime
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
	return hasGarbage(engine, key, func(replaced []byte, _ time.Time) bool { return isSameObject(replaced, value) })
}

// isSameObject compares two stored values without their versions, which a replay may have chosen.
func isSameObject(a, b []byte) bool {
	return getModifiedTime(a) == getModifiedTime(b) && bytes.Equal(keys.GetLocation(a), keys.GetLocation(b))
}
