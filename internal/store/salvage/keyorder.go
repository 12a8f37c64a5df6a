package salvage

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// This file orders two copies of which one comes from a disk without descriptors, and so has no position. The
// objects of a state have their true versions, and those of logged writes need not.

// compareWithoutPosition corrects replacesPrevious if a copy has no position. Its state is needless unless
// it has a version that the other state had yet to issue, or the garbage record of one of its objects. It never
// replaces that state, because its store may have had only some of the keys.
// So the two are combined, and the result has no position either.
func (e *partExport) compareWithoutPosition(ctx context.Context, replacesPrevious bool) (bool, error) {
	previous, hasOwnPosition := e.request.Previous, e.source.state.Range.RangeId != 0
	e.lacksPosition = !hasOwnPosition || previous != nil && previous.RangeId == 0
	switch {
	case previous == nil || previous.LacksState:
		return true, nil
	case !e.lacksPosition:
		if replacesPrevious { // An earlier disk without descriptors may have added writes to previous.
			exact := e.source.getLastExact()
			e.previousWrites = raiseGenerations(e.previousWrites, exact, func(write *zephyrv1.LoggedWrite) bool {
				return write.NextVersion != 0 && write.Position.LastVersion >= exact.LastVersion
			})
		}
		return replacesPrevious, nil
	case !hasOwnPosition && previous.RangeId == 0:
		return true, e.addPreviousState(ctx)
	}
	exact := getExactPosition(previous)
	if hasOwnPosition {
		exact = e.source.getLastExact()
		e.ownWrites, _ = e.mergeWrites(e.ownWrites, nil, exact) // The others belong to the state.
	}
	var own, other stateBounds
	_, ownErr := visitIntactRecords(e.engine, e.span, func(key, value []byte) bool {
		own.addRecord(e.ownWrites, key, value)
		return !hasOwnPosition && own.lastVersion <= exact.LastVersion // The span may hold many parts.
	})
	var hasLaterGarbage bool
	err := errors.Join(ownErr, e.visitPrevious(ctx, func(key, value []byte) (err error) {
		if other.addRecord(e.previousWrites, key, value); hasLaterGarbage || keys.IsGarbage(key) != hasOwnPosition {
			return nil
		} else if hasOwnPosition {
			hasLaterGarbage, err = e.replacesOwnObject(key, value)
		} else {
			hasLaterGarbage, err = isReplaced(e.engine, findPut(e.previousWrites, key, value), e.maxTrueVersion)
		}
		return err
	}))
	// writeIncompletePart compares a write with an unknown order with the object of its key.
	mayBeLater := func(write *zephyrv1.LoggedWrite) bool {
		return write.Position.LastVersion >= exact.LastVersion || write.HasUnknownOrder
	}
	if !hasOwnPosition {
		e.ownWrites = raiseGenerations(e.ownWrites, exact, mayBeLater)
		if err != nil || own.lastVersion <= exact.LastVersion && !hasLaterGarbage {
			return false, err
		}
	} else if e.previousWrites = raiseGenerations(e.previousWrites, exact, mayBeLater); err != nil || other.lastVersion <= exact.LastVersion && !hasLaterGarbage {
		return true, err
	}
	combined := *e.source
	combined.lastExact, e.source = &zephyrv1.RangePosition{LastVersion: e.maxTrueVersion}, &combined
	return true, e.addPreviousState(ctx)
}

// stateBounds has the highest version of the objects that a copy has from its state.
type stateBounds struct {
	lastVersion uint64
}

// addRecord includes a record of the copy, unless it is garbage or comes from one of logged.
func (b *stateBounds) addRecord(logged []*zephyrv1.LoggedWrite, key, value []byte) {
	if !keys.IsGarbage(key) && findWrite(logged, key) == nil {
		b.lastVersion = max(b.lastVersion, keys.GetVersion(value))
	}
}

// findWrite returns the one of writes, which are in key order, that has key, or nil.
func findWrite(writes []*zephyrv1.LoggedWrite, key []byte) *zephyrv1.LoggedWrite {
	if index, isFound := slices.BinarySearchFunc(writes, key, func(write *zephyrv1.LoggedWrite, key []byte) int { return bytes.Compare(write.Key, key) }); isFound {
		return writes[index]
	}
	return nil
}

// raiseGenerations returns writes, with a generation above that of exact for each later one from another range.
func raiseGenerations(writes []*zephyrv1.LoggedWrite, exact *zephyrv1.RangePosition, isLater func(*zephyrv1.LoggedWrite) bool) []*zephyrv1.LoggedWrite {
	raised := slices.Clone(writes)
	for index, write := range writes {
		if write.Position.RangeId != exact.RangeId && write.Position.Generation <= exact.Generation && isLater(write) {
			raised[index] = proto.CloneOf(write)
			raised[index].Position.Generation = exact.Generation + 1
		}
	}
	return raised
}

// newStoredWrite represents an object of a state as a write without a position.
func newStoredWrite(key, value []byte) *zephyrv1.LoggedWrite {
	return &zephyrv1.LoggedWrite{Key: key, Value: value, UnixNanoseconds: getModifiedTime(value)}
}

// findPut returns the write that has given key its value, in a copy whose logged writes are logged.
func findPut(logged []*zephyrv1.LoggedWrite, key, value []byte) *zephyrv1.LoggedWrite {
	if write := findWrite(logged, key); bytes.Equal(write.GetValue(), value) {
		return write
	}
	return newStoredWrite(key, value)
}

// isProvenLater reports whether a version or a position shows that the logged write a follows b, which has the same key.
func isProvenLater(a, b *zephyrv1.LoggedWrite) bool {
	switch {
	case a.Position.RangeId == 0:
		return len(b.Value) > 0 && getMaxPutVersion(b) == a.Position.LastVersion
	case b.Position.GetRangeId() == a.Position.RangeId:
		return a.Position.Position > b.Position.Position
	}
	return len(b.Value) > 0 && getMaxPutVersion(b) <= a.Position.LastVersion
}

// isLaterWrite compares two writes of one key. Without a proof, a put counts as later than a delete, and the leaders'
// clocks choose between two puts. An object of a state counts as later than its own logged write, which may lack the true version.
func isLaterWrite(a, b *zephyrv1.LoggedWrite) bool {
	switch {
	case a.Position == nil && b.Position == nil:
		return keys.GetVersion(a.Value) > keys.GetVersion(b.Value)
	case a.Position == nil:
		return !isLaterWrite(b, a)
	case isProvenLater(a, b):
		return true
	case len(a.Value) == 0, b.Position != nil && isProvenLater(b, a), b.Position == nil && a.NextVersion != 0 && keys.GetVersion(b.Value) >= a.NextVersion:
		return false
	}
	return len(b.Value) == 0 || a.UnixNanoseconds > b.UnixNanoseconds
}

// isLaterThanState reports whether write, which is from another copy, must be added to engine, which has the state
// at exact and the writes of included. Only a proof replaces an object of a state with a position.
func isLaterThanState(engine storage.Engine, included []*zephyrv1.LoggedWrite, write *zephyrv1.LoggedWrite, exact *zephyrv1.RangePosition) (bool, error) {
	current := findWrite(included, write.Key)
	if current == nil {
		value, _, err := readValue(engine, write.Key)
		// An earlier export of the span may have added write.
		if err != nil || len(value) > 0 && bytes.Equal(value, write.Value) {
			return err == nil, err
		} else if len(value) > 0 {
			current = newStoredWrite(write.Key, value)
		}
	}
	if current != nil && (!isLaterWrite(write, current) || exact.RangeId != 0 && current.Position == nil && !isProvenLater(write, current)) {
		return false, nil
	}
	if len(write.Value) == 0 {
		return true, nil
	}
	isOutdated, err := isReplaced(engine, write, exact.LastVersion)
	return !isOutdated, err
}

// replacesOwnObject reports whether a garbage record of the previous part shows that the disk's object is outdated.
func (e *partExport) replacesOwnObject(garbageKey, garbageValue []byte) (bool, error) {
	key := keys.DecodeGarbageKey(garbageKey)
	object, _, err := readValue(e.engine, key)
	replaced, _ := keys.DecodeGarbageValue(garbageValue)
	return len(object) > 0 && isSameOrLaterObject(replaced, findPut(e.ownWrites, key, object), getExactPosition(e.request.Previous).LastVersion), err
}

// addPreviousState adds the garbage records and the later objects of the previous part's state to the disk's own.
// A key that only one state has stays, unless a garbage record shows its delete: the other store may not have had its range.
func (e *partExport) addPreviousState(ctx context.Context) error {
	replacedKeys := map[string]bool{}
	replaceValue := func(key, value []byte) error {
		if findWrite(e.ownWrites, key) != nil {
			replacedKeys[string(key)] = true
		}
		return e.engine.Commit(storage.Batch{Writes: []storage.Write{{Key: key, Value: value, IsDelete: value == nil}}})
	}
	err := e.visitPrevious(ctx, func(key, value []byte) error {
		if !keys.IsGarbage(key) {
			if findWrite(e.previousWrites, key) != nil {
				return nil
			}
			if isLater, err := isLaterThanState(e.engine, e.ownWrites, newStoredWrite(key, value), e.source.lastExact); err != nil || !isLater {
				return err
			}
			return replaceValue(key, value)
		}
		isOutdated, err := e.replacesOwnObject(key, value)
		if isOutdated {
			err = replaceValue(keys.DecodeGarbageKey(key), nil)
		}
		if err != nil {
			return err
		}
		return replaceValue(key, value)
	})
	e.ownWrites = slices.DeleteFunc(slices.Clone(e.ownWrites), func(write *zephyrv1.LoggedWrite) bool { return replacedKeys[string(write.Key)] })
	return err
}
