package cache

import (
	"runtime"
	"sync"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// submitRunLength consecutive submitted requests go to one loop, so that they share its wake-ups and
// its messages to witnesses and stores. journal/http-interfaces.md has the measurements.
const submitRunLength = 256

// Submit handles a call of MetadataService that did not arrive on a connection. It takes ownership
// of request, and calls done exactly once, on a loop, with a reply that done may keep.
func (c *Cache) Submit(request *wire.Message, done func(reply *wire.Message)) {
	if isFirst := c.submissions.push(submission{request, callbackReplier{done}}); !isFirst {
		return
	}
	// Each wake-up of a loop costs a round of messages to the witnesses and stores. So the callers that
	// are already runnable join this one. While a CPU is idle there are none, and nothing waits.
	runtime.Gosched()
	batch, totalCount := c.submissions.takeAll()
	w := c.workers[totalCount/submitRunLength%uint64(len(c.workers))]
	w.loop.Post(func() {
		for index := range batch {
			w.handleRequest(&batch[index].replier, batch[index].request)
		}
	})
}

type submission struct {
	request *wire.Message
	replier callbackReplier
}

// submissionQueue holds the requests that the first of their callers is about to post.
type submissionQueue struct {
	mutex      sync.Mutex
	pending    []submission
	totalCount uint64
}

func (q *submissionQueue) push(submitted submission) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, submitted)
	q.totalCount++
	return len(q.pending) == 1
}

func (q *submissionQueue) takeAll() (batch []submission, totalCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.pending = q.pending, nil
	return batch, q.totalCount
}

// callbackReplier copies the reply, because a worker reuses its messages.
type callbackReplier struct{ done func(reply *wire.Message) }

func (r *callbackReplier) SendWithin(reply *wire.Message, _ time.Duration) { r.done(reply.CloneVT()) }

// TryReserve implements replier. The caller of Submit has reserved the memory.
func (*callbackReplier) TryReserve(int) bool { return true }

func (*callbackReplier) Release(int) {}
