package salvage

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file finds the entries that a state with damaged range records includes. A replay of such an entry
// would replace a later object, and a replay that omits any other would lose a write.

// stateEstimate is the evidence for that.
type stateEstimate struct {
	apply.IntactRecords
	hasLostFrames bool
}

// isMerged reports whether the state includes the merge that has absorbed a range, and so all of its log.
func (e *stateEstimate) isMerged(rangeID uint64) bool { return e.Tombstones[rangeID] == math.MaxUint32 }

// lacksAllRecords reports whether nothing tells the log of a replica from that of a destroyed one.
func (e *stateEstimate) lacksAllRecords() bool {
	return e.Descriptors == nil && e.LacksPositions && e.LacksTombstones
}

// hasReplica reports whether the state has the keys of a range that has a log. Without the applied record, it
// assumes that the replica has not discarded them.
func (r *replayer) hasReplica(rangeID uint64) bool {
	if applied := r.estimate.Applied[rangeID]; applied != nil {
		return !applied.LacksKeys
	}
	return r.copies[rangeID] != nil || r.copies[0] != nil && r.estimate.LacksPositions && !r.estimate.LacksTombstones && !r.estimate.isMerged(rangeID)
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
	r.estimate = &stateEstimate{IntactRecords: records, hasLostFrames: hasLostFrames}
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
		r.copies[d.RangeId] = newRangeCopy(state)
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
	hasStoredEntry := func(d *wire.Descriptor) bool { return storedPositions[d.RangeId] > uint64(routing.InitialPosition) }
	for index, command := range slices.Backward(commands) {
		position := command.position
		isStored := position.Position <= storedPositions[position.RangeId] || r.estimate.isMerged(position.RangeId) ||
			slices.ContainsFunc(command.Change.GetChildren(), hasStoredEntry)
		if applied := r.estimate.Applied[position.RangeId]; applied != nil {
			isStored = position.Position <= applied.AppliedPosition
		} else if isStored || slices.ContainsFunc(command.Writes, func(write *wire.Write) bool { return storedKeys[string(write.Key)] }) {
			isStored = true
		} else if isStored, err = r.hasEffectOfCommand(command); err != nil {
			return err
		}
		if commands[index].isStored = isStored; !isStored {
			continue
		}
		storedPositions[position.RangeId] = max(storedPositions[position.RangeId], position.Position)
		for _, write := range command.Writes {
			storedKeys[string(write.Key)] = true
		}
		if absorbed := command.Change.GetAbsorbed(); absorbed != nil {
			storedPositions[absorbed.RangeId] = math.MaxUint64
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
	c := r.copies[command.position.RangeId]
	switch {
	case c != nil && command.Generation != 0 && command.Generation < c.state.Range.Generation:
		return true, nil
	case c != nil && command.Change != nil:
		return command.Change.Range.Generation <= c.state.Range.Generation, nil
	case r.estimate.isMerged(command.Change.GetAbsorbed().GetRangeId()),
		slices.ContainsFunc(command.Change.GetChildren(), func(child *wire.Descriptor) bool { return r.estimate.Tombstones[child.RangeId] > 0 }):
		return true, nil
	case c != nil && command.Import.GetRun() != nil:
		return isInHistory(r.engine, r.estimate.ImportHistories[command.position.RangeId], command.Import)
	case c == nil && command.Import.GetRecords() != nil && !r.estimate.hasLostFrames:
		return false, nil // An earlier round may have created equal objects, and the replay can repeat the entry.
	case command.Import != nil:
		return hasImportedObject(r.engine, command.Import)
	}
	for _, write := range command.Writes {
		if isFound, err = hasEffectOfWrite(r.engine, command, write, r.estimate.hasLostFrames || r.estimate.LacksTombstones); isFound || err != nil {
			break
		}
	}
	return isFound, err
}

// isInHistory reports whether the state with history includes load, which has a run. An equal object is no
// proof by itself, because an earlier round of the same input may have created it.
func isInHistory(engine storage.Engine, history *wire.ImportHistory, load *wire.Import) (bool, error) {
	hasRun := slices.ContainsFunc(history.GetSpans(), func(span *wire.LoadedSpan) bool {
		return bytes.Equal(span.Run.InputId, load.Run.InputId) && span.Run.Sequence >= load.Run.Sequence
	})
	if !hasRun || !importhistory.ListSpans(load.Run, []*wire.ImportHistory{history}, importhistory.Loaded).Contains(load.LastKey) {
		return hasRun && load.MarkedSpan.GetKind() == importhistory.Open, nil
	}
	return hasImportedObject(engine, load)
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
	if err != nil || len(value) > 0 && (isFromWrite(value) || mayLackWrites && keys.GetVersion(value) > command.LastVersion && getModifiedTime(value) > command.sortTime) {
		return err == nil, err
	}
	return hasGarbage(engine, write.Key, func(replaced []byte, replacedAt time.Time) bool {
		return isFromWrite(replaced) || replacedAt.UnixNano() == command.UnixNanoseconds
	})
}
