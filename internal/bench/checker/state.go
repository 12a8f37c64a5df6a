package checker

import (
	"math"
	"sync"
	"sync/atomic"
)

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

const shardBits = 10

// table holds the state of each key that the run has written. Neither keys nor values contain
// pointers, so the garbage collector does not scan them.
type table struct {
	shards [1 << shardBits]struct {
		sync.Mutex
		states map[uint64]keyState
		_      [48]byte // One cache line for each shard.
	}
	// clock advances when a LIST starts. A LIST cannot copy the states of its keys beforehand,
	// but a state with an older changedAt is the one that it would have copied.
	clock atomic.Uint32
}

// getShardIndex keeps runs of 64 consecutive keys together, since a LIST reads them together.
func getShardIndex(id uint64) uint64 { return id >> 6 * 0x9e3779b97f4a7c15 >> (64 - shardBits) }

func (t *table) get(id uint64) keyState {
	shard := &t.shards[getShardIndex(id)]
	shard.Lock()
	state := shard.states[id]
	shard.Unlock()
	return state
}

// update replaces the state of a key with the result of change, and returns the previous state.
func (t *table) update(id uint64, change func(keyState) keyState) keyState {
	shard := &t.shards[getShardIndex(id)]
	shard.Lock()
	defer shard.Unlock()
	if shard.states == nil {
		shard.states = make(map[uint64]keyState)
	}
	previous := shard.states[id]
	state := change(previous)
	state.changedAt = t.clock.Load()
	shard.states[id] = state
	return previous
}

// appendIDs appends the keys of one shard to ids.
func (t *table) appendIDs(ids []uint64, shardIndex int) []uint64 {
	shard := &t.shards[shardIndex]
	shard.Lock()
	defer shard.Unlock()
	for id := range shard.states {
		ids = append(ids, id)
	}
	return ids
}
