package admission

import "time"

// overdraftDivisor bounds an overdraft to a part of the cost in flight. It may always reach minPipelineCost.
const overdraftDivisor = 4

// serveLightAccounts keeps a flood from holding the credit of other accounts. Its requests in flight can exceed the limit
// for several round trips, as when the receiver slows down, and its backlog delays each packet until half of the limit
// is free. So once no packet has left for half of the time that a light account's request may wait, the light accounts
// get one of their own, on any free credit or else on an overdraft. An earlier one would cost a cache that lacks CPU for
// packets half of its goodput.
func (s *Sender[T]) serveLightAccounts(now time.Duration) {
	hasFlood := s.queue.GetCost() > initialPipelineCost
	if !hasFlood || s.pipeline.window.limit == 0 || now-s.lightCheckedAt < SweepInterval || now < s.getNextPacketAt() || !s.canOverdraw() {
		return
	}
	if s.lightCheckedAt = now; !s.queue.hasLateLightAccount(s.sentAt, now) {
		return
	}
	s.queue.Serve(now, func(waiting waitingItem[T], wait time.Duration) Verdict {
		switch {
		case !s.canOverdraw():
			return ResourceFull
		case !s.queue.isLightAccount(waiting.work) || !s.flows.HasCredit(waiting.work):
			return FlowBlocked
		}
		regularCost := s.regularCost
		s.sendWaiting(waiting, wait)
		s.regularCost = regularCost
		return Started
	})
}

func (s *Sender[T]) canOverdraw() bool {
	usedCost := s.getUsedCost()
	return usedCost < s.pipeline.GetLimit() || s.spentCost-max(s.regularCost, s.returnedCost) < max(minPipelineCost, usedCost/overdraftDivisor)
}

// isLightAccount reports whether the account of work, which is waiting, has a small part of the backlog.
func (q *Queue[T]) isLightAccount(work Work) bool {
	a, _ := q.findWork(work)
	r := &q.rounds[work.Class]
	return !a.isHeavyPartOf(&r.backlog, r.accountCount)
}

// hasLateLightAccount reports whether a light account has an item from after since that has used half of its time.
func (q *Queue[T]) hasLateLightAccount(since, now time.Duration) (isLate bool) {
	q.visitFlows(func(r *round[T], a *account[T], f *flow[T]) bool {
		head := &f.entries.first.value
		isLate = head.pushedAt >= since && now-head.pushedAt >= head.deadline-now && !a.isHeavyPartOf(&r.backlog, r.accountCount)
		return !isLate
	})
	return isLate
}
