package admission

import (
	"cmp"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// packetCost is what a write to the connection costs besides its requests.
	packetCost = 8
	// A batch of fullBatchCost leaves without regard to the send interval. A flow with heavyFlowCost in flight is heavy.
	fullBatchCost, heavyFlowCost = 16 * packetCost, 16
	// A packet's own interval differs from the send interval by up to intervalJitterPercent.
	intervalJitterPercent = 25
	// maxSendInterval bounds the send interval that timeouts cause.
	maxSendInterval = 1500 * time.Millisecond
	// A round trip includes up to ownIterationCount iterations of the sender's loop, which no credit can shorten.
	ownIterationCount = 3
	// replySmoothing is the inverse weight of a reply in Sender.replyBytes.
	replySmoothing = 4
)

// Caller is the part of rpc.Peer that a Sender needs.
type Caller interface {
	TryPing(done func(reply *wire.Message))
	IsIdle() bool
	GetPathRoundTrip() time.Duration
	GetLoopLateness() time.Duration
}

// SenderConfig configures a Sender.
type SenderConfig[T any] struct {
	Loop event.Loop
	Peer Caller
	// MaxCost, MaxWait and Shed are the arguments of NewQueue.
	MaxCost int
	MaxWait time.Duration
	Shed    func(item T, wait time.Duration)
	// Send sends an item that has waited, and later passes ticket to Settle or Refund.
	Send func(item T, ticket Ticket, wait time.Duration)
	// IgnoresSendInterval makes the sender hold no request for the sake of larger packets.
	IgnoresSendInterval bool
}

// Sender spends the credit of one outbound connection, and queues the requests for which there is none.
//
// The connection's credit bounds what the receiver has not read yet. It returns with the reply to any later request,
// so a lost datagram or a request that waits for a leader holds none, and a timeout returns none. A flow that has waited
// in a Queue of the receiver gets a limit of its own, which counts its requests until their replies.
type Sender[T any] struct {
	// OnWait, if set, gets the round trip of each packet, less that of the idle path and the receiver's held time.
	OnWait func(wait time.Duration)
	// GetLocalWait, if set, returns how long packets now wait on the sender's own machine. No credit can shorten that.
	GetLocalWait func() time.Duration
	// GetOwnSendInterval, if set, returns the least time between two packets that the sender's own machine needs.
	GetOwnSendInterval func() time.Duration

	config SenderConfig[T]
	queue  *Queue[waitingItem[T]]
	// server runs serve at the end of an iteration, and timer after SweepInterval.
	server, timer *event.Trigger

	pipeline Pipeline
	// spentCost and returnedCost are cumulative. Their difference is in flight.
	spentCost, returnedCost int
	// regularCost is the spentCost of the last request that serveLightAccounts has not sent. That has last looked for
	// late accounts at lightCheckedAt.
	regularCost    int
	lightCheckedAt time.Duration
	// ticketCount counts the tickets that have been neither settled nor refunded.
	ticketCount int
	// aloneCost is the spentCost of the last request whose latency shows the distance.
	aloneCost int
	// sentAt is the iteration of the latest packet, and returnedAt that of the latest return of credit.
	sentAt, returnedAt time.Duration
	// roundTrip is that of the latest reply, without the time for which the receiver has held it.
	roundTrip time.Duration
	// sendInterval is the least time between two packets: that of the latest grant, or more after the timeout at backedOffAt.
	sendInterval, backedOffAt time.Duration
	// intervalPercent scales sendInterval after each packet at random, or all senders would come to send at once.
	intervalPercent int
	// sampledPacketAt is the sentAt of the latest packet for which OnWait was called.
	sampledPacketAt time.Duration
	// replyBytes is the moving average of the size of a reply, by the kind of its request. That size costs credit too.
	replyBytes [kindCount]int

	// blockedCost is the result of sumBlockedCost while serve runs, and otherwise 0.
	blockedCost int

	flows       FlowLimits
	flowSweeper *event.Trigger
}

type waitingItem[T any] struct {
	work Work
	item T
}

// Ticket is the credit that one request has spent.
type Ticket struct {
	passage Passage
	sentAt  time.Duration
	// spentCost is that of the Sender, including this request.
	spentCost int
	flow      FlowTicket
	kind      uint8
}

// IsHeavy reports whether the receiver is making the request's flow wait. The request should then not share a
// message with those of other accounts.
func (t *Ticket) IsHeavy() bool {
	return t.flow.credit != nil && t.flow.credit.usedCost >= heavyFlowCost
}

// NewSender returns a sender with the initial credit.
func NewSender[T any](config SenderConfig[T]) *Sender[T] {
	s := &Sender[T]{config: config}
	s.queue = NewQueue(config.MaxCost, config.MaxWait, func(shed waitingItem[T], wait time.Duration) { config.Shed(shed.item, wait) })
	s.server, s.timer = event.NewTrigger(config.Loop, s.serve), event.NewTrigger(config.Loop, s.serve)
	s.flowSweeper = event.NewTrigger(config.Loop, s.sweepFlows)
	return s
}

// LowerInitialCredit is for a receiver with many senders, whose initial credits would add up to a long queue. It has no
// effect after the first reply.
func (s *Sender[T]) LowerInitialCredit() {
	s.pipeline.window.limit = cmp.Or(s.pipeline.window.limit, minPipelineCost)
}

// IsEmpty reports whether no request waits.
func (s *Sender[T]) IsEmpty() bool { return s.queue.IsEmpty() }

// IsIdle reports whether no request waits or holds a ticket.
func (s *Sender[T]) IsIdle() bool { return s.IsEmpty() && s.ticketCount == 0 }

// TrySpend reports whether work may be sent at once. If so, the caller later passes ticket to Settle or Refund.
func (s *Sender[T]) TrySpend(work Work) (ticket Ticket, isSpent bool) {
	if !s.queue.IsEmpty() || s.checkCredit(work) != Started {
		return Ticket{}, false
	}
	return s.spend(work), true
}

// TrySpendEarly is like TrySpend, for work that is worth a packet before the end of the send interval. The waiting
// requests join that packet.
func (s *Sender[T]) TrySpendEarly(work Work) (ticket Ticket, isSpent bool) {
	work.Deadline = 0
	if s.checkCredit(work) != Started {
		return Ticket{}, false
	}
	s.scheduleService()
	return s.spend(work), true
}

// Enqueue passes item to Send or Shed, at the end of this iteration or later.
func (s *Sender[T]) Enqueue(work Work, item T) {
	s.queue.Push(work, waitingItem[T]{work, item}, s.config.Loop.Now())
	s.server.Schedule()
}

// GetSendInterval returns the least time between two packets.
func (s *Sender[T]) GetSendInterval() time.Duration { return s.sendInterval }

// GetSilence returns for how long credit has been in flight without any returning. Unlike the silence of the peer, it continues
// through the late replies to earlier requests.
func (s *Sender[T]) GetSilence() time.Duration {
	if s.getUsedCost() == 0 || s.config.Peer.IsIdle() {
		return 0
	}
	return s.config.Loop.Now() - s.returnedAt
}

// IsFlowWaiting reports whether the flow of work has enough requests for its limit to hold some back.
func (s *Sender[T]) IsFlowWaiting(work Work) bool {
	f := s.flows.find(work)
	return f != nil && (float64(f.usedCost) >= min(f.window.limit, heavyFlowCost) || s.queue.GetBacklog(work) != BacklogEmpty)
}

// Peek returns the waiting item that has the next turn. There must be one.
func (s *Sender[T]) Peek() T { return s.queue.Peek().item }

// Extract removes and returns the waiting items for which isSelected holds.
func (s *Sender[T]) Extract(isSelected func(item T) bool) (items []T) {
	for _, waiting := range s.queue.Extract(func(waiting waitingItem[T]) bool { return isSelected(waiting.item) }) {
		items = append(items, waiting.item)
	}
	return items
}

func (s *Sender[T]) getUsedCost() int { return s.spentCost - s.returnedCost }

func (s *Sender[T]) getNextPacketAt() time.Duration {
	return s.sentAt + s.sendInterval*time.Duration(s.intervalPercent)/100
}

func (s *Sender[T]) checkCredit(work Work) Verdict {
	if !s.hasCredit(s.getPacketDeadline(work)) {
		return ResourceFull
	}
	if !s.flows.HasCredit(work) {
		return FlowBlocked
	}
	return Started
}

// hasCredit starts a packet only with credit for the whole backlog or half of the limit, so that packets stay large.
func (s *Sender[T]) hasCredit(deadline time.Duration) bool {
	now, limit, backlog := s.config.Loop.Now(), s.pipeline.GetLimit(), s.queue.GetCost()
	freeCost := limit - s.getUsedCost()
	if now == s.sentAt {
		return freeCost > 0
	}
	dueAt := s.getNextPacketAt()
	isDue := now >= dueAt || min(backlog-s.blockedCost, freeCost) >= fullBatchCost || deadline <= dueAt+SweepInterval ||
		packetCost+backlog <= freeCost && s.queue.hasDeadlineBefore(now+2*SweepInterval)
	return isDue && freeCost >= min(packetCost+backlog, packetCost+limit/2, limit)
}

func (s *Sender[T]) getReplyCost(work Work) int {
	return s.replyBytes[work.Lane%kindCount] / BytesPerCost
}

func (s *Sender[T]) spend(work Work) Ticket {
	now, cost := s.config.Loop.Now(), work.Cost+s.getReplyCost(work)
	isIdle, isSmall := s.getUsedCost() == 0, cost == 1
	if isIdle {
		s.returnedAt = now
	}
	if now == s.sentAt && !isSmall {
		s.aloneCost = 0 // The latency of a large packet shows the bandwidth.
	}
	if now != s.sentAt {
		s.sentAt, s.intervalPercent, cost = now, 100, cost+packetCost
		if s.sendInterval > 0 {
			s.intervalPercent += s.config.Loop.Rand().IntN(2*intervalJitterPercent+1) - intervalJitterPercent
		}
	}
	s.spentCost += cost
	s.regularCost = s.spentCost
	s.ticketCount++
	// With a backlog, the latency shows the queue that has caused it, unless the limit can fall no further.
	if isIdle && isSmall && (s.queue.IsEmpty() || s.pipeline.GetLimit() <= minPipelineCost) {
		s.aloneCost = s.spentCost
	}
	return Ticket{
		passage: Passage{Cost: int32(cost), UsedCost: int32(s.getUsedCost())},
		sentAt:  now, spentCost: s.spentCost, flow: s.flows.Spend(work), kind: uint8(work.Lane % kindCount),
	}
}

// Refund ends a request that was not sent after all.
func (s *Sender[T]) Refund(ticket *Ticket) {
	s.ticketCount--
	ticket.flow.Refund()
	if ticket.spentCost-int(ticket.passage.Cost) == s.returnedCost {
		s.returnedCost = ticket.spentCost // Otherwise the next reply or probe returns it.
	}
	s.scheduleService()
}

// Settle ends a request with the grant of its reply.
func (s *Sender[T]) Settle(ticket *Ticket, grant Grant) {
	now := s.config.Loop.Now()
	if grant.isDelivered {
		if grant.heldTime > 0 || grant.isSuccess {
			s.adjustPipeline(ticket, grant, now)
		}
		if grant.isSuccess {
			s.replyBytes[ticket.kind] += (grant.replyBytes - s.replyBytes[ticket.kind]) / replySmoothing
		}
		s.returnCredit(ticket.spentCost)
	} else if ticket.spentCost > s.returnedCost { // Nothing that was sent since has been answered either.
		s.pipeline.RecordLatency(Passage{Cost: ticket.passage.Cost, UsedCost: ticket.passage.UsedCost}, s.getUsedCost(), now-ticket.sentAt, now)
		s.backOff(ticket, now)
	}
	s.ticketCount--
	if !grant.isDelivered {
		ticket.flow.Refund()
	} else if s.flows.Settle(ticket.flow, grant.queueWait, now) {
		s.flowSweeper.ScheduleAfter(standingInterval)
	}
	s.scheduleService()
}

func (s *Sender[T]) adjustPipeline(ticket *Ticket, grant Grant, now time.Duration) {
	passage := ticket.passage
	// Version 4 does not say how long it has held a request, and a commit can take that long.
	s.roundTrip = max(0, now-ticket.sentAt-cmp.Or(grant.heldTime, maxBaseLatency))
	var localWait time.Duration
	if s.GetLocalWait != nil && s.GetLocalWait() > 2*pipelineTarget { // A shorter one is common, and takes little credit.
		localWait = s.GetLocalWait()
	}
	wait := max(0, s.roundTrip-s.config.Peer.GetPathRoundTrip()-max(localWait, ownIterationCount*s.config.Peer.GetLoopLateness()))
	if !s.config.IgnoresSendInterval && ticket.sentAt > s.backedOffAt {
		if s.sendInterval = grant.sendInterval; s.GetOwnSendInterval != nil {
			s.sendInterval = max(s.sendInterval, s.GetOwnSendInterval())
		}
	}
	if s.OnWait != nil && ticket.sentAt > s.sampledPacketAt {
		s.sampledPacketAt = ticket.sentAt
		s.OnWait(s.roundTrip - s.config.Peer.GetPathRoundTrip())
	}
	if grant.queueWait > queueTarget { // More credit would only lengthen that queue.
		passage.Cost = 0
	}
	passage.IsAlone = ticket.spentCost == s.aloneCost && grant.sendInterval == 0
	s.pipeline.RecordLatency(passage, s.getUsedCost(), wait, now)
	s.queue.batchDelay = s.sendInterval + 2*(s.pipeline.baseLatency+s.config.Peer.GetPathRoundTrip()+localWait)
}

// backOff doubles the send interval once for all requests that time out together, which a mere pause also causes.
func (s *Sender[T]) backOff(ticket *Ticket, now time.Duration) {
	if ticket.sentAt > s.backedOffAt && !s.config.IgnoresSendInterval {
		s.backedOffAt, s.sendInterval = now, min(max(2*s.sendInterval, MaxStandingWait), maxSendInterval)
	}
}

func (s *Sender[T]) sweepFlows() {
	if s.flows.Sweep(s.config.Loop.Now()); !s.flows.IsEmpty() {
		s.flowSweeper.ScheduleAfter(standingInterval)
	}
}

func (s *Sender[T]) returnCredit(spentCost int) {
	if spentCost > s.returnedCost {
		s.returnedCost, s.returnedAt = spentCost, s.config.Loop.Now()
	}
}

func (s *Sender[T]) scheduleService() {
	if !s.queue.IsEmpty() {
		s.server.Schedule()
	}
}

func (s *Sender[T]) serve() {
	now, isFull := s.config.Loop.Now(), false
	if s.config.Peer.IsIdle() && now != s.sentAt {
		s.returnCredit(s.spentCost) // All have timed out, and the peer is not silent, or it would owe the reply to a ping.
	}
	s.blockedCost = s.sumBlockedCost(now)
	s.queue.Serve(now, func(waiting waitingItem[T], wait time.Duration) Verdict {
		verdict := s.checkCredit(waiting.work)
		if isFull = verdict == ResourceFull; verdict == Started {
			s.sendWaiting(waiting, wait)
		}
		return verdict
	})
	if s.blockedCost = 0; isFull {
		s.serveLightAccounts(now)
	}
	if s.queue.IsEmpty() {
		return
	}
	if delay := s.getNextPacketAt() - now; delay > 0 && delay < SweepInterval {
		s.timer.ScheduleAfter(delay)
	}
	s.timer.ScheduleAfter(SweepInterval)
	if isFull && s.getUsedCost() > 0 && now-s.returnedAt >= SweepInterval+2*s.roundTrip+s.sendInterval {
		s.sendProbe()
	}
}

func (s *Sender[T]) sendWaiting(waiting waitingItem[T], wait time.Duration) {
	reply := waiting.work // Otherwise a flow with large replies would take most of the credit.
	reply.Cost = s.getReplyCost(reply)
	s.queue.Charge(reply)
	s.config.Send(waiting.item, s.spend(waiting.work), wait)
}

// sendProbe learns whether the receiver has read the requests in flight, which may be lost or wait for a leader.
func (s *Sender[T]) sendProbe() {
	spentCost := s.spentCost
	s.config.Peer.TryPing(func(reply *wire.Message) {
		if ReadGrant(reply).isDelivered {
			s.returnCredit(spentCost)
			s.scheduleService()
		}
	})
}
