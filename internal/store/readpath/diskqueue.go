package readpath

import (
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/storage"
)

// loopReadQueue lets the loop itself submit the disk reads of lookups and take their results, which saves
// two thread switches. It is nil in a simulation.
type loopReadQueue struct {
	storage.ReadQueue
	stopPolling func()
}

func newLoopReadQueue(loop event.Loop, engine storage.Engine) (*loopReadQueue, error) {
	watcher, canWatch := loop.(event.DescriptorWatcher)
	if !canWatch {
		return nil, nil
	}
	queue, err := engine.NewReadQueue()
	if err != nil {
		return nil, err
	}
	stop, err := watcher.WatchDescriptor(queue.GetDescriptor(), queue.Poll)
	if err != nil {
		queue.Close()
		return nil, err
	}
	return &loopReadQueue{queue, stop}, nil
}

// close closes q, which may be nil and has no read in flight, and then calls done.
func (q *loopReadQueue) close(loop event.Loop, done func()) {
	if q == nil {
		done()
		return
	}
	q.stopPolling()
	loop.Defer(func() { loop.Go(q.Close, done) }) // The caller may be within Poll.
}
