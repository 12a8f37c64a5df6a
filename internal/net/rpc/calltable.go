package rpc

import (
	"cmp"
	"math"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const minCallSlotCount = 8

type call struct {
	// id is 0 in a free slot.
	id       uint64
	deadline time.Duration
	done     func(reply *wire.Message)
}

// callTable holds the pending calls of a peer. A call's slot is the low bits of its ID, and the table
// skips the IDs whose slots are taken, so a lookup reads one cache line. The zero value is empty.
type callTable struct {
	// slots has a power of two as its length, and is at most half full.
	slots  []call
	count  int
	lastID uint64
}

func (t *callTable) getSlot(id uint64) *call { return &t.slots[id&uint64(len(t.slots)-1)] }

// add returns the ID of the new call, which exceeds all earlier ones.
func (t *callTable) add(deadline time.Duration, done func(reply *wire.Message)) uint64 {
	if t.count++; 2*t.count > len(t.slots) {
		t.grow()
	}
	for {
		t.lastID++
		if slot := t.getSlot(t.lastID); slot.id == 0 {
			*slot = call{id: t.lastID, deadline: deadline, done: done}
			return t.lastID
		}
	}
}

// grow causes no collision, because IDs that differ in their low bits also differ in more of them.
func (t *callTable) grow() {
	oldSlots := t.slots
	t.slots = make([]call, max(minCallSlotCount, 2*len(oldSlots)))
	for _, pending := range oldSlots {
		if pending.id != 0 {
			*t.getSlot(pending.id) = pending
		}
	}
}

// find returns nil unless the call is pending.
func (t *callTable) find(id uint64) *call {
	if t.count == 0 || id == 0 || t.getSlot(id).id != id {
		return nil
	}
	return t.getSlot(id)
}

// remove returns the callback of the call, or nil unless it is pending.
func (t *callTable) remove(id uint64) (done func(reply *wire.Message)) {
	if slot := t.find(id); slot != nil {
		done, *slot = slot.done, call{}
		t.count--
	}
	return done
}

// findExpired returns the calls whose deadline is at most now, in the order of their IDs.
func (t *callTable) findExpired(now time.Duration) (expired []call) {
	for _, pending := range t.slots {
		if pending.id != 0 && pending.deadline <= now {
			expired = append(expired, pending)
		}
	}
	slices.SortFunc(expired, func(a, b call) int { return cmp.Compare(a.id, b.id) })
	return expired
}

// removeAll returns all calls, in the order of their IDs.
func (t *callTable) removeAll() []call {
	calls := t.findExpired(math.MaxInt64)
	t.slots, t.count = nil, 0
	return calls
}
