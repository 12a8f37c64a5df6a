package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	// maxWriteBatchBytes closes a WriteRequest. A store answers nothing while one arrives, so behind a slow link
	// a large one would make it seem unresponsive, and its writes would be sent again.
	maxWriteBatchBytes = 64 << 10
	// writeOverheadBytes is at least the encoded size of a write without its key and body.
	writeOverheadBytes = 80
	// writeGracePeriod is how long after its deadline the reply to a write or a forwarded request still returns credit.
	writeGracePeriod = 5 * time.Second
)

// writer sends each range's leader one WriteRequest per iteration, or on a crowded loop one per proposal round.
type writer struct {
	loop    event.Loop
	router  *router
	load    *loadMeter
	flusher *event.Trigger
	open    []*writeBatch
	pool    pool[writeBatch]
}

type writeBatch struct {
	target  *rangeState
	store   *storeClient
	waiters []writeHandle // one per write, once the batch is sent

	owner batchOwner
	// previous is the batch that this iteration has opened for target before, or nil.
	previous                 *writeBatch
	sizeBytes, previousCount int

	request wire.WriteRequest
	message wire.Message
	onReply func(reply *wire.Message)
	// These back waiters and the writes of request, if they are large enough.
	waiterStorage [2]writeHandle
	writeStorage  [2]*wire.Write
}

// writeHandle refers to one attempt of a write.
type writeHandle struct {
	write   *write
	attempt uint64
	// ticket is settled even after the attempt has been abandoned.
	ticket admission.Ticket
}

func (h writeHandle) isCurrent() bool { return h.write.attempt == h.attempt }

func (h writeHandle) prefetch() { prefetch.ForWrite(h.write) }

func newWriter(loop event.Loop, router *router, load *loadMeter, config *Config) *writer {
	w := &writer{loop: loop, router: router, load: load, pool: newPool[writeBatch](config)}
	w.flusher = event.NewTrigger(loop, w.flushBatches)
	return w
}

// enqueueWrite sends pending to its store once there is credit, and later calls its handleResult or
// handleFailure. If the wait for credit is too long, it calls handleShed instead.
func (w *writer) enqueueWrite(pending *write) {
	work, store := pending.getStoreWork(), pending.store
	if ticket, isSpent := store.sender.TrySpend(work); isSpent {
		w.addToBatch(pending, ticket)
		return
	}
	pending.awaitCredit(store.sender, work, func(ticket admission.Ticket) { w.addToBatch(pending, ticket) }, pending.handleShed)
}

func (w *writer) addToBatch(pending *write, ticket admission.Ticket) {
	owner := pending.worker.getBatchOwner(pending.getWork(0), &ticket)
	batch := pending.target.findOpenWrite(pending.store, owner)
	if batch == nil || batch.sizeBytes >= maxWriteBatchBytes || batch.previousCount == admission.MaxCopyingWrites {
		batch = w.openBatch(pending.target, pending.store, owner)
	}
	w.load.writeCount++
	batch.waiters = append(batch.waiters, writeHandle{pending, pending.attempt, ticket})
	batch.sizeBytes += writeOverheadBytes + writeop.CountBytes(&pending.encoded)
	if writeop.Decode(&pending.encoded).GetCost().CopiesPrevious {
		batch.previousCount++
	}
}

// findOpenWrite returns the latest batch of this iteration for store and owner, or nil.
func (s *rangeState) findOpenWrite(store *storeClient, owner batchOwner) *writeBatch {
	batch := s.openWrite
	for batch != nil && (batch.store != store || batch.owner != owner) {
		batch = batch.previous
	}
	return batch
}

func (w *writer) openBatch(target *rangeState, store *storeClient, owner batchOwner) *writeBatch {
	batch := w.pool.take()
	if batch.onReply == nil {
		batch.waiters, batch.request.Writes = batch.waiterStorage[:0], batch.writeStorage[:0]
		batch.message.Body = &wire.Message_WriteRequest{WriteRequest: &batch.request}
		batch.onReply = func(reply *wire.Message) { w.handleReply(batch, reply) }
	}
	batch.target, batch.store, batch.request.RangeId = target, store, target.tag.RangeID
	batch.sizeBytes, batch.previousCount, batch.message.IsBackground = 0, 0, owner.isBackground
	batch.owner, batch.previous, target.openWrite = owner, target.openWrite, batch
	w.open = append(w.open, batch)
	if w.load.isCrowded {
		w.flusher.ScheduleAfter(batching.GetWriteDelay(w.loop.WallTime(), w.load.isFlooded))
	} else {
		w.flusher.Schedule()
	}
	return batch
}

func (w *writer) flushBatches() {
	for i, batch := range w.open {
		if i+1 < len(w.open) {
			w.open[i+1].waiters[0].prefetch()
		}
		batch.target.openWrite, batch.previous = nil, nil
		w.sendBatch(batch)
	}
	w.open = resetSlice(w.open)
}

// sendBatch leaves out the attempts that have ended since they were enqueued: their writes may
// already be in use for other requests.
func (w *writer) sendBatch(batch *writeBatch) {
	var deadline time.Duration
	current := batch.waiters[:0]
	for _, waiter := range batch.waiters {
		if waiter.isCurrent() {
			current = append(current, waiter)
			batch.request.Writes = append(batch.request.Writes, &waiter.write.encoded)
			deadline = max(deadline, waiter.write.deadline)
		} else {
			batch.store.sender.Refund(&waiter.ticket)
		}
	}
	batch.waiters = current
	if len(current) == 0 {
		w.recycleBatch(batch)
		return
	}
	batch.store.peer.CallWithGracePeriod(&batch.message, 0, deadline-w.loop.Now(), writeGracePeriod, batch.onReply)
	batch.request.Writes = resetSlice(batch.request.Writes)
}

func (w *writer) handleReply(batch *writeBatch, reply *wire.Message) {
	prefetch.ForWrite(batch)
	response, failure := reply.GetWriteResponse(), reply.GetError()
	if failure == nil && len(response.GetResults()) != len(batch.waiters) {
		failure = errMalformedResponse
	}
	if failure != nil {
		w.router.recordFailure(batch.target, batch.store, failure)
	} else {
		batch.target.recordAnswer(method.KindWrite, w.loop)
	}
	grant := admission.ReadGrant(reply)
	tag := routing.Tag{RangeID: batch.request.RangeId, WitnessEpoch: response.GetWitnessEpoch()}
	for i, waiter := range batch.waiters {
		prefetchAhead(batch.waiters, i)
		batch.store.sender.Settle(&batch.waiters[i].ticket, grant)
		switch {
		case !waiter.isCurrent():
		case failure != nil:
			waiter.write.handleFailure(failure)
		default:
			waiter.write.handleResult(response.Results[i], tag, routing.Position(response.Position))
		}
	}
	w.loop.RecycleMessage(reply)
	batch.waiters = resetSlice(batch.waiters)
	w.recycleBatch(batch)
}

func (w *writer) recycleBatch(batch *writeBatch) {
	w.pool.put(batch, getCapacityBytes(batch.waiters)+getCapacityBytes(batch.request.Writes))
}
