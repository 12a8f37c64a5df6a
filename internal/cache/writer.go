package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// maxWriteBatchBytes keeps a WriteRequest, which becomes one log entry, under 1 MiB.
	maxWriteBatchBytes = 512 << 10
	// writeOverheadBytes is at least the encoded size of a write without its key and body.
	writeOverheadBytes = 80
)

// writer sends each range's leader one WriteRequest per iteration.
type writer struct {
	loop    event.Loop
	router  *router
	flusher *event.Trigger
	open    []*writeBatch
	pool    pool[writeBatch]
}

type writeBatch struct {
	target  *rangeState
	store   *storeClient
	waiters []writeHandle // one per write, once the batch is sent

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
}

func (h writeHandle) isCurrent() bool { return h.write.attempt == h.attempt }

func (h writeHandle) prefetch() { prefetch.ForWrite(h.write) }

func newWriter(loop event.Loop, router *router) *writer {
	w := &writer{loop: loop, router: router}
	w.flusher = event.NewTrigger(loop, w.flushBatches)
	return w
}

// enqueueWrite sends pending to its store, and later calls its handleResult or handleFailure.
func (w *writer) enqueueWrite(pending *write) {
	batch := pending.target.openWrite
	if batch == nil || batch.store != pending.store || batch.sizeBytes >= maxWriteBatchBytes || batch.previousCount == admission.MaxCopyingWrites {
		batch = w.openBatch(pending.target, pending.store)
	}
	batch.waiters = append(batch.waiters, writeHandle{pending, pending.attempt})
	batch.sizeBytes += writeOverheadBytes + len(pending.encoded.Key) + len(pending.encoded.Body)
	if admission.CopiesPrevious(&pending.encoded) {
		batch.previousCount++
	}
}

func (w *writer) openBatch(target *rangeState, store *storeClient) *writeBatch {
	batch := w.pool.take()
	if batch.onReply == nil {
		batch.waiters, batch.request.Writes = batch.waiterStorage[:0], batch.writeStorage[:0]
		batch.message.Body = &wire.Message_WriteRequest{WriteRequest: &batch.request}
		batch.onReply = func(reply *wire.Message) { w.handleReply(batch, reply) }
	}
	batch.target, batch.store, batch.request.RangeId = target, store, target.tag.RangeID
	batch.sizeBytes, batch.previousCount = 0, 0
	target.openWrite = batch
	w.open = append(w.open, batch)
	w.flusher.Schedule()
	return batch
}

func (w *writer) flushBatches() {
	for i, batch := range w.open {
		if i+1 < len(w.open) {
			w.open[i+1].waiters[0].prefetch()
		}
		batch.target.openWrite = nil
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
		}
	}
	batch.waiters = current
	if len(current) == 0 {
		w.pool.put(batch)
		return
	}
	batch.store.peer.Call(&batch.message, deadline-w.loop.Now(), batch.onReply)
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
		batch.target.mismatchCount = 0
	}
	tag := routing.Tag{RangeID: batch.request.RangeId, WitnessEpoch: response.GetWitnessEpoch()}
	for i, waiter := range batch.waiters {
		prefetchAhead(batch.waiters, i)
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
	w.pool.put(batch)
}
