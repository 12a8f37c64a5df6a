package checker

import "github.com/zephyrline/zephyr/internal/bench/keyspace"

// history is what is known about a key at the start and at the end of one request. Its methods
// are the rules that decide which answers the request may give.
type history struct {
	key           keyspace.Key
	before, after keyState
}

// observation is an object that a request returned.
type observation struct {
	version uint64
	// write is valid if isIdentified: some put to this key produces the object's fields.
	write        keyspace.Write
	isIdentified bool
}

// isInitialKnown reports whether key started the run with its preloaded value if it has one,
// and absent otherwise.
func (c *Checker) isInitialKnown(key keyspace.Key) bool {
	if key.IsPreloaded() {
		return !c.config.IsPreloadModified
	}
	return !c.config.HasResidualKeys
}

// mayBeAbsent reports whether the key can have been absent at some time during the request.
func (c *Checker) mayBeAbsent(h *history) bool {
	mayStartAbsent := !h.key.IsPreloaded() || c.config.IsPreloadModified
	if !c.config.Share.Owns(h.key) {
		return mayStartAbsent || h.key.Space.HasDeletes
	}
	return h.before.mayBeDeleted || h.after.deleteCount != h.before.deleteCount ||
		mayStartAbsent && !h.before.isInitialSuperseded
}

// mayExist reports whether the key can have existed at some time during the request.
func (c *Checker) mayExist(h *history) bool {
	switch {
	case !c.config.Share.Owns(h.key), h.before.pendingPuts > 0, h.after.putCount != h.before.putCount:
		return true
	case h.before.isInitialSuperseded:
		return h.before.version != 0 && !h.before.isVersionDeleted
	default:
		return h.key.IsPreloaded() || c.config.HasResidualKeys
	}
}

// classifyValue returns the violation, if any, of returning the observed object for the key.
func (c *Checker) classifyValue(h *history, seen *observation) Kind {
	before := &h.before
	isInitialKnown := c.isInitialKnown(h.key)
	switch {
	case seen.version == 0, !seen.isIdentified && isInitialKnown:
		return KindCorruptValue
	case !c.config.Share.Owns(h.key):
		return noViolation

	case !seen.isIdentified || seen.write.RunID != c.runID:
		// The object predates the run.
		if isInitialKnown && (seen.write.RunID != 0 || !h.key.IsPreloaded()) {
			return KindPhantomValue
		}
		if before.isInitialSuperseded {
			return before.classifySuperseded()
		}
	case seen.write.Ordinal > h.after.putCount:
		return KindPhantomValue
	case seen.version < before.version, seen.version == before.version && before.isVersionDeleted:
		return before.classifySuperseded()
	case (seen.version == before.version) != (seen.write.Ordinal == before.ordinal):
		// One version has two values, or one put was applied twice.
		return KindPhantomValue
	case seen.version > before.version && seen.write.Ordinal <= before.putCount && before.pendingPuts == 0:
		// The put had finished, and was not acknowledged with this version.
		return KindPhantomValue
	}
	return noViolation
}

// classifySuperseded names the violation of returning an object that s has superseded.
func (s *keyState) classifySuperseded() Kind {
	if s.isVersionDeleted {
		return KindResurrectedKey
	}
	return KindStaleValue
}

// checkValue reports the violation, if any, of an object that operation returned. A valid object
// of a put that is still pending shows that the put has taken effect, which binds later requests.
func (c *Checker) checkValue(operation string, h *history, seen *observation) {
	if kind := c.classifyValue(h, seen); kind != noViolation {
		c.report(kind, "%s of %s returned version %d (put %d of run %#x; this run is %#x); state before %+v, after %+v",
			operation, h.key, seen.version, seen.write.Ordinal, seen.write.RunID, c.runID, h.before, h.after)
	} else if seen.isIdentified && seen.write.RunID == c.runID && seen.version > h.after.version {
		c.table.update(h.key.GetID(), func(state keyState) keyState {
			state.observePut(seen.version, seen.write.Ordinal)
			return state
		})
	}
}
