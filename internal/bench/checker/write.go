package checker

import "github.com/zephyrline/zephyr/internal/bench/keyspace"

// Outcome is how a write ended.
type Outcome uint8

// The outcomes of a write.
const (
	// OutcomeUnknown is an error after which the write may still be applied.
	OutcomeUnknown Outcome = iota
	OutcomeApplied
	OutcomeConditionFailed
	// OutcomeRefused is an error that promises that the write changed nothing.
	OutcomeRefused
)

// Put is a put in flight.
type Put struct {
	Write keyspace.Write
	// race is nil for an unconditional put.
	race   *Race
	before keyState
}

// BeginPut must be called before a put to key is sent. The generator must own key. race is nil
// for an unconditional put.
func (c *Checker) BeginPut(key keyspace.Key, userMetadataBytes int, race *Race) Put {
	before := c.table.update(key.GetID(), func(state keyState) keyState {
		state.putCount++
		state.pendingPuts.add(1)
		return state
	})
	write := keyspace.Write{Key: key, RunID: c.runID, Ordinal: before.putCount + 1, UserMetadataBytes: userMetadataBytes}
	return Put{Write: write, race: race, before: before}
}

// EndPut records and checks the outcome of a put. version is set for OutcomeApplied.
func (c *Checker) EndPut(put Put, outcome Outcome, version uint64) {
	h := history{key: put.Write.Key, before: put.before}
	h.after = c.table.update(h.key.GetID(), func(state keyState) keyState {
		if outcome != OutcomeUnknown {
			state.pendingPuts.add(-1)
		}
		if outcome != OutcomeApplied {
			return state
		}
		state.observePut(version, put.Write.Ordinal)
		if put.before.pendingDeletes == 0 && state.deleteCount == put.before.deleteCount {
			state.mayBeDeleted = false
		}
		if put.race != nil {
			state.replacedVersion = put.race.IfVersion
		}
		return state
	})
	if outcome == OutcomeApplied && h.contradictsVersion(put.Write.Ordinal, version) {
		c.report(KindVersionOrder, "put %d of %s got version %d; state before %+v, after %+v",
			put.Write.Ordinal, h.key, version, h.before, h.after)
	}
	if put.race != nil {
		c.endContender(put.race, &h, outcome, version)
	} else if outcome == OutcomeConditionFailed {
		c.report(KindCondition, "unconditional put of %s failed a condition", h.key)
	}
}

// contradictsVersion reports whether version cannot be that of the put with the given ordinal.
func (h *history) contradictsVersion(ordinal uint32, version uint64) bool {
	return version <= h.before.version || (version == h.after.version) != (ordinal == h.after.ordinal)
}

// Delete is an unconditional delete in flight.
type Delete struct {
	key    keyspace.Key
	before keyState
}

// BeginDelete must be called before a delete of key is sent. The generator must own key.
func (c *Checker) BeginDelete(key keyspace.Key) Delete {
	before := c.table.update(key.GetID(), func(state keyState) keyState {
		state.deleteCount++
		state.pendingDeletes.add(1)
		state.mayBeDeleted = true
		return state
	})
	return Delete{key: key, before: before}
}

// EndDelete records the outcome of a delete. A delete has no version, so it is known to follow
// only the puts that were known when it started.
func (c *Checker) EndDelete(deletion Delete, outcome Outcome) {
	switch outcome {
	case OutcomeConditionFailed:
		c.report(KindCondition, "unconditional delete of %s failed a condition", deletion.key)
	case OutcomeRefused:
		c.table.update(deletion.key.GetID(), func(state keyState) keyState {
			state.pendingDeletes.add(-1)
			return state
		})
	case OutcomeApplied:
		c.table.update(deletion.key.GetID(), func(state keyState) keyState {
			state.pendingDeletes.add(-1)
			state.isInitialSuperseded = true
			state.isVersionDeleted = state.isVersionDeleted || state.version == deletion.before.version
			return state
		})
	}
}
