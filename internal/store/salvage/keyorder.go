package salvage

import (
	"bytes"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// This file orders two writes of one key. A logged write has a position, and may lack its true version. An object
// of a state has its true version, and no position.

// findWrite returns the one of writes, which are in key order, that has key, or nil.
func findWrite(writes []*zephyrv1.LoggedWrite, key []byte) *zephyrv1.LoggedWrite {
	if index, isFound := slices.BinarySearchFunc(writes, key, func(write *zephyrv1.LoggedWrite, key []byte) int { return bytes.Compare(write.Key, key) }); isFound {
		return writes[index]
	}
	return nil
}

// newStoredWrite represents an object of a state as a write without a position.
func newStoredWrite(key, value []byte) *zephyrv1.LoggedWrite {
	return &zephyrv1.LoggedWrite{Key: key, Value: value, UnixNanoseconds: getModifiedTime(value)}
}

// followsPosition reports whether the state at position is known to lack the logged write.
func followsPosition(write *zephyrv1.LoggedWrite, position *zephyrv1.RangePosition) bool {
	return write.Position.RangeId != 0 && comparePositions(write.Position, position) > 0
}

// precedesPosition reports whether the state at position is known to include or supersede the logged write.
func precedesPosition(write *zephyrv1.LoggedWrite, position *zephyrv1.RangePosition) bool {
	return write.Position.RangeId != 0 && comparePositions(write.Position, position) <= 0 && (!write.HasUnknownOrder || write.Position.RangeId == position.RangeId)
}

// isProvenLater reports whether a position or a version shows that the logged write a follows b, which has the same key.
// If b is an object of a state, objectCopy has that state.
func isProvenLater(a, b *zephyrv1.LoggedWrite, objectCopy spanCopy) bool {
	switch {
	case a.Position.RangeId == 0:
		return len(b.Value) > 0 && getMaxPutVersion(b) == a.Position.LastVersion
	case b.Position != nil && precedesPosition(a, b.Position):
		return false
	case b.Position != nil && precedesPosition(b, a.Position):
		return true
	case len(b.Value) == 0:
		return false
	case getMaxPutVersion(b) <= a.Position.LastVersion:
		return true
	// The remaining evidence is for entries without a counter. An import can defeat it, so it lets no delete apply.
	case len(a.Value) == 0, a.NextVersion != 0 && getMaxPutVersion(b) >= a.NextVersion:
		return false
	}
	followsState := false
	if b.Position == nil {
		all, applied := objectCopy.listStoredPositions(a.Position.RangeId)
		if len(applied) > 0 && precedesPosition(a, slices.MinFunc(applied, comparePositions)) {
			return false
		}
		// That is no proof by itself, because the state may have b in another range.
		followsState = len(applied) > 0 && isLoggedPut(a) && followsPosition(a, slices.MaxFunc(all, comparePositions))
	}
	return b.UnixNanoseconds < a.UnixNanoseconds && (a.HasUnknownOrder && (a.NextVersion != 0 || followsState) || slices.Contains(a.EarlierPutTimes, b.UnixNanoseconds))
}

// isLaterWrite compares two writes of one key. Only a proof lets a logged write replace an object of a state. Two
// logged writes lack a proof only if they are from logs before disk format 4. Then a put counts as later than a
// delete, and the leaders' clocks choose between two puts.
func isLaterWrite(a, b *zephyrv1.LoggedWrite, objectCopy spanCopy) bool {
	switch {
	case a.Position == nil && b.Position == nil:
		return keys.GetVersion(a.Value) > keys.GetVersion(b.Value)
	case a.Position == nil:
		return !isProvenLater(b, a, objectCopy)
	case isProvenLater(a, b, objectCopy):
		return true
	case b.Position == nil || len(a.Value) == 0 || isProvenLater(b, a, objectCopy):
		return false
	}
	return len(b.Value) == 0 || a.UnixNanoseconds > b.UnixNanoseconds
}
