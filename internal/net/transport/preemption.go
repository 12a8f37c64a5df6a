package transport

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
)

// The Go runtime preempts a goroutine that has run for 10 ms. One that is locked to its thread then sleeps until
// another thread has found a CPU and handed it back, which takes up to milliseconds on a busy machine. A pinned loop
// avoids that by passing through the scheduler every rescheduleInterval, unlocked. Almost always its own thread
// resumes it at once. Otherwise the two threads swap their settings. journal/request-path.md has the measurements.
const (
	rescheduleInterval = 4 * time.Millisecond
	// threadChangePenalty is the pause after two swaps in a row. A loop that wakes many goroutines would otherwise swap each time.
	threadChangePenalty = 50 * time.Millisecond
)

// yieldToLocalQueue is runtime.Gosched without the global queue, and without waking a thread that would take the
// goroutine. The runtime keeps this name and signature for outside packages (go.dev/issue/67401).
//
//go:linkname yieldToLocalQueue runtime.goyield
func yieldToLocalQueue()

// pinnedThread is the thread of a pinned loop. It belongs to that loop, except for id.
type pinnedThread struct {
	others *backgroundThreads
	pin    Pin
	// id is 0 from when another loop takes the thread until this one has a new thread. others.mutex guards changes.
	id atomic.Int64
	// isNew is set until the thread has resumed the loop once.
	isNew bool
}

// adopt makes the current thread, which is locked, that of the loop. It requires others.mutex.
func (t *pinnedThread) adopt() error {
	id := int64(unix.Gettid())
	for _, other := range t.others.loopThreads {
		other.id.CompareAndSwap(id, 0)
	}
	t.id.Store(id)
	return errors.Join(cpuset.PinThread(t.pin.CPUs...), cpuset.SetTimeSlice(loopTimeSlice))
}

func (l *Loop) avoidPreemption() {
	t := l.thread
	// A worker that has not started yet may be in the local queue, and would get the thread.
	if t == nil || t.pin.HasPriority || l.now-l.yieldedAt < rescheduleInterval || l.workers.unstartedCount.Load() > 0 {
		return
	}
	l.yieldedAt = l.now
	runtime.UnlockOSThread()
	yieldToLocalQueue()
	runtime.LockOSThread()
	wasNew := t.isNew
	t.isNew = int64(unix.Gettid()) != t.id.Load()
	if t.isNew {
		if wasNew {
			l.yieldedAt += threadChangePenalty
		}
		l.logThreadError(t.replace())
		l.config.Metrics.threadChanges.Inc()
		l.updateBackgroundAffinity() // The old thread may have started others, which have inherited its CPUs.
	}
}

// replace adopts the current thread, and makes the old one a background thread unless another loop has taken it.
func (t *pinnedThread) replace() (err error) {
	t.others.mutex.Lock()
	defer t.others.mutex.Unlock()
	if oldID := t.id.Load(); oldID != 0 {
		err = t.others.addThread(int(oldID))
	}
	return errors.Join(err, t.adopt())
}
