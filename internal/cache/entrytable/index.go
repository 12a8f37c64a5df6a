package entrytable

import "github.com/zephyrline/zephyr/internal/base/prefetch"

const (
	initialSlotCount = 16
	// typicalProbeCount is how many slots most searches stay within.
	typicalProbeCount = 4
)

// slot holds a record's hash in its upper half and its address in its lower half. 0 is an empty
// slot, so the top bit is always set and 31 bits of the hash remain.
type slot uint64

func newSlot(hash uint32, at address) slot { return 1<<63 | slot(hash)<<32 | slot(at) }

func (s slot) hasHash(hash uint32) bool { return s>>32 == newSlot(hash, 0)>>32 }

func (s slot) getAddress() address { return address(s) }

// index is a hash table with linear probing. It is at most three quarters full. A slot holds
// enough of the hash to be moved without reading its record.
type index struct {
	slots []slot // a power of two
	count int
}

func (x *index) wrap(slotIndex int) int { return slotIndex & (len(x.slots) - 1) }

func (x *index) getInitialIndex(s slot) int { return x.wrap(int(s >> 32)) }

func (x *index) prefetchSlots(hash uint32) {
	prefetch.BytesForRead(&x.slots[x.getInitialIndex(newSlot(hash, 0))], typicalProbeCount*slotBytes)
}

// findSlot returns the index of the first slot that equals target, starting at the initial index of s.
func (x *index) findSlot(s, target slot) int {
	i := x.getInitialIndex(s)
	for x.slots[i] != target {
		i = x.wrap(i + 1)
	}
	return i
}

func (x *index) insertSlot(s slot, memory *arena) {
	if x.count++; 4*x.count > 3*len(x.slots) {
		oldSlots := x.slots
		x.slots = memory.allocateSlots(2 * len(oldSlots))
		for _, old := range oldSlots {
			if old != 0 {
				x.slots[x.findSlot(old, 0)] = old
			}
		}
		memory.releaseSlots(oldSlots)
	}
	x.slots[x.findSlot(s, 0)] = s
}

// deleteSlot shifts later slots back into the gap, so that the table needs no tombstones.
func (x *index) deleteSlot(gap int) {
	for i := x.wrap(gap + 1); x.slots[i] != 0; i = x.wrap(i + 1) {
		if x.wrap(i-x.getInitialIndex(x.slots[i])) >= x.wrap(i-gap) {
			x.slots[gap], gap = x.slots[i], i
		}
	}
	x.slots[gap] = 0
	x.count--
}
