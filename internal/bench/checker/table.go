package checker

import "sync/atomic"

const (
	// shardBits keeps the shards small, because one grows while its lock is held.
	shardBits = 13
	// filterWordBits makes the filter 16 MiB.
	filterWordBits = 21
	// multiplier is that of Fibonacci hashing.
	multiplier = 0x9e3779b97f4a7c15
)

// table holds the state of each key that the run has written. Neither keys nor values contain
// pointers, so the garbage collector does not scan them.
type table struct {
	shards [1 << shardBits]shard
	// filter has a bit set for each key with a state, and for some others. Most reads are of keys
	// that were never written, and taking a lock that another core held last costs a microsecond.
	filter [1 << filterWordBits]atomic.Uint64
	// clock advances when a LIST starts. A LIST cannot copy the states of its keys beforehand,
	// but a state with an older changedAt is the one that it would have copied.
	clock atomic.Uint32
}

// locateKey gives each run of 64 consecutive keys one shard and one word of the filter, since a
// LIST reads them together.
func locateKey(id uint64) (shardIndex, wordIndex, bit uint64) {
	hash := id >> 6 * multiplier
	hash = (hash ^ hash>>32) * multiplier
	return hash >> (64 - shardBits), hash >> (64 - filterWordBits), 1 << (id % 64)
}

func (t *table) get(id uint64) keyState {
	shardIndex, wordIndex, bit := locateKey(id)
	if t.filter[wordIndex].Load()&bit == 0 {
		return keyState{}
	}
	shard := &t.shards[shardIndex]
	shard.Lock()
	state := shard.get(id)
	shard.Unlock()
	return state
}

// update replaces the state of a key with the result of change, and returns the previous state.
func (t *table) update(id uint64, change func(keyState) keyState) keyState {
	shardIndex, wordIndex, bit := locateKey(id)
	if word := &t.filter[wordIndex]; word.Load()&bit == 0 {
		word.Or(bit)
	}
	shard := &t.shards[shardIndex]
	shard.Lock()
	defer shard.Unlock()
	state := shard.findOrInsert(id)
	previous := *state
	*state = change(previous)
	state.changedAt = t.clock.Load()
	return previous
}

// appendIDs appends the keys of one shard to ids.
func (t *table) appendIDs(ids []uint64, shardIndex int) []uint64 {
	shard := &t.shards[shardIndex]
	shard.Lock()
	defer shard.Unlock()
	for _, slot := range shard.slots {
		if slot.tag != 0 {
			ids = append(ids, slot.tag-1)
		}
	}
	return ids
}
