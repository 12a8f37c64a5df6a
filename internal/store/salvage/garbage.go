package salvage

import (
	"bytes"
	"math"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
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

// isReplaced reports whether a garbage record shows that the object of put has been replaced.
func isReplaced(engine storage.Engine, put *zephyrv1.LoggedWrite, maxTrueVersion uint64) (bool, error) {
	return hasGarbage(engine, put.Key, func(replaced []byte, _ time.Time) bool { return isSameOrLaterObject(replaced, put, maxTrueVersion) })
}

// isSameOrLaterObject compares a value with put, which has the same key. A replay may have raised the version
// of a logged put, and that of replaced if it is above maxTrueVersion.
func isSameOrLaterObject(replaced []byte, put *zephyrv1.LoggedWrite, maxTrueVersion uint64) bool {
	replacedVersion, putVersion := keys.GetVersion(replaced), getMaxPutVersion(put)
	// An import can create an equal object again.
	return putVersion <= replacedVersion && replacedVersion <= maxTrueVersion || isLoggedPut(put) && isSameObject(replaced, put.Value)
}

// isLoggedPut is false for an import. Only a put gives its object the time of its entry.
func isLoggedPut(write *zephyrv1.LoggedWrite) bool {
	return write.Position != nil && write.UnixNanoseconds == getModifiedTime(write.Value)
}

// getMaxPutVersion returns an upper bound of the true version of the object of put.
func getMaxPutVersion(put *zephyrv1.LoggedWrite) uint64 {
	if put.NextVersion == 0 {
		return keys.GetVersion(put.Value)
	}
	return min(keys.GetVersion(put.Value), put.NextVersion)
}

// isSameObject compares two stored values without their versions, which a replay may have chosen.
func isSameObject(a, b []byte) bool {
	return getModifiedTime(a) == getModifiedTime(b) && bytes.Equal(keys.GetLocation(a), keys.GetLocation(b))
}
