// Package intmap provides a hash table for what an event loop looks up with every request.
//
// A built-in map never shrinks. After one burst its few entries are spread over so much memory that
// every access misses the CPU's caches, and several times, because it follows pointers. This table is
// one array that follows the number of entries.
package intmap

import (
	"math/bits"
	"math/rand/v2"
)

const (
	minSlotCount = 64
	// A table doubles when half of its slots are used, and halves below 1/shrinkDivisor.
	shrinkDivisor = 16
)

// multiplier is random, so that clients cannot choose keys that collide. It has no visible effect,
// because a Map cannot be iterated.
var multiplier = rand.Uint64() | 1

// Map maps integers to values, with linear probing. The zero value of V means no entry. The zero Map
// is empty and ready for use.
type Map[V comparable] struct {
	slots []slot[V] // a power of two, or none
	count int
	// sparseCount is the number of deletions since the table was last at least 1/shrinkDivisor full.
	sparseCount int
}

type slot[V comparable] struct {
	key   uint64
	value V
}

func (s *slot[V]) isEmpty() bool {
	var zero V
	return s.value == zero
}

// Len returns the number of entries.
func (m *Map[V]) Len() int { return m.count }

// Get returns the value of key, or the zero value.
func (m *Map[V]) Get(key uint64) (value V) {
	if m.count > 0 {
		value = m.slots[m.findSlot(key)].value
	}
	return value
}

// Set sets the value of key. The zero value deletes the entry.
func (m *Map[V]) Set(key uint64, value V) {
	if 2*m.count >= len(m.slots) {
		m.resize(max(minSlotCount, 2*len(m.slots)))
	}
	index, updated := m.findSlot(key), slot[V]{key, value}
	switch wasEmpty := m.slots[index].isEmpty(); {
	case !updated.isEmpty():
		m.slots[index] = updated
		if wasEmpty {
			m.count++
		}
	case !wasEmpty:
		m.deleteSlot(index)
		m.shrinkIfSparse()
	}
}

func (m *Map[V]) getInitialIndex(key uint64) int {
	high, low := bits.Mul64(key, multiplier)
	index, _ := bits.Mul64((high^low)*multiplier, uint64(len(m.slots)))
	return int(index)
}

// findSlot returns the index of the slot of key, or of the empty slot where it belongs.
func (m *Map[V]) findSlot(key uint64) int {
	index := m.getInitialIndex(key)
	for m.slots[index].key != key && !m.slots[index].isEmpty() {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// deleteSlot shifts later slots back into the gap, so that the table needs no tombstones.
func (m *Map[V]) deleteSlot(gap int) {
	mask := len(m.slots) - 1
	for i := (gap + 1) & mask; !m.slots[i].isEmpty(); i = (i + 1) & mask {
		if (i-m.getInitialIndex(m.slots[i].key))&mask >= (i-gap)&mask {
			m.slots[gap], gap = m.slots[i], i
		}
	}
	m.slots[gap] = slot[V]{}
	m.count--
}

// shrinkIfSparse waits for as many deletions as there are slots, so that a count that swings with
// every batch does not resize the table each time.
func (m *Map[V]) shrinkIfSparse() {
	if m.count*shrinkDivisor >= len(m.slots) {
		m.sparseCount = 0
	} else if m.sparseCount++; m.sparseCount >= len(m.slots) && len(m.slots) > minSlotCount {
		m.resize(len(m.slots) / 2)
	}
}

func (m *Map[V]) resize(slotCount int) {
	oldSlots := m.slots
	m.slots, m.sparseCount = make([]slot[V], slotCount), 0
	for _, old := range oldSlots {
		if !old.isEmpty() {
			m.slots[m.findSlot(old.key)] = old
		}
	}
}
