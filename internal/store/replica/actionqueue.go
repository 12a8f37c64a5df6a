package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
)

// Actions is the result of an event: the actions of one replica that the store has yet to execute. The
// store must take them all before it handles another message or timer.
//
// Executing an action may pass another event to the replica. The result of that event starts with the
// remaining actions of the first, so a replica's actions are always executed in the order of their creation.
type Actions struct{ replica *Replica }

// Next returns the next action, or nil after the last.
func (a Actions) Next() Action {
	q := a.replica.queue
	if q == nil {
		return nil
	}
	if q.takenCount == len(q.actions) {
		a.replica.releaseQueue()
		return nil
	}
	q.takenCount++
	return q.actions[q.takenCount-1]
}

// actionQueue belongs to a replica only while that has actions.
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

func (r *Replica) getActions() Actions { return Actions{r} }

func (r *Replica) emit(action Action) {
	q := r.acquireQueue()
	q.actions = append(q.actions, action)
}

func (r *Replica) acquireQueue() *actionQueue {
	if r.queue == nil {
		r.queue = r.env.takeIdleQueue()
	}
	return r.queue
}

func (e *Environment) takeIdleQueue() (q *actionQueue) {
	last := len(e.idleQueues) - 1
	if last < 0 {
		return &actionQueue{}
	}
	q, e.idleQueues = e.idleQueues[last], e.idleQueues[:last]
	return q
}

func (r *Replica) releaseQueue() {
	q := r.queue
	clear(q.entries) // Their data can be large. The next event overwrites the other references.
	q.actions, q.takenCount, q.entries = q.actions[:0], 0, q.entries[:0]
	q.entrySaves, q.hardStateSaves, q.syncs = q.entrySaves[:0], q.hardStateSaves[:0], q.syncs[:0]
	q.sends, q.announcements = q.sends[:0], q.announcements[:0]
	r.queue, r.env.idleQueues = nil, append(r.env.idleQueues, q)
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

func (r *Replica) fail(call rpc.IncomingCall, code wire.Code, format string, arguments ...any) {
	r.reply(call, rpc.NewError(code, format, arguments...))
}

func (r *Replica) replyWithRoute(call rpc.IncomingCall) {
	r.reply(call, &wire.Message{Body: &wire.Message_Route{Route: r.GetRoute()}})
}

func (r *Replica) reply(call rpc.IncomingCall, message *wire.Message) {
	if call.ID != 0 {
		r.emit(Reply{call, message})
	}
}
