package salvage

import (
	"cmp"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file lets the replay decide conditions although range records are damaged. That takes a log which continues
// the state without a gap, and the version counter of its range, or an interval for it.

// versionCounters has, for each such range, a copy without keys whose lastVersion is that counter. Its state has the
// range's import history.
type versionCounters map[uint64]*rangeCopy

func (v versionCounters) setCounter(rangeID uint64, lastVersion version, history *wire.ImportHistory) {
	d := newFirstRange()
	d.RangeId = rangeID
	c := newRangeCopy(&wire.RangeState{Range: d, ImportHistory: history})
	c.lastVersion = lastVersion
	c.markIncomplete()
	v[rangeID] = c
}

// newVersionCounters requires that markStoredCommands has marked commands.
func (r *replayer) newVersionCounters(commands []remainingCommand) (versionCounters, error) {
	counters := versionCounters{}
	if r.estimate.hasLostFrames {
		return counters, nil
	}
	for _, log := range r.remainders {
		applied, c, history := r.estimate.Applied[log.rangeID], r.copies[log.rangeID], r.estimate.ImportHistories[log.rangeID]
		switch {
		case !r.hasReplica(log.rangeID) && (applied != nil || !r.estimate.lacksAllRecords()):
		case applied != nil && log.base > routing.Position(applied.AppliedPosition):
		case applied != nil:
			counters.setCounter(log.rangeID, version{base: applied.LastVersion}, history)
		case c != nil:
			lowest := max(c.state.LastVersion, history.GetRestore().GetVersion())
			counters.setCounter(log.rangeID, newVersionInterval(lowest, lowest+lostVersionCount), history)
		default:
			counters.setCounter(log.rangeID, newVersionInterval(0, r.copies[0].state.LastVersion+lostVersionCount), history)
		}
	}
	return counters, r.markKeysOfTracelessDeletes(commands)
}

// raiseLastVersion gives a copy without a position the highest counter that the disk shows. Its objects may all have
// far lower versions, as after a restore.
func (r *replayer) raiseLastVersion(commands []remainingCommand) {
	c := r.copies[0]
	if c == nil {
		return
	}
	for _, applied := range r.estimate.Applied {
		c.state.LastVersion = max(c.state.LastVersion, applied.LastVersion)
	}
	for _, command := range commands {
		c.state.LastVersion = max(c.state.LastVersion, command.LastVersion)
	}
	c.lastExact.LastVersion = c.state.LastVersion
}

// markKeysOfTracelessDeletes covers a state without its position, which may include a delete that has left no trace.
// The condition of a put before that delete would then be evaluated against the wrong state.
func (r *replayer) markKeysOfTracelessDeletes(commands []remainingCommand) error {
	hasPut := map[string]bool{}
	for _, command := range commands {
		c := cmp.Or(r.copies[command.position.RangeId], r.copies[0])
		if c == nil || command.isStored || r.estimate.Applied[command.position.RangeId] != nil {
			continue
		}
		for _, write := range command.Writes {
			if !write.IsDelete && !write.AcknowledgesGarbage {
				hasPut[string(write.Key)] = true
			}
			if !write.IsDelete || !hasPut[string(write.Key)] || write.IfVersion == 0 || write.IfVersion > c.state.LastVersion {
				continue
			}
			if value, _, err := readValue(r.engine, write.Key); err != nil {
				return err
			} else if len(value) == 0 {
				r.getLoggedKey(write.Key).isUnknown = true
			}
		}
	}
	return nil
}

// followCommand passes the counters and import histories on through command, once its records are decided.
// Without descriptors, the histories lack the stored commands too.
func (r *replayer) followCommand(command remainingCommand) {
	rangeID, change := command.position.RangeId, command.Change
	own, absorbed := r.counters[rangeID], r.counters[change.GetAbsorbed().GetRangeId()]
	switch {
	case own == nil || command.isStored && r.copies[0] == nil:
		return
	case change == nil:
		if load := command.Import; load != nil && !apply.RefusesRecords(own.state.ImportHistory, load) {
			apply.RecordImport(own.state, load)
		}
		return
	case absorbed != nil:
		own.lastVersion = getMaxVersion(own.lastVersion, absorbed.lastVersion)
		own.state.ImportHistory = importhistory.Merge(own.state.ImportHistory, absorbed.state.ImportHistory)
	case change.Absorbed != nil && !command.isStored:
		delete(r.counters, rangeID)
	}
	for _, child := range change.Children {
		history := importhistory.Restrict(own.state.ImportHistory, apply.GetSpans(child))
		if !command.isStored {
			r.counters.setCounter(child.RangeId, own.lastVersion, history)
		} else if c := r.counters[child.RangeId]; c != nil {
			c.state.ImportHistory = history
		}
	}
	own.state.ImportHistory = importhistory.Restrict(own.state.ImportHistory, apply.GetSpans(change.Range))
}

// decideRemainingWrite returns write without its conditions, or nil unless it is known to have applied.
func (r *replayer) decideRemainingWrite(command remainingCommand, write *wire.Write) (*wire.Write, error) {
	counter := r.counters[command.position.RangeId]
	// Without any range record, only the counter of an entry shows which put a condition names.
	if counter == nil || command.isStored || r.estimate.lacksAllRecords() && command.Generation == 0 {
		applied := command.sequence.decideWrite(write)
		if !write.AcknowledgesGarbage && !command.isStored && len(r.counters) > 0 {
			logged := r.getLoggedKey(write.Key)
			if logged.isUnknown, logged.isPresent = counter == nil || !applied.GetIsDelete(), false; !logged.isUnknown {
				counter.recordDelete(write.Key)
			}
		}
		return applied, nil
	}
	if isPresent, isKnown := command.sequence.isPresent[string(write.Key)]; isKnown && !isPresent {
		logged := r.getLoggedKey(write.Key)
		logged.isUnknown, logged.isPresent, logged.hasReplayedDelete = false, false, true // The previous write of the key is a stored delete.
	}
	delete(command.sequence.isPresent, string(write.Key))
	if c := r.copies[command.position.RangeId]; r.estimate.Applied[command.position.RangeId] == nil && !write.AcknowledgesGarbage {
		switch logged, err := r.readKey(write.Key); {
		case err != nil:
			return nil, err
		case logged.isUnknown:
		case logged.isPresent:
			lowest, _ := logged.versions[len(logged.versions)-1].getBounds()
			counter.lastVersion.raiseLowerBound(lowest)
		// A client's condition often fails, so it must not be evaluated against the missing keys of a destroyed replica.
		case isConditional(write) && r.estimate.lacksAllRecords() && !logged.hasReplayedDelete:
			r.getLoggedKey(write.Key).isUnknown = true
		// The state may include this delete, and another copy may lack it. An empty replica may have discarded the key.
		case write.IsDelete && isConditional(write) && c != nil && c.lastExact.Generation > 0:
			return removeConditions(write, false), nil
		}
	}
	applied, err := r.decideWrites(counter, []*wire.Write{write})
	if len(applied) == 0 {
		return nil, err
	}
	if write.IsDelete && !write.AcknowledgesGarbage {
		counter.recordDelete(write.Key)
		r.getLoggedKey(write.Key).hasReplayedDelete = true
	}
	return applied[0], nil
}

// recordDelete keeps the unfinished imports of c from creating key.
func (c *rangeCopy) recordDelete(key []byte) {
	c.state.ImportHistory = importhistory.AddDeletes(c.state.ImportHistory, [][]byte{key})
}
