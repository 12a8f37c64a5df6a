package cache

import (
	"runtime"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/batching"
)

// submitRunLength consecutive submitted requests go to one loop, so that they share its wake-ups and
// its messages to witnesses and stores. journal/http-interfaces.md has the measurements.
const submitRunLength = 256

// SubmitAll handles the requests of one caller that did not arrive on a connection, and takes ownership of them. It calls
// done exactly once for the index of each, on a loop, with a reply that is valid until done returns. tryStall may be nil.
func (c *Cache) SubmitAll(requests []*wire.Message, done func(index int, reply *wire.Message), tryStall admission.StallFunc) {
	isFirst, totalCount := c.submissions.push(requests, done, tryStall)
	if !isFirst {
		return
	}
	// Each batch costs a round of messages to the witnesses and stores. So the callers that are already
	// runnable join this one, and frequent batches are paced. A single caller never waits.
	runtime.Gosched()
	w := c.workers[totalCount/submitRunLength%uint64(len(c.workers))]
	handleBatch := func() {
		batch := c.submissions.takeAll(w.loop.Now())
		for index := range batch {
			w.handleRequest(&batch[index].replier, batch[index].request)
		}
	}
	w.loop.Post(func() {
		if delay := c.submissions.getDelay(w.loop.Now()); delay > 0 {
			w.loop.After(delay, handleBatch)
		} else {
			handleBatch()
		}
	})
}

type submission struct {
	request *wire.Message
	replier callbackReplier
}

// submissionQueue holds the requests that a loop is about to take, on behalf of the first of their callers.
type submissionQueue struct {
	mutex      sync.Mutex
	pending    []submission
	totalCount uint64
	// callerCount is that of pending.
	callerCount int
	intake      batching.Intake
	// takenAt never decreases, although each loop has its own Now.
	takenAt time.Duration
}

func (q *submissionQueue) push(requests []*wire.Message, done func(int, *wire.Message), tryStall admission.StallFunc) (isFirst bool, totalCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, request := range requests {
		q.pending = append(q.pending, submission{request, callbackReplier{done, tryStall, index}})
	}
	q.totalCount += uint64(len(requests))
	q.callerCount++
	return q.callerCount == 1, q.totalCount
}

// getDelay returns the time until the next batch is due.
func (q *submissionQueue) getDelay(now time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.intake.GetNextReadAt() - max(now, q.takenAt)
}

func (q *submissionQueue) takeAll(now time.Duration) (batch []submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.pending = q.pending, make([]submission, 0, len(q.pending))
	q.takenAt, q.intake.Stage = max(now, q.takenAt), batching.SubmittedIntake
	q.intake.RecordRead(q.takenAt, q.callerCount)
	q.callerCount = 0
	return batch
}

type callbackReplier struct {
	done func(index int, reply *wire.Message)
	// tryStall is nil unless the caller divides its memory by destination.
	tryStall admission.StallFunc
	index    int
}

func (r *callbackReplier) SendWithin(reply *wire.Message, _ time.Duration) { r.done(r.index, reply) }

// TryReserve implements replier. The caller of SubmitAll has reserved the memory.
func (*callbackReplier) TryReserve(int) bool { return true }

func (*callbackReplier) TryReserveUncontended(int) (freeBytes int, isReserved bool) { return 0, true }

func (*callbackReplier) Release(int) {}
