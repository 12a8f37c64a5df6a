package salvage

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// This file lets the replay decide conditions although range records are damaged. That takes a log which continues
// the state without a gap, and the version counter of its range, or an interval for it.

// versionCounters has, for each such range, a copy without keys whose lastVersion is that counter.
type versionCounters map[uint64]*rangeCopy

func (v versionCounters) setCounter(rangeID uint64, lastVersion version) {
	c := &rangeCopy{state: &wire.RangeState{Range: &wire.Descriptor{RangeId: rangeID}}, lastVersion: lastVersion}
	c.markIncomplete()
	v[rangeID] = c
}

// newVersionCounters requires that markStoredCommands has marked commands.
func (r *replayer) newVersionCounters(commands []remainingCommand) (versionCounters, error) {
	counters := versionCounters{}
	if r.estimate.hasLostFrames || r.estimate.LacksTombstones {
		return counters, nil
	}
	for _, log := range r.remainders {
		switch applied, c := r.estimate.Applied[log.rangeID], r.copies[log.rangeID]; {
		case applied != nil && !applied.LacksKeys && log.base <= routing.Position(applied.AppliedPosition):
			counters.setCounter(log.rangeID, version{base: applied.LastVersion})
		case applied == nil && c != nil && c.state.LastVersion > 0:
			counters.setCounter(log.rangeID, newVersionInterval(c.state.LastVersion, c.state.LastVersion+lostVersionCount))
		}
	}
	// Without its position, a state may include a delete that has left no trace. The conditions before that
	// delete would then be evaluated against the wrong state.
	for _, command := range commands {
		c := r.copies[command.position.RangeId]
		if c == nil || command.isStored || r.estimate.Applied[command.position.RangeId] != nil {
			continue
		}
		for _, write := range command.Writes {
			if !write.IsDelete || write.IfVersion == 0 || write.IfVersion > c.state.LastVersion {
				continue
			}
			if value, _, err := readValue(r.engine, write.Key); err != nil {
				return nil, err
			} else if len(value) == 0 {
				r.getLoggedKey(write.Key).isUnknown = true
			}
		}
	}
	return counters, nil
}

// followCommand passes the counters on through a split or a merge that the state lacks. An import of objects
// ends a counter, because the records that it creates depend on the range's import history.
func (v versionCounters) followCommand(command remainingCommand) {
	rangeID := command.position.RangeId
	own, absorbed := v[rangeID], v[command.Change.GetAbsorbed().GetRangeId()]
	switch {
	case own == nil || command.isStored:
	case len(command.Import.GetRecords()) > 0 || command.Import.GetMaxVersion() > 0, command.Change.GetAbsorbed() != nil && absorbed == nil:
		delete(v, rangeID)
	case absorbed != nil:
		own.lastVersion = getMaxVersion(own.lastVersion, absorbed.lastVersion)
	default:
		for _, child := range command.Change.GetChildren() {
			v.setCounter(child.RangeId, own.lastVersion)
		}
	}
}

// decideRemainingWrite returns write without its conditions, or nil unless it is known to have applied.
func (r *replayer) decideRemainingWrite(command remainingCommand, write *wire.Write) (*wire.Write, error) {
	counter := r.counters[command.position.RangeId]
	if counter == nil || command.isStored {
		if !write.AcknowledgesGarbage && !command.isStored && len(r.counters) > 0 {
			r.getLoggedKey(write.Key).isUnknown = true
		}
		return command.sequence.decideWrite(write), nil
	}
	delete(command.sequence.isPresent, string(write.Key))
	applied, err := r.decideWrites(counter, []*wire.Write{write})
	if len(applied) == 0 {
		return nil, err
	}
	return applied[0], nil
}
