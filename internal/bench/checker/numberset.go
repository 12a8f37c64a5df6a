package checker

import "math/bits"

// numberSet is a hash set of key numbers with linear probing. It is several times faster than a map.
type numberSet struct {
	// slots has each number plus 1. Its length is a power of two, and at least three quarters are 0.
	slots []uint64
}

// reset empties the set, which may then take up to maxCount numbers.
func (s *numberSet) reset(maxCount int) {
	s.slots = append(s.slots[:0], make([]uint64, 4<<bits.Len(uint(maxCount)))...)
}

func (s *numberSet) findSlot(number uint32) *uint64 {
	mask := uint64(len(s.slots) - 1)
	for index := uint64(number) * multiplier >> bits.LeadingZeros64(mask); ; index++ {
		if slot := &s.slots[index&mask]; *slot == 0 || *slot == uint64(number)+1 {
			return slot
		}
	}
}

func (s *numberSet) add(number uint32) { *s.findSlot(number) = uint64(number) + 1 }

func (s *numberSet) contains(number uint32) bool { return *s.findSlot(number) != 0 }
