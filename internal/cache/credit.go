package cache

import (
	"math"
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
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
}

func getBatchOwner(account uint32, ticket *admission.Ticket) batchOwner {
	if ticket.IsHeavy() {
		return batchOwner{account, true}
	}
	return batchOwner{}
}
