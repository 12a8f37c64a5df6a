package cache

import (
	"runtime"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
)

// submitRunLength consecutive submitted requests go to one loop, so that they share its wake-ups and
// its messages to witnesses and stores. journal/http-interfaces.md has the measurements.
const submitRunLength = 256

// Submit handles a call of MetadataService that did not arrive on a connection. It takes ownership
// of request, and calls done exactly once, on a loop, with a reply that done may keep.
func (c *Cache) Submit(request *wire.Message, done func(reply *wire.Message)) {
	isFirst, totalCount := c.submissions.push(submission{request, callbackReplier{done}})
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
	intake     batching.Intake
	// takenAt never decreases, although each loop has its own Now.
	takenAt time.Duration
}

func (q *submissionQueue) push(submitted submission) (isFirst bool, totalCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, submitted)
	q.totalCount++
	return len(q.pending) == 1, q.totalCount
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
	q.intake.RecordRead(q.takenAt, len(batch))
	return batch
}

// callbackReplier copies the reply, because a worker reuses its messages.
type callbackReplier struct{ done func(reply *wire.Message) }

func (r *callbackReplier) SendWithin(reply *wire.Message, _ time.Duration) { r.done(reply.CloneVT()) }

// TryReserve implements replier. The caller of Submit has reserved the memory.
func (*callbackReplier) TryReserve(int) bool { return true }

func (*callbackReplier) Release(int) {}
