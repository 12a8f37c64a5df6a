package checker

import "math"

// keyState summarizes what this generator has sent to one key and learned about it. The zero
// value describes a key that the run has not written. A copy taken before a request is sent
// bounds how old its answer may be, and a copy taken after the answer bounds how new.
type keyState struct {
	// version is the highest version that was acknowledged or read, and ordinal identifies the
	// put that created it. Lower versions are superseded.
	version uint64
	// replacedVersion is the if_version of the most recent conditional put that succeeded.
	replacedVersion uint64
	ordinal         uint32
	// putCount and deleteCount count the writes that have started.
	putCount, deleteCount uint32
	// changedAt is the value of table.clock at the last change.
	changedAt uint32
	// Writes with no definite outcome. One that failed with a retryable error stays pending for
	// good, because it may be applied at any later time.
	pendingPuts, pendingDeletes pendingCount

	// isInitialSuperseded: a write has taken effect, so the key's state before the run is gone.
	isInitialSuperseded bool
	// isVersionDeleted: a delete that started after version was known has been acknowledged.
	isVersionDeleted bool
	// mayBeDeleted: a delete has started, and no acknowledged put is known to follow it.
	mayBeDeleted bool
}

// pendingCount is a counter that stays at its maximum once it gets there.
type pendingCount uint16

func (c *pendingCount) add(delta int) {
	if *c != math.MaxUint16 {
		*c += pendingCount(delta)
	}
}

// observePut records that the put with the given ordinal has taken effect as version.
func (s *keyState) observePut(version uint64, ordinal uint32) {
	s.isInitialSuperseded = true
	if version > s.version {
		s.version, s.ordinal, s.isVersionDeleted = version, ordinal, false
	}
}

// unknownState stands in for the state of a key at an earlier time that was not recorded. It
// allows the answer of any write that has started.
var unknownState = keyState{pendingPuts: 1, mayBeDeleted: true}
