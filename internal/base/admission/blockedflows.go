package admission

import (
	"math"
	"time"
)

// A full batch or a deadline starts a packet before the end of the send interval. The backlog of a flow that waits for
// its own credit must do neither, or every other request would leave in a packet of its own for as long as a flood lasts.

// sumBlockedCost returns the part of the backlog that the limits of its flows hold back, or 0 if that cannot delay a packet.
func (s *Sender[T]) sumBlockedCost(now time.Duration) (cost int) {
	if now < s.getNextPacketAt() && s.queue.GetCost() >= fullBatchCost {
		for flowKey := range s.flows.credits {
			cost += s.getBlockedCost(flowKey)
		}
	}
	return cost
}

// getBlockedCost returns the backlog of the flow with flowKey beyond its credit.
func (s *Sender[T]) getBlockedCost(flowKey uint64) int {
	credit := s.flows.credits[flowKey]
	if _, waiting := s.queue.findWork(decodeFlowKey(flowKey)); credit != nil && waiting != nil {
		return max(0, waiting.cost-max(0, int(credit.window.limit)-credit.usedCost))
	}
	return 0
}

// getPacketDeadline returns the time by which work needs a packet. The oldest request of a flood is always near its deadline.
func (s *Sender[T]) getPacketDeadline(work Work) time.Duration {
	if s.blockedCost > 0 && s.getBlockedCost(work.getFlowKey()) > 0 {
		return math.MaxInt64
	}
	return work.Deadline
}
