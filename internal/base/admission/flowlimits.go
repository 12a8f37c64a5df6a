package admission

import (
	"maps"
	"math"
	"time"
)

// A flow has a limit until it has not been late for flowLifetime, and at most maxFlowCount flows have one.
const flowLifetime, maxFlowCount = time.Second, 1024

// FlowLimits is the credit of the flows that have waited in a Queue of their receiver. It counts the requests of such a
// flow until their replies. Other flows have no limit. The zero value is empty.
type FlowLimits struct{ credits map[uint64]*flowCredit }

type flowCredit struct {
	window window
	// usedCost counts the requests since the flow has had this record.
	usedCost int
	lateAt   time.Duration
}

// FlowTicket is the credit that one request has spent.
type FlowTicket struct {
	key    uint64
	cost   int
	credit *flowCredit // nil if the flow had no limit
}

// IsEmpty reports whether no flow has a limit. Otherwise the owner must call Sweep several times per second.
func (l *FlowLimits) IsEmpty() bool { return len(l.credits) == 0 }

func (l *FlowLimits) find(work Work) *flowCredit {
	if l.IsEmpty() {
		return nil
	}
	return l.credits[work.getFlowKey()]
}

// HasCredit reports whether the flow of work may send another request.
func (l *FlowLimits) HasCredit(work Work) bool {
	f := l.find(work)
	return f == nil || float64(f.usedCost) < f.window.limit
}

// Spend counts work until the caller settles or refunds the ticket.
func (l *FlowLimits) Spend(work Work) FlowTicket {
	ticket := FlowTicket{work.getFlowKey(), work.Cost, l.find(work)}
	if ticket.credit != nil {
		ticket.credit.usedCost += work.Cost
	}
	return ticket
}

// Refund ends a request without a reply.
func (t FlowTicket) Refund() {
	if t.credit != nil {
		t.credit.usedCost -= t.cost
	}
}

// Settle ends a request that has waited for queueWait at its receiver. It reports whether its flow has been added.
func (l *FlowLimits) Settle(ticket FlowTicket, queueWait, now time.Duration) (isAdded bool) {
	ticket.Refund()
	switch f, isLate := ticket.credit, queueWait > queueTarget; {
	case f != nil:
		if f.window.adjust(ticket.cost, f.usedCost+ticket.cost, queueWait, queueTarget, now, 1); isLate {
			f.lateAt = now
		}
	case isLate && l.credits[ticket.key] == nil && len(l.credits) < maxFlowCount:
		if l.credits == nil {
			l.credits = map[uint64]*flowCredit{}
		}
		l.credits[ticket.key] = &flowCredit{window: window{limit: math.MaxInt32}, lateAt: now}
		return true
	}
	return false
}

// Sweep ends the limits that are no longer needed.
func (l *FlowLimits) Sweep(now time.Duration) {
	maps.DeleteFunc(l.credits, func(_ uint64, f *flowCredit) bool {
		isUnlimited := f.window.limit == math.MaxInt32
		return now-f.lateAt >= flowLifetime && float64(2*f.usedCost) < f.window.limit || isUnlimited && f.usedCost == 0 && now-f.lateAt >= standingInterval
	})
}
