package salvage

import (
	"bytes"
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// This file finds the entries that a state with damaged range records includes. A replay of such an entry
// would replace a later object, and a replay that omits any other would lose a write.

// stateEstimate is the evidence for that.
type stateEstimate struct {
	apply.IntactRecords
	hasLostFrames bool
}

// addEstimatedCopies adds a copy for each descriptor. Without descriptors, or without both the position and the
// log of a range, it adds one copy of all keys, which has the range ID 0 and no position.
func (r *replayer) addEstimatedCopies(hasLostFrames bool) error {
	var rangeIDs []uint64
	for id := range r.groups {
		rangeIDs = append(rangeIDs, id.RangeID)
	}
	records, err := r.machine.ReadIntactRecords(rangeIDs)
	if err != nil {
		return err
	}
	r.estimate = &stateEstimate{records, hasLostFrames}
	descriptors := slices.DeleteFunc(records.Descriptors, func(d *wire.Descriptor) bool { return routing.IsSystem(d) || records.Applied[d.RangeId].GetLacksKeys() })
	lacksPosition := func(d *wire.Descriptor) bool {
		_, log := r.findLog(d.RangeId, 0)
		return records.Applied[d.RangeId] == nil && (log == nil || hasLostFrames)
	}
	if len(descriptors) == 0 || slices.ContainsFunc(descriptors, lacksPosition) {
		descriptors = []*wire.Descriptor{{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}}
	}
	for _, d := range descriptors {
		state := &wire.RangeState{Range: d, AppliedPosition: records.Applied[d.RangeId].GetAppliedPosition(), LastVersion: records.Applied[d.RangeId].GetLastVersion()}
		for _, span := range apply.GetSpans(d) {
			if _, err := visitIntactRecords(r.engine, span, func(_, value []byte) bool {
				state.LastVersion = max(state.LastVersion, keys.GetVersion(value))
				return true
			}); err != nil {
				return err
			}
		}
		r.copies[d.RangeId] = &rangeCopy{state: state, lastVersion: version{base: state.LastVersion}}
		if id, log := r.findLog(d.RangeId, 0); log != nil {
			r.addWholeLog(id)
		}
	}
	if c := r.copies[0]; c != nil && c.state.LastVersion == 0 && len(r.groups) == 0 {
		return ErrNoReplica
	}
	return nil
}

// markStoredCommands finds those of commands that the state includes, and advances each copy to the last of them.
// A state that includes a command also includes the earlier ones of its log, and in any log those with one of its keys.
func (r *replayer) markStoredCommands(commands []remainingCommand) (err error) {
	storedPositions, storedKeys := map[uint64]uint64{}, map[string]bool{}
	// A log restarts only at a position that the state has, unless the whole state is lost.
	if slices.ContainsFunc(r.listCopies(), func(c *rangeCopy) bool { return c.state.LastVersion > 0 }) {
		for _, log := range r.remainders {
			storedPositions[log.rangeID] = max(storedPositions[log.rangeID], uint64(log.base))
		}
	}
	for index, command := range slices.Backward(commands) {
		position := command.position
		isStored := position.Position <= storedPositions[position.RangeId]
		if applied := r.estimate.Applied[position.RangeId]; applied != nil {
			isStored = position.Position <= applied.AppliedPosition
		} else if isStored || slices.ContainsFunc(command.Writes, func(write *wire.Write) bool { return storedKeys[string(write.Key)] }) {
			isStored = true
		} else if isStored, err = r.hasEffectOfCommand(command); err != nil {
			return err
		}
		if commands[index].isStored = isStored; isStored {
			storedPositions[position.RangeId] = max(storedPositions[position.RangeId], position.Position)
			for _, write := range command.Writes {
				storedKeys[string(write.Key)] = true
			}
		}
	}
	for rangeID, c := range r.copies {
		switch {
		case r.estimate.Applied[rangeID] != nil:
		case c.state.LastVersion == 0: // The replica may have discarded its keys, so any other copy is preferable.
			c.lastExact.Generation = 0
		default:
			c.state.AppliedPosition, c.lastExact.Position = storedPositions[rangeID], storedPositions[rangeID]
		}
	}
	return nil
}

// hasEffectOfCommand reports whether a record of the state shows that command has been applied.
func (r *replayer) hasEffectOfCommand(command remainingCommand) (isFound bool, err error) {
	if c := r.copies[command.position.RangeId]; c != nil && command.Change != nil {
		return command.Change.Range.Generation <= c.state.Range.Generation, nil
	}
	if slices.ContainsFunc(command.Change.GetChildren(), func(child *wire.Descriptor) bool { return r.estimate.Tombstones[child.RangeId] > 0 }) {
		return true, nil
	}
	if command.Import != nil {
		return hasImportedObject(r.engine, command.Import)
	}
	for _, write := range command.Writes {
		if isFound, err = hasEffectOfWrite(r.engine, command, write, r.estimate.hasLostFrames || r.estimate.LacksTombstones); isFound || err != nil {
			break
		}
	}
	return isFound, err
}

// hasImportedObject reports whether engine has an object that load has created.
func hasImportedObject(engine storage.Engine, load *wire.Import) (isFound bool, err error) {
	if files := load.Files; files != nil {
		_, err = visitIntactRecords(engine, getUploadSpan(load), func(_, value []byte) bool {
			isFound = files.MinVersion <= keys.GetVersion(value) && keys.GetVersion(value) <= load.MaxVersion
			return !isFound
		})
		return isFound, err
	}
	visitErr := apply.VisitImportedRecords(load.Records, func(key, imported []byte) {
		if !isFound && err == nil {
			var value []byte
			value, _, err = readValue(engine, key)
			isFound = len(value) > 0 && bytes.Equal(value, keys.AppendWithVersion(nil, imported, keys.GetVersion(value)))
		}
	})
	return isFound, errors.Join(err, visitErr)
}

// hasEffectOfWrite reports whether an object or a garbage record of engine comes from write. If mayLackWrites is set,
// the logs may lack a write that has replaced it, and so an object with a later time counts too.
func hasEffectOfWrite(engine storage.Engine, command remainingCommand, write *wire.Write, mayLackWrites bool) (bool, error) {
	isFromWrite := func(value []byte) bool {
		modifiedTime, body := decodeValue(value)
		return !write.IsDelete && modifiedTime == command.UnixNanoseconds && bytes.Equal(body, write.Body)
	}
	value, _, err := readValue(engine, write.Key)
	if err != nil || len(value) > 0 && (isFromWrite(value) || mayLackWrites && getModifiedTime(value) > command.sortTime) {
		return err == nil, err
	}
	return hasGarbage(engine, write.Key, func(replaced []byte, replacedAt time.Time) bool {
		return isFromWrite(replaced) || replacedAt.UnixNano() == command.UnixNanoseconds
	})
}
