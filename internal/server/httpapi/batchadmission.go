package httpapi

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/intmap"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

// One stalled batch counts for at most maxStalledBatchPercent of what the gate admits from a lone account. So the largest can wait
// beside other calls, but not two of them.
const maxStalledBatchPercent = 60

// batchAdmission is what the operations of a batch hold of the gate. Each counts for its own account, and once it has
// stalled, for its own destination. All methods but offerOperations need the mutex of the batch.
type batchAdmission struct {
	// ticket is that of the call. It is nil for a server without a gate.
	ticket *ticket
	// whole has all operations if they count against ticket. Otherwise partIndexes has the index in parts of each.
	whole       batchPart
	parts       []batchPart
	partIndexes []int
	// decidedParts gets each of parts once the gate has started or refused it. undecidedCount counts those that it has yet to yield.
	decidedParts   chan *batchPart
	undecidedCount int
	// stalled is empty until an operation stalls. Its first element is the rest of the call, which that keeps waiting.
	stalled []admission.Holding
}

// batchPart is the operations of one account in a batch. It implements unary.Call.
type batchPart struct {
	ticket  *ticket
	indexes []int
	decided chan<- *batchPart
	// isRefused is set before the part is sent to decided.
	isRefused bool
	// endedCount counts the operations that have ended, and for which ticket still has memory.
	endedCount int
}

func (p *batchPart) Start(unary.Ticket) { p.decided <- p }

func (p *batchPart) Refuse(*unary.Response) {
	p.isRefused = true
	p.decided <- p
}

// offerOperations returns the indexes of the operations that callTicket covers, and offers the others to its gate.
func (a *batchAdmission) offerOperations(callTicket *ticket, operations []batchOperation) (coveredIndexes []int) {
	a.ticket = callTicket
	indexes := make([]int, len(operations))
	if callTicket == nil || !callTicket.hasSeveralAccounts {
		if a.whole.ticket = callTicket; callTicket != nil {
			callTicket.operationCount = len(operations)
		}
		for index := range indexes {
			indexes[index] = index
		}
		return indexes
	}
	demands := a.divideOperations(operations)
	a.parts, a.decidedParts, a.undecidedCount = make([]batchPart, len(demands)), make(chan *batchPart, len(demands)), len(demands)
	tickets, g := make([]ticket, len(demands)), callTicket.gate
	for index, d := range demands {
		tickets[index] = ticket{demand: d, gate: g, conn: callTicket.conn, call: &a.parts[index], offeredAt: callTicket.offeredAt}
		tickets[index].state.Store(ticketPaused)
		a.parts[index], indexes = batchPart{ticket: &tickets[index], indexes: indexes[:0:d.operationCount], decided: a.decidedParts}, indexes[d.operationCount:]
	}
	for index := range operations {
		part := a.getPart(index)
		part.indexes = append(part.indexes, index)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Since(g.origin)
	for index := range tickets {
		if t, backlog := &tickets[index], g.queue.GetBacklog(tickets[index].work); backlog == admission.BacklogFull {
			g.refusals.reportRefusal(&t.demand)
			t.call.Refuse(nil)
		} else {
			g.startOrEnqueue(t, t.work, backlog, now)
		}
	}
	return nil
}

// divideOperations sets partIndexes, and returns the demand of each part.
func (a *batchAdmission) divideOperations(operations []batchOperation) (demands []demand) {
	a.partIndexes = make([]int, len(operations))
	var partNumbers intmap.Map[int] // 1 more than the index
	for index, operation := range operations {
		m := method.Find(operation.request)
		target := m.GetTarget(operation.request)
		work := admission.Work{Account: hashAccountName(target.Account, target.Bucket), Lane: uint32(m.Kind), Class: a.ticket.work.Class}
		if m.IsBackground(operation.request) {
			work.Class = admission.ClassBackground
		}
		key := uint64(work.Account)<<32 | uint64(work.Lane)<<8 | uint64(work.Class)
		number := partNumbers.Get(key)
		if number == 0 {
			demands = append(demands, demand{work: work, lease: a.ticket.lease, ownsConnection: a.ticket.ownsConnection})
			number = len(demands)
			partNumbers.Set(key, number)
		}
		d := &demands[number-1]
		if d.operationCount++; d.work.Cost < maxBatchCost {
			d.work.Cost++
			d.operationBytes += operation.getMaxBytes()
			d.runningBytes = d.operationBytes
		}
		a.partIndexes[index] = number - 1
	}
	return demands
}

func (a *batchAdmission) getPart(operationIndex int) *batchPart {
	if a.parts == nil {
		return &a.whole
	}
	return &a.parts[a.partIndexes[operationIndex]]
}

// getOperationMemory returns what t holds for count of its operations. Like removeOperations, it needs the gate's mutex.
func (t *ticket) getOperationMemory(count int) admission.Holding {
	return admission.Holding{Holder: t.memory.Holder, Cost: min(t.operationBytes*count/t.operationCount, t.memory.Cost)}
}

// removeOperations follows the release of byteCount, the memory of count operations.
func (t *ticket) removeOperations(count, byteCount int) {
	t.operationCount, t.operationBytes, t.memory.Cost = t.operationCount-count, t.operationBytes-byteCount, t.memory.Cost-byteCount
}

// releaseEndedOperations returns the memory of the operations that have ended, and the credit of the parts that have.
func (a *batchAdmission) releaseEndedOperations() {
	if a.ticket == nil {
		return
	}
	g := a.ticket.gate
	g.mutex.Lock()
	defer g.resumeQueue()
	a.whole.releaseEndedOperations()
	for index := range a.parts {
		if part := &a.parts[index]; part.releaseEndedOperations() {
			part.ticket.release()
		}
	}
}

func (p *batchPart) releaseEndedOperations() (hasEnded bool) {
	if t := p.ticket; p.endedCount > 0 {
		memory := t.getOperationMemory(p.endedCount)
		t.gate.memory.Release(memory)
		t.removeOperations(p.endedCount, memory.Cost)
		p.endedCount = 0
		return t.operationCount == 0
	}
	return false
}

// tryStall moves the operation with index, which holds byteCount bytes, to the share of destination. The first takes the
// rest of the call along.
func (a *batchAdmission) tryStall(index int, destination uint32, byteCount int) bool {
	if a.ticket == nil {
		return true
	}
	g := a.ticket.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(a.stalled) == 0 {
		rest := admission.Holding{Holder: a.ticket.memory.Holder, Cost: max(0, a.ticket.memory.Cost-a.ticket.operationBytes)}
		if !a.ticket.tryStallHolding(&rest, destination, rest.Cost) {
			return false
		}
		a.ticket.memory.Cost, a.stalled = a.ticket.memory.Cost-rest.Cost, append(a.stalled, rest)
	}
	t := a.getPart(index).ticket
	memory := t.getOperationMemory(1)
	runningBytes := memory.Cost
	if !t.tryStallHolding(&memory, destination, byteCount) {
		return false
	}
	t.removeOperations(1, runningBytes)
	a.stalled = append(a.stalled, memory)
	return true
}

// tryChargeStalledBytes makes the stalled shares hold totalBytes, the true memory of a call that waits only for stalled
// operations. It changes nothing if they have no space for that.
func (a *batchAdmission) tryChargeStalledBytes(totalBytes int) bool {
	if len(a.stalled) == 0 {
		return true
	}
	g := a.ticket.gate
	missing := admission.Holding{Holder: a.stalled[0].Holder, Cost: min(totalBytes, g.memory.GetUncontendedCapacity()*maxStalledBatchPercent/100)}
	for _, holding := range a.stalled {
		missing.Cost -= holding.Cost
	}
	if missing.Cost <= 0 {
		return true
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isCharged := g.memory.TryAcquire(missing)
	if isCharged {
		a.stalled[0].Cost += missing.Cost
	}
	return isCharged
}

// close releases all but the call's own ticket.
func (a *batchAdmission) close() {
	if len(a.parts)+len(a.stalled) == 0 {
		return
	}
	g := a.ticket.gate
	g.mutex.Lock()
	defer g.resumeQueue()
	for _, holding := range a.stalled {
		g.memory.Release(holding)
	}
	if a.undecidedCount > 0 {
		g.queue.Extract(func(t *ticket) bool {
			part, isPart := t.call.(*batchPart)
			return isPart && part.decided == a.decidedParts
		})
	}
	for index := range a.parts {
		if t := a.parts[index].ticket; t.hasStarted {
			t.release()
		}
	}
}
