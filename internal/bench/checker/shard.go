package checker

import (
	"math/bits"
	"sync"
)

// laneCount consecutive keys have adjacent slots, since a LIST reads them together.
const laneCount = 4

type slot struct {
	// tag is the key's ID plus 1, or 0 in a free slot.
	tag   uint64
	state keyState
}

// shard is a hash table with linear probing, in which a lookup usually reads one slot. A Go map takes
// four dependent cache misses for it.
type shard struct {
	sync.Mutex
	// slots has a power of two as its length, and is at most three quarters full.
	slots []slot
	count int
	_     [24]byte // One cache line for each shard.
}

// findSlot returns the slot of id, or else the free slot in which it belongs. slots must not be empty.
func (s *shard) findSlot(id uint64) *slot {
	mask := uint64(len(s.slots) - 1)
	// The stride is odd, so it visits every slot, and it takes a probe past a whole run of lanes.
	for index := id/laneCount*multiplier>>bits.LeadingZeros64(mask) + id%laneCount; ; index += laneCount + 1 {
		if candidate := &s.slots[index&mask]; candidate.tag == id+1 || candidate.tag == 0 {
			return candidate
		}
	}
}

func (s *shard) get(id uint64) keyState {
	if s.count == 0 {
		return keyState{}
	}
	return s.findSlot(id).state
}

// findOrInsert returns the state of id, which is valid until the next call.
func (s *shard) findOrInsert(id uint64) *keyState {
	if 4*(s.count+1) > 3*len(s.slots) {
		s.grow()
	}
	found := s.findSlot(id)
	if found.tag == 0 {
		found.tag = id + 1
		s.count++
	}
	return &found.state
}

func (s *shard) grow() {
	oldSlots := s.slots
	s.slots = make([]slot, max(2*laneCount, 2*len(oldSlots)))
	for _, old := range oldSlots {
		if old.tag != 0 {
			*s.findSlot(old.tag - 1) = old
		}
	}
}
