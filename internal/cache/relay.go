package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// cellsPerLoopGroup is the number of cells up to which each loop has its own connections to their caches.
const cellsPerLoopGroup = 8

// relay passes a request to the loop that forwards to its cell. In a large fleet the loops divide the
// cells among them, so that two caches have one connection each way, however many loops they have.
type relay struct {
	// workers has all workers of the cache. The relay belongs to that at ownIndex.
	workers  []*worker
	ownIndex int
	// outboxes holds, for each worker, the callbacks to post to it at the end of the iteration.
	outboxes [][]func()
	flusher  *event.Trigger
}

func newRelay(workers []*worker, ownIndex int) *relay {
	r := &relay{workers: workers, ownIndex: ownIndex, outboxes: make([][]func(), len(workers))}
	r.flusher = event.NewTrigger(workers[ownIndex].loop, r.flushOutboxes)
	return r
}

// findForwarder returns the index of the worker that forwards this worker's requests to the given
// cell. For that worker the result is the same.
func (r *relay) findForwarder(cell uint32, cellCount int) int {
	groupCount := min(len(r.workers), (cellCount+cellsPerLoopGroup-1)/cellsPerLoopGroup)
	index := r.ownIndex - r.ownIndex%groupCount + int(cell)%groupCount
	if index >= len(r.workers) {
		index -= groupCount
	}
	return index
}

// callWorker is like rpc.Peer.Call for the worker at index.
func (r *relay) callWorker(index int, request *wire.Message, timeout time.Duration, done func(reply *wire.Message)) {
	request = request.CloneVT()
	request.TimeoutMilliseconds = uint32(max(1, timeout.Milliseconds()))
	target := r.workers[index]
	replier := &callbackReplier{done: func(_ int, reply *wire.Message) {
		kept := reply.CloneVT()
		target.relay.post(r.ownIndex, func() { done(kept) })
	}}
	r.post(index, func() { target.handleRequest(replier, request) })
}

func (r *relay) post(index int, callback func()) {
	r.outboxes[index] = append(r.outboxes[index], callback)
	r.flusher.Schedule()
}

func (r *relay) flushOutboxes() {
	for index, callbacks := range r.outboxes {
		if len(callbacks) > 0 {
			r.outboxes[index] = nil
			r.workers[index].loop.Post(func() {
				for _, callback := range callbacks {
					callback()
				}
			})
		}
	}
}
