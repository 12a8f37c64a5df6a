package transport

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadIdleTimeout is how long a worker keeps its thread without a job. It exceeds the interval of a busy store's rounds.
const threadIdleTimeout = 10 * time.Millisecond

// The states of a startSignal.
const (
	waitsOnChannel uint32 = iota
	waitsOnFutex
	isSignaled
)

const futexWaitPrivate, futexWakePrivate = 128, 129

// startSignal tells a worker that it has a job.
//
// A channel would put the worker on the processor of the loop, which never yields it. The runtime then wakes a thread that
// sleeps again before it steals the goroutine, and that wakes a second thread. A worker that waits on a futex has its
// thread already, and needs one wake-up instead of three. journal/wake-ups.md has the measurements.
type startSignal struct {
	state atomic.Uint32
	// channel has capacity 1.
	channel     chan struct{}
	keepsThread bool
}

// send may be called once before the first wait, and once after each reset.
func (s *startSignal) send() {
	if s.state.CompareAndSwap(waitsOnFutex, isSignaled) {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&s.state)), futexWakePrivate, 1)
	} else {
		s.channel <- struct{}{}
	}
}

// reset is called by the worker before it reports the end of its job.
func (s *startSignal) reset() {
	if s.keepsThread {
		s.state.Store(waitsOnFutex)
	}
}

// wait reports whether there is a job, which it does until close.
func (s *startSignal) wait() bool {
	if s.state.Load() != waitsOnChannel {
		timeout := unix.NsecToTimespec(int64(threadIdleTimeout))
		waitOnFutex(&s.state, waitsOnFutex, &timeout)
		if !s.state.CompareAndSwap(waitsOnFutex, waitsOnChannel) {
			yieldToLocalQueue() // Otherwise the runtime may take the job for the end of a long run on this processor, and preempt it.
			return true
		}
	}
	_, isOpen := <-s.channel
	return isOpen
}

// close makes wait return false within threadIdleTimeout, unless the signal has been sent.
func (s *startSignal) close() { close(s.channel) }

// The runtime keeps these names and signatures for outside packages (go.dev/issue/67401).
//
//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// waitOnFutex blocks the thread while word equals expected, for at most timeout. It may return early. Unlike
// syscall.Syscall, it releases the processor at once. The stack must not grow in between.
//
//go:nosplit
//go:norace
func waitOnFutex(word *atomic.Uint32, expected uint32, timeout *unix.Timespec) {
	enterBlockingSystemCall()
	_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWaitPrivate, uintptr(expected), uintptr(unsafe.Pointer(timeout)), 0, 0)
	exitSystemCall()
}
