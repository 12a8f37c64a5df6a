package store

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

// detach ends the loop's use of q, which may be nil. It returns the function that closes q, which may block.
func (q *loopReadQueue) detach() (closeQueue func()) {
	if q == nil {
		return func() {}
	}
	q.stopPolling()
	return q.Close
}
