package httpapi

import (
	"context"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

var (
	memoryRefusal   = rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, memoryRefusalMessage)
	overloadRefusal = rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, overloadMessage)
	// These end an operation that the backend may still execute.
	batchTimeoutReply = rpc.NewError(wire.Code_CODE_DEADLINE_EXCEEDED, "the operation had no result at the deadline of the batch")
	batchStallReply   = rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the operation's range does not answer, and the node has no memory for the batch to wait for it")
)

// maxUnchargedAge ends a batch whose stalled operations have no share for it. A slow commit or an election ends sooner.
const maxUnchargedAge = time.Second

// batch is the state of one call of Batch. The backend's loops only copy the replies, and the call's goroutine encodes them.
//
// An operation is submitted once the gate has started its part and its reply has memory. It returns that memory soon after
// its reply, so one that waits for its range holds back neither the other operations nor later batches.
type batch struct {
	operations   []batchOperation
	isBackground bool
	backend      Backend
	reservation  *reservation
	admission    batchAdmission
	// readyIndexes has the operations that wait only for memory.
	readyIndexes []int
	// progress is signalled when runningCount or pendingCount reaches 0.
	progress chan struct{}

	// mutex guards the fields below, and is taken before that of the gate. Once isClosed is set, only the counts change, and
	// operations and outcomes are nil.
	mutex     sync.Mutex
	isClosed  bool
	outcomes  []batchOutcome
	isStalled []bool
	// pendingCount counts the operations that the backend has, and runningCount those of them that have not stalled.
	pendingCount, runningCount int
	// responseBytes sums the replies and their requests, which a result can repeat.
	responseBytes int
	// unusedBytes is the part of reservation that the ended operations no longer need.
	unusedBytes int
	// freeValues is unused memory for the values of outcomes.
	freeValues []byte
}

// batchOutcome has the value of a successful get, or else a reply.
type batchOutcome struct {
	hasEnded bool
	// requestBytes is 0 until the operation is submitted.
	requestBytes int
	value        []byte
	reply        *wire.Message
}

// runOperations returns once all operations have ended, or ctx has, which must have a deadline of timeout. It reduces the
// reservation to what the results take.
func (b *batch) runOperations(ctx context.Context, timeout time.Duration) *batchResults {
	b.outcomes, b.isStalled, b.progress = make([]batchOutcome, len(b.operations)), make([]bool, len(b.operations)), make(chan struct{}, 1)
	ticket := b.reservation.getTicket()
	if ticket != nil && len(b.operations) > maxBatchCost { // The gate counts no more operations.
		b.reservation.setHolder(ticket.work)
	}
	ticket.pause()
	defer ticket.resume()
	b.readyIndexes = b.admission.offerOperations(ticket, b.operations)
	return b.close(b.waitForOperations(ctx, timeout))
}

// waitForOperations submits the operations, and returns the reply for those that have not ended.
func (b *batch) waitForOperations(ctx context.Context, timeout time.Duration) *wire.Message {
	ticker, startedAt := time.NewTicker(admission.SweepInterval), time.Now()
	defer ticker.Stop()
	for {
		for len(b.admission.decidedParts) > 0 {
			b.takePart(<-b.admission.decidedParts)
		}
		b.submitReadyOperations(timeout - time.Since(startedAt).Truncate(time.Millisecond))
		b.mutex.Lock()
		pendingCount, ticks := b.pendingCount, ticker.C
		isSubmitted := len(b.readyIndexes) == 0 && b.admission.undecidedCount == 0
		if isSubmitted && b.runningCount == 0 && pendingCount > 0 {
			b.releaseEndedOperations()
			if b.admission.tryChargeStalledBytes(b.reservation.getBytes()) {
				b.reservation.limitCountedBytes(0)
				ticks = nil
			} else if time.Since(startedAt) >= maxUnchargedAge {
				b.mutex.Unlock()
				return batchStallReply
			}
		}
		b.mutex.Unlock()
		if isSubmitted && pendingCount == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return batchTimeoutReply
		case part := <-b.admission.decidedParts:
			b.takePart(part)
		case <-b.progress:
		case <-ticks:
			b.mutex.Lock()
			b.releaseEndedOperations()
			b.mutex.Unlock()
		}
	}
}

// takePart makes the operations of part ready, or refuses them.
func (b *batch) takePart(part *batchPart) {
	if b.admission.undecidedCount--; !part.isRefused {
		b.readyIndexes = append(b.readyIndexes, part.indexes...)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range part.indexes {
		b.outcomes[index] = batchOutcome{hasEnded: true, reply: overloadRefusal}
	}
}

// submitReadyOperations leaves those without memory in readyIndexes, unless no running operation will return any.
func (b *batch) submitReadyOperations(timeout time.Duration) {
	if len(b.readyIndexes) == 0 {
		return
	}
	requests, indexes := make([]*wire.Message, 0, len(b.readyIndexes)), make([]int, 0, len(b.readyIndexes))
	gateWait := b.reservation.getTicket().getAge()
	b.mutex.Lock()
	b.shrinkReservation()
	for ; len(b.readyIndexes) > 0; b.readyIndexes = b.readyIndexes[1:] {
		index := b.readyIndexes[0]
		operation := b.operations[index]
		if operation.returnsStoredObject && !b.reservation.tryGrow(keys.MaxObjectBytes) {
			if b.runningCount > 0 {
				break
			}
			b.outcomes[index] = batchOutcome{hasEnded: true, reply: memoryRefusal}
			b.reservation.countMemoryRefusal()
			b.admission.getPart(index).endedCount++
			continue
		}
		operation.request.IsBackground, operation.request.TimeoutMilliseconds = b.isBackground, uint32(max(1, timeout.Milliseconds()))
		operation.request.QueueWaitMilliseconds = uint32(gateWait.Milliseconds())
		requests, indexes = append(requests, operation.request), append(indexes, index)
		b.outcomes[index].requestBytes = operation.request.SizeVT()
		b.pendingCount++
		b.runningCount++
	}
	b.mutex.Unlock()
	if len(requests) > 0 {
		b.backend.SubmitAll(requests, func(requestIndex int, reply *wire.Message) { b.recordReply(indexes[requestIndex], reply) },
			func(requestIndex int, destination uint32) bool { return b.tryStall(indexes[requestIndex], destination) })
	}
}

func (b *batch) recordReply(index int, reply *wire.Message) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	part := b.admission.getPart(index)
	part.ticket.recordGrant(reply)
	if !b.isClosed {
		replyBytes := b.copyReply(&b.outcomes[index], reply)
		b.responseBytes += replyBytes + b.outcomes[index].requestBytes
		b.unusedBytes += b.operations[index].getMaxBytes() - endedOperationBytes - replyBytes
	}
	if b.pendingCount--; !b.isStalled[index] {
		part.endedCount++
		b.countRunningEnd()
	} else if b.pendingCount == 0 {
		b.signalProgress()
	}
}

// copyReply ends outcome, and returns the size of its copy.
func (b *batch) copyReply(outcome *batchOutcome, reply *wire.Message) (byteCount int) {
	get := reply.GetGetReply()
	if outcome.hasEnded = true; get == nil {
		outcome.reply = reply.CloneVT()
		return reply.SizeVT()
	}
	if length := len(get.Value); length > len(b.freeValues) {
		b.freeValues = make([]byte, max(length, min(length*b.pendingCount, maxValueChunkBytes)))
	}
	outcome.value, b.freeValues = b.freeValues[:len(get.Value)], b.freeValues[len(get.Value):]
	return copy(outcome.value, get.Value)
}

// tryStall is the admission.StallFunc of the operation with index.
func (b *batch) tryStall(index int, destination uint32) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed && !b.isStalled[index] && b.admission.tryStall(index, destination, b.operations[index].getMaxBytes()) {
		b.isStalled[index] = true
		b.countRunningEnd()
	}
	return b.isStalled[index] && !b.isClosed
}

func (b *batch) countRunningEnd() {
	if b.runningCount--; b.runningCount == 0 {
		b.signalProgress()
	}
}

func (b *batch) signalProgress() {
	select {
	case b.progress <- struct{}{}:
	default:
	}
}

// releaseEndedOperations and shrinkReservation need the mutex.
func (b *batch) releaseEndedOperations() {
	b.shrinkReservation()
	b.admission.releaseEndedOperations()
}

func (b *batch) shrinkReservation() {
	b.reservation.shrink(b.unusedBytes)
	b.unusedBytes = 0
}

// close ends the remaining operations with reply. The backend's callbacks keep b, but not the results.
func (b *batch) close(reply *wire.Message) *batchResults {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	results, pendingBytes := &batchResults{b.operations, b.outcomes, b.responseBytes}, 0
	for index := range b.outcomes {
		if outcome := &b.outcomes[index]; !outcome.hasEnded {
			if outcome.reply = reply; outcome.requestBytes > 0 {
				pendingBytes += b.operations[index].getMaxBytes() + outcome.requestBytes
			}
		}
	}
	b.isClosed, b.operations, b.outcomes, b.freeValues = true, nil, nil, nil
	b.shrinkReservation()
	if b.admission.close(); b.pendingCount == 0 {
		return results
	}
	// The backend works on, so the memory stays reserved until it replies.
	detached := b.reservation.split(pendingBytes)
	b.reservation = nil // It refers to the call's buffers and results.
	go func() {
		for isPending := true; isPending; {
			<-b.progress
			b.mutex.Lock()
			isPending = b.pendingCount > 0
			b.mutex.Unlock()
		}
		detached.resize(0)
	}()
	return results
}
