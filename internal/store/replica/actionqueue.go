package replica

import "github.com/zephyrline/zephyr/internal/store/raft"

// actionQueue is the memory of an outbox that has actions.
type actionQueue struct {
	actions    []Action
	takenCount int

	// These back the frequent actions, so that an entry or a message allocates nothing.
	entrySaves     []SaveEntries
	hardStateSaves []SaveHardState
	syncs          []AwaitSync
	sends          []Send
	announcements  []Announce
	entries        []raft.Entry
}

// copyEntries protects entries, a part of the log, from a truncation later in the same event.
func (q *actionQueue) copyEntries(entries []raft.Entry) []raft.Entry {
	q.entries = append(q.entries, entries...)
	return q.entries[len(q.entries)-len(entries):]
}

// extend adds an element to slab and returns it for the caller to overwrite.
func extend[T any](slab *[]T) *T {
	var zero T
	*slab = append(*slab, zero)
	return &(*slab)[len(*slab)-1]
}

// actionQueuePool holds the unused queues of a store.
type actionQueuePool struct{ queues []*actionQueue }

func (p *actionQueuePool) takeQueue() (q *actionQueue) {
	last := len(p.queues) - 1
	if last < 0 {
		return &actionQueue{}
	}
	q, p.queues = p.queues[last], p.queues[:last]
	return q
}

func (p *actionQueuePool) releaseQueue(q *actionQueue) {
	clear(q.entries) // Their data can be large. The next event overwrites the other references.
	q.actions, q.takenCount, q.entries = q.actions[:0], 0, q.entries[:0]
	q.entrySaves, q.hardStateSaves, q.syncs = q.entrySaves[:0], q.hardStateSaves[:0], q.syncs[:0]
	q.sends, q.announcements = q.sends[:0], q.announcements[:0]
	p.queues = append(p.queues, q)
}
