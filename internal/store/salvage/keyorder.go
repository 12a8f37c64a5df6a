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
// it has a version that the other state had yet to issue. It never replaces that state, because its store may have
// had only some of the keys. So the two are combined, and the result has no position either.
func (e *partExport) compareWithoutPosition(ctx context.Context, replacesPrevious bool) (bool, error) {
	previous, hasOwnPosition := e.request.Previous, e.source.state.Range.RangeId != 0
	e.lacksPosition = !hasOwnPosition || previous != nil && previous.RangeId == 0
	switch {
	case previous == nil || previous.LacksState:
		return true, nil
	case !e.lacksPosition:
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
	needsOwnTime := slices.ContainsFunc(e.previousWrites, (*zephyrv1.LoggedWrite).GetHasUnknownOrder)
	_, ownErr := visitIntactRecords(e.engine, e.span, func(key, value []byte) bool {
		own.addRecord(e.ownWrites, key, value)
		return needsOwnTime || !hasOwnPosition && own.lastVersion <= exact.LastVersion // The span may hold many parts.
	})
	err := errors.Join(ownErr, e.visitPrevious(ctx, func(key, value []byte) error {
		other.addRecord(e.previousWrites, key, value)
		return nil
	}))
	if !hasOwnPosition {
		e.ownWrites = raiseGenerations(e.ownWrites, exact, other.lastTime)
		if err != nil || own.lastVersion <= exact.LastVersion {
			return false, err
		}
	} else if e.previousWrites = raiseGenerations(e.previousWrites, exact, own.lastTime); err != nil || other.lastVersion <= exact.LastVersion {
		return true, err
	}
	combined := *e.source
	combined.lastExact, e.source = &zephyrv1.RangePosition{}, &combined
	return true, e.addPreviousState(ctx)
}

// stateBounds has the highest version and time of the objects that a copy has from its state.
type stateBounds struct {
	lastVersion uint64
	lastTime    int64
}

// addRecord includes a record of the copy, unless it is garbage or comes from one of logged.
func (b *stateBounds) addRecord(logged []*zephyrv1.LoggedWrite, key, value []byte) {
	if !keys.IsGarbage(key) && findWrite(logged, key) == nil {
		b.lastVersion, b.lastTime = max(b.lastVersion, keys.GetVersion(value)), max(b.lastTime, getModifiedTime(value))
	}
}

// findWrite returns the one of writes, which are in key order, that has key, or nil.
func findWrite(writes []*zephyrv1.LoggedWrite, key []byte) *zephyrv1.LoggedWrite {
	if index, isFound := slices.BinarySearchFunc(writes, key, func(write *zephyrv1.LoggedWrite, key []byte) int { return bytes.Compare(write.Key, key) }); isFound {
		return writes[index]
	}
	return nil
}

// raiseGenerations returns writes, with a generation above that of exact for each one that is from another range
// and follows all versions of exact. One with an unknown order may follow lastTime instead.
func raiseGenerations(writes []*zephyrv1.LoggedWrite, exact *zephyrv1.RangePosition, lastTime int64) []*zephyrv1.LoggedWrite {
	raised := slices.Clone(writes)
	for index, write := range writes {
		position := write.Position
		isLater := position.LastVersion >= exact.LastVersion || write.HasUnknownOrder && write.UnixNanoseconds > lastTime
		if isLater && position.RangeId != exact.RangeId && position.Generation <= exact.Generation {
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

// isLaterWrite compares two writes of one key by versions or by positions, and only failing that by the
// leaders' clocks. An object of a state counts as later than its own logged write, which may lack the true version.
func isLaterWrite(a, b *zephyrv1.LoggedWrite) bool {
	switch {
	case a.Position == nil && b.Position == nil:
		return keys.GetVersion(a.Value) > keys.GetVersion(b.Value)
	case a.Position == nil:
		return !isLaterWrite(b, a)
	case b.Position == nil && keys.GetVersion(b.Value) <= a.Position.LastVersion:
		return true
	case b.Position != nil && a.Position.RangeId == b.Position.RangeId:
		return a.Position.Position > b.Position.Position
	}
	return a.UnixNanoseconds > b.UnixNanoseconds
}

// isLaterThanState reports whether write, which is from another copy, must be added to engine, which has a state
// without a position and the writes of included.
func isLaterThanState(engine storage.Engine, included []*zephyrv1.LoggedWrite, write *zephyrv1.LoggedWrite) (bool, error) {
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
	if current != nil && !isLaterWrite(write, current) {
		return false, nil
	}
	if len(write.Value) == 0 {
		return true, nil
	}
	isReplaced, err := isEnqueued(engine, write.Key, write.Value)
	return !isReplaced, err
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
			if isLater, err := isLaterThanState(e.engine, e.ownWrites, newStoredWrite(key, value)); err != nil || !isLater {
				return err
			}
			return replaceValue(key, value)
		}
		objectKey := keys.DecodeGarbageKey(key)
		object, _, err := readValue(e.engine, objectKey)
		if replaced, _ := keys.DecodeGarbageValue(value); err == nil && len(object) > 0 && isSameObject(replaced, object) {
			err = replaceValue(objectKey, nil)
		}
		if err != nil {
			return err
		}
		return replaceValue(key, value)
	})
	e.ownWrites = slices.DeleteFunc(slices.Clone(e.ownWrites), func(write *zephyrv1.LoggedWrite) bool { return replacedKeys[string(write.Key)] })
	return err
}
