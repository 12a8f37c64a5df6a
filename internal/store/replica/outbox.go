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
type Actions struct{ outbox *outbox }

// Next returns the next action, or nil after the last.
func (a Actions) Next() Action {
	q := a.outbox.queue
	if q == nil {
		return nil
	}
	if q.takenCount == len(q.actions) {
		a.outbox.pool.releaseQueue(q)
		a.outbox.queue = nil
		return nil
	}
	q.takenCount++
	return q.actions[q.takenCount-1]
}

// outbox collects the actions of one replica.
type outbox struct {
	pool *actionQueuePool
	// queue is nil while there is no action.
	queue *actionQueue
}

func (o *outbox) add(action Action) {
	q := o.acquireQueue()
	q.actions = append(q.actions, action)
}

func (o *outbox) addSaveEntries(entries []raft.Entry) {
	q := o.acquireQueue()
	action := extend(&q.entrySaves)
	action.Entries = q.copyEntries(entries)
	o.add(action)
}

func (o *outbox) addSaveHardState(state raft.HardState, mustSync bool) {
	action := extend(&o.acquireQueue().hardStateSaves)
	action.State, action.MustSync = state, mustSync
	o.add(action)
}

func (o *outbox) addAwaitSync(message *raft.Message) {
	action := extend(&o.acquireQueue().syncs)
	action.Message = *message
	o.add(action)
}

// addSend returns the action, for the caller to set ReplicatedIndex or UnappliedCount.
func (o *outbox) addSend(storeID uint32, message *raft.Message) *Send {
	q := o.acquireQueue()
	action := extend(&q.sends)
	action.StoreID, action.Message = storeID, *message
	if message.Type == raft.MsgAppend {
		action.Message.Entries = q.copyEntries(message.Entries)
	}
	o.add(action)
	return action
}

func (o *outbox) addAnnounce(index uint64, announcement *wire.Announcement, witnesses []*wire.Member) {
	action := extend(&o.acquireQueue().announcements)
	action.Index, action.Announcement, action.Witnesses = index, announcement, witnesses
	o.add(action)
}

// addReply ignores a call that has no caller.
func (o *outbox) addReply(call rpc.IncomingCall, message *wire.Message) {
	if call.ID != 0 {
		o.add(Reply{call, message})
	}
}

func (o *outbox) addRouteReply(call rpc.IncomingCall, route *wire.Route) {
	o.addReply(call, &wire.Message{Body: &wire.Message_Route{Route: route}})
}

func (o *outbox) addError(call rpc.IncomingCall, code wire.Code, format string, arguments ...any) {
	o.addReply(call, rpc.NewError(code, format, arguments...))
}

func (o *outbox) acquireQueue() *actionQueue {
	if o.queue == nil {
		o.queue = o.pool.takeQueue()
	}
	return o.queue
}
