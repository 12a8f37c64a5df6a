package cache

import (
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// pendingCall ends the wait of a call for credit. ticket is nil if the call is shed.
type pendingCall func(ticket *admission.Ticket, wait time.Duration)

// newSender returns the sender for a store or a cache of another cell. The admitter bounds what waits in it.
func newSender(loop event.Loop, peer *rpc.Peer) *admission.Sender[pendingCall] {
	return admission.NewSender(admission.SenderConfig[pendingCall]{
		Loop: loop, Peer: peer, MaxCost: math.MaxInt, MaxWait: admission.MaxStandingWait,
		Send: func(resume pendingCall, ticket admission.Ticket, wait time.Duration) { resume(&ticket, wait) },
		Shed: func(resume pendingCall, wait time.Duration) { resume(nil, wait) },
	})
}

// awaitCredit calls send or shed once sender has decided about work, unless the current attempt has ended by then.
func (o *operation) awaitCredit(sender *admission.Sender[pendingCall], work admission.Work, send func(admission.Ticket), shed func(shedReason)) {
	attempt := o.attempt
	o.isWaitingForCredit = true
	sender.Enqueue(work, func(ticket *admission.Ticket, wait time.Duration) {
		if o.attempt != attempt {
			if ticket != nil {
				sender.Refund(ticket)
			}
			return
		}
		o.isWaitingForCredit, o.queueWait = false, o.queueWait+wait
		if ticket != nil {
			send(*ticket)
		} else {
			shed(shedByStoreLimit)
		}
	})
}

// batchOwner is the only account of a batch for a store, or the zero value for a batch that accounts share. A store
// queues a request as a whole, so the others must not share one with an account that it is making wait.
type batchOwner struct {
	account     uint32
	isExclusive bool
	// isBackground separates the batches of the classes.
	isBackground bool
}

func (w *worker) getBatchOwner(work admission.Work, ticket *admission.Ticket) (owner batchOwner) {
	if ticket.IsHeavy() {
		owner.account, owner.isExclusive = work.Account, true
	}
	owner.isBackground = w.isSentAsBackground(work.Class)
	return owner
}

// isSentAsBackground returns wire.Message.IsBackground for work of class. A node of version 4 lacks that field.
func (w *worker) isSentAsBackground(class admission.Class) bool {
	return class == admission.ClassBackground && w.loop.GetIdentity().ClusterVersion >= clusterversion.V5
}
