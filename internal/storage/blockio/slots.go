package blockio

import "sync/atomic"

// slotTable maps the hashes of keys to frames by linear probing. A slot is hash<<32 | frame, or 0,
// and at least one is always 0. Changes are serialized, and findFrame may run beside them.
type slotTable []atomic.Uint64

func hashKey(key Key) uint32 {
	mixed := uint64(key) * 0x9e3779b97f4a7c15
	return uint32((mixed ^ mixed>>32) * 0xd6e8feb86659fd93 >> 32)
}

func (t slotTable) getHome(hash uint32) int { return int(uint64(hash) * uint64(len(t)) >> 32) }

func (t slotTable) getNext(index int) int {
	if index++; index < len(t) {
		return index
	}
	return 0
}

// findFrame returns the first frame with hash after skipCount others, or 0.
func (t slotTable) findFrame(hash uint32, skipCount int) Frame {
	for index := t.getHome(hash); ; index = t.getNext(index) {
		slot := t[index].Load()
		if uint32(slot>>32) == hash {
			skipCount--
		}
		if slot == 0 || skipCount < 0 {
			return Frame(slot)
		}
	}
}

func (t slotTable) insertFrame(hash uint32, frame Frame) {
	index := t.getHome(hash)
	for t[index].Load() != 0 {
		index = t.getNext(index)
	}
	t[index].Store(uint64(hash)<<32 | uint64(frame))
}

// removeFrame fills the gap with later slots, so that the table needs no tombstones.
func (t slotTable) removeFrame(hash uint32, frame Frame) {
	gap := t.getHome(hash)
	for Frame(t[gap].Load()) != frame {
		gap = t.getNext(gap)
	}
	for index := t.getNext(gap); t[index].Load() != 0; index = t.getNext(index) {
		slot := t[index].Load()
		// The unsigned differences order the cyclic distances.
		if uint(index-t.getHome(uint32(slot>>32))) >= uint(index-gap) {
			t[gap].Store(slot)
			gap = index
		}
	}
	t[gap].Store(0)
}
