package httpapi

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

// tryStall moves the memory of t to the share of destination. It fails if the caller has left. In any case t returns the
// memory for its reply, which reserveLateReply then reserves.
func (t *ticket) tryStall(destination uint32) bool {
	if t == nil {
		return true
	}
	g := t.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if t.state.Load() == ticketEnded {
		return false
	}
	t.hasReleasedReply = true
	if replyBytes := int(t.reservedReplyBytes.Swap(0)); replyBytes > 0 {
		t.lease.Release(replyBytes)
		released := admission.Holding{Holder: t.memory.Holder, Cost: min(replyBytes, t.memory.Cost)}
		g.memory.Release(released)
		t.memory.Cost -= released.Cost
	}
	return t.memory.IsStalled || t.tryStallHolding(&t.memory, destination, t.memory.Cost)
}

// reserveLateReply reports whether the call of t may keep reply. Thousands of stalled calls can be answered at once, long
// before their goroutines run. The reply to a write is always kept.
func (t *ticket) reserveLateReply(reply *wire.Message) bool {
	if t == nil || t.reservedReplyBytes.Load() > 0 || reply.GetListReply() == nil && reply.GetGetReply() == nil {
		return true
	}
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	byteCount := reply.SizeVT()
	if t.state.Load() == ticketEnded || !t.lease.TryReserve(byteCount) {
		return false
	}
	t.reservedReplyBytes.Store(int32(byteCount))
	return true
}

// tryStallHolding is FairBudget.TryStall for memory of t. It needs the gate's mutex.
func (t *ticket) tryStallHolding(holding *admission.Holding, destination uint32, byteCount int) bool {
	// The connection holds that memory already.
	return t.hasConnectionShare(admission.Holding{Holder: holding.GetStalledHolder(destination)}) && t.gate.memory.TryStall(holding, destination, byteCount)
}

// hasConnectionShare reports whether holding leaves memory to the other accounts on the connection of t. That can have less
// than the gate, because other connections and the native protocol use the same budget. It needs the gate's mutex.
func (t *ticket) hasConnectionShare(holding admission.Holding) bool {
	freeBytes, isUncontended := t.lease.TryReserveUncontended(0)
	return isUncontended || t.gate.memory.HasShare(holding, freeBytes-t.gate.marginBytes)
}
