package transport

import "time"

// maxTimerDelay keeps deadlines from overflowing.
const maxTimerDelay = 100 * 365 * 24 * time.Hour

type timer struct {
	deadline time.Duration
	// sequence orders timers with equal deadlines by creation.
	sequence uint64
	callback func()
}

func (t *timer) isBefore(other *timer) bool {
	return t.deadline < other.deadline || t.deadline == other.deadline && t.sequence < other.sequence
}

// timerHeap is a binary min-heap. Unlike container/heap, it does not allocate per element.
type timerHeap struct {
	timers       []timer
	lastSequence uint64
}

func (h *timerHeap) push(deadline time.Duration, callback func()) {
	h.lastSequence++
	h.timers = append(h.timers, timer{deadline, h.lastSequence, callback})
	for index := len(h.timers) - 1; index > 0; {
		parent := (index - 1) / 2
		if !h.timers[index].isBefore(&h.timers[parent]) {
			break
		}
		h.timers[index], h.timers[parent] = h.timers[parent], h.timers[index]
		index = parent
	}
}

func (h *timerHeap) pop() (callback func()) {
	callback = h.timers[0].callback
	last := len(h.timers) - 1
	h.timers[0] = h.timers[last]
	h.timers[last] = timer{}
	h.timers = h.timers[:last]
	for index := 0; ; {
		child := 2*index + 1
		if child+1 < last && h.timers[child+1].isBefore(&h.timers[child]) {
			child++
		}
		if child >= last || !h.timers[child].isBefore(&h.timers[index]) {
			return callback
		}
		h.timers[index], h.timers[child] = h.timers[child], h.timers[index]
		index = child
	}
}

// getNextDeadline returns the earliest deadline, or limit if that is earlier.
func (h *timerHeap) getNextDeadline(limit time.Duration) time.Duration {
	if len(h.timers) == 0 {
		return limit
	}
	return min(limit, h.timers[0].deadline)
}

// runExpired runs the timers that are due at now. Timers that they add wait for the next call.
func (h *timerHeap) runExpired(now time.Duration) {
	lastSequence := h.lastSequence
	for len(h.timers) > 0 && h.timers[0].deadline <= now && h.timers[0].sequence <= lastSequence {
		h.pop()()
	}
}
