package checker

// Race is a group of concurrent puts to one key with the same condition. It belongs to one
// goroutine.
type Race struct {
	// IfVersion is the version that the puts expect, or 0 if they expect no object.
	IfVersion uint64

	// before is the key's state before the condition was known to hold.
	before keyState
	// wasObserved: a Get that started at before found the condition true.
	wasObserved bool

	contenderCount, winnerCount, failedCount uint32
}

// NewCreationRace returns a race of contenderCount puts with if_absent to the key of read, for
// which no Get is sent.
func NewCreationRace(read Read, contenderCount int) *Race {
	return &Race{before: read.before, contenderCount: uint32(contenderCount)}
}

// NewUpdateRace returns a race of contenderCount puts that expect what read has just returned:
// version, or no object if version is 0.
func NewUpdateRace(read Read, version uint64, contenderCount int) *Race {
	return &Race{IfVersion: version, before: read.before, wasObserved: true, contenderCount: uint32(contenderCount)}
}

// endContender checks the outcome of one put of race, and after the last one the whole race.
func (c *Checker) endContender(race *Race, h *history, outcome Outcome, version uint64) {
	switch outcome {
	case OutcomeApplied:
		race.winnerCount++
		if !c.mayWin(race, h, version) {
			c.report(KindCondition, "put of %s with if_version %d (0 is if_absent) succeeded as winner %d of its race "+
				"with version %d; state before %+v, after %+v", h.key, race.IfVersion, race.winnerCount, version, h.before, h.after)
		}
	case OutcomeConditionFailed:
		race.failedCount++
	}
	if race.failedCount == race.contenderCount && c.mustHaveWinner(race, h) {
		c.report(KindCondition, "all %d puts of %s with if_version %d (0 is if_absent) failed, and no other write "+
			"overlapped them; state before %+v, after %+v", race.contenderCount, h.key, race.IfVersion, race.before, h.after)
	}
}

// mayWin reports whether the condition of race can have held for a put that created version.
func (c *Checker) mayWin(race *Race, h *history, version uint64) bool {
	if race.IfVersion == 0 {
		// Each winner after the first needs a delete.
		deleteCount := uint32(race.before.pendingDeletes) + h.after.deleteCount - race.before.deleteCount
		return c.mayBeAbsent(h) && race.winnerCount <= 1+deleteCount
	}
	wasSuperseded := h.before.version > race.IfVersion || h.before.version == race.IfVersion && h.before.isVersionDeleted
	hasVersionBetween := race.IfVersion < h.after.version && h.after.version < version
	wasReplaced := race.winnerCount > 1 || h.after.replacedVersion == race.IfVersion
	return version > race.IfVersion && !wasSuperseded && !hasVersionBetween && !wasReplaced
}

// mustHaveWinner reports whether the condition of race held until one of its own puts changed
// the key. h.after is the state when the last of them ended.
func (c *Checker) mustHaveWinner(race *Race, h *history) bool {
	before := &race.before
	hasOtherPut := before.pendingPuts > 0 || h.after.putCount != before.putCount+race.contenderCount
	hasDelete := before.pendingDeletes > 0 || h.after.deleteCount != before.deleteCount
	didHold := race.wasObserved || !c.mayExist(&history{key: h.key, before: *before, after: *before})
	return didHold && !hasOtherPut && !hasDelete
}
