package simloop

import "time"

// scheduledEvent is a callback that runs at a given time: as a task of loop, or directly if loop
// is nil.
type scheduledEvent struct {
	time     time.Duration
	sequence uint64
	loop     *Loop
	callback func()
}

func (e *scheduledEvent) isBefore(other *scheduledEvent) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap ordered by time, and then by insertion. It avoids container/heap,
// which would allocate for every event.
type eventQueue struct {
	events       []scheduledEvent
	lastSequence uint64
}

func (q *eventQueue) push(at time.Duration, loop *Loop, callback func()) {
	q.lastSequence++
	added := scheduledEvent{at, q.lastSequence, loop, callback}
	q.events = append(q.events, added)
	index := len(q.events) - 1
	for index > 0 && added.isBefore(&q.events[(index-1)/2]) {
		q.events[index] = q.events[(index-1)/2]
		index = (index - 1) / 2
	}
	q.events[index] = added
}

// popUntil removes the first event, unless there is none at or before deadline.
func (q *eventQueue) popUntil(deadline time.Duration) (scheduledEvent, bool) {
	if len(q.events) == 0 || q.events[0].time > deadline {
		return scheduledEvent{}, false
	}
	count := len(q.events) - 1
	first, last := q.events[0], q.events[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.events[child+1].isBefore(&q.events[child]) {
			child++
		}
		if !q.events[child].isBefore(&last) {
			break
		}
		q.events[index] = q.events[child]
		index = child
	}
	q.events[index] = last
	q.events[count] = scheduledEvent{}
	q.events = q.events[:count]
	return first, true
}
