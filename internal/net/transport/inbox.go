package transport

import (
	"sync"
	"sync/atomic"
)

// inbox passes callbacks from any goroutine to the loop. It wakes the loop only if it is asleep.
type inbox struct {
	wake func()
	// hasInput is set after each change that take has yet to report, and sometimes after one that it has.
	hasInput atomic.Bool

	mutex     sync.Mutex
	callbacks []func()
	// isSleeping is set while the loop may be blocked in the poller and no wake-up is under way.
	isSleeping bool
	isClosed   bool

	// taken is the slice that take returned last. It belongs to the loop.
	taken []func()
}

// push reports whether callback will run, which it does unless the inbox is closed.
func (b *inbox) push(callback func()) bool {
	b.mutex.Lock()
	isOpen := !b.isClosed
	if isOpen {
		b.callbacks = append(b.callbacks, callback)
	}
	b.unlockAndWake()
	return isOpen
}

func (b *inbox) close() {
	b.mutex.Lock()
	b.isClosed = true
	b.unlockAndWake()
}

func (b *inbox) unlockAndWake() {
	wasSleeping := b.isSleeping
	b.isSleeping = false
	b.mutex.Unlock()
	b.hasInput.Store(true) // Within the mutex, it would make a polling loop wait for that.
	if wasSleeping {
		b.wake()
	}
}

// trySleep reports whether the loop may block. If so, the next push wakes it.
func (b *inbox) trySleep() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isSleeping = len(b.callbacks) == 0 && !b.isClosed
	return b.isSleeping
}

// take returns the pending callbacks, in a slice that is valid until the next call.
func (b *inbox) take() (callbacks []func(), isOpen bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isSleeping = false
	b.hasInput.Store(false)
	b.taken, b.callbacks = b.callbacks, b.taken[:0]
	return b.taken, !b.isClosed
}
