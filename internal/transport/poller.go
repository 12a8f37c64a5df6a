package transport

import (
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventsPerIteration bounds an iteration. epoll serves the remaining sockets first in the next.
const maxEventsPerIteration = 512

// poller is a level-triggered epoll instance that other goroutines can interrupt.
type poller struct {
	epollFD int
	events  []unix.EpollEvent
	parker  *parker
	// lacksPreciseWait is set on kernels without epoll_pwait2 (before Linux 5.11).
	lacksPreciseWait bool

	// wakeMutex keeps wake from writing to a file descriptor that has been closed and reused.
	wakeMutex sync.RWMutex
	wakeFD    int // -1 once closed
}

func newPoller() (*poller, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	wakeFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		_ = unix.Close(epollFD)
		return nil, os.NewSyscallError("eventfd", err)
	}
	parker, err := newParker(epollFD)
	if err != nil {
		_, _ = unix.Close(wakeFD), unix.Close(epollFD)
		return nil, err
	}
	p := &poller{epollFD: epollFD, parker: parker, wakeFD: wakeFD, events: make([]unix.EpollEvent, maxEventsPerIteration)}
	// Edge-triggered, each write to the eventfd is reported once, so it never has to be read.
	if err := p.changeInterest(wakeFD, 0, unix.EPOLLIN|unix.EPOLLET); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// changeInterest replaces the event mask of fd. With mask 0, not even errors are reported.
func (p *poller) changeInterest(fd int, oldMask, newMask uint32) error {
	operation := unix.EPOLL_CTL_MOD
	switch {
	case oldMask == newMask:
		return nil
	case oldMask == 0:
		operation = unix.EPOLL_CTL_ADD
	case newMask == 0:
		operation = unix.EPOLL_CTL_DEL
	}
	return os.NewSyscallError("epoll_ctl",
		unix.EpollCtl(p.epollFD, operation, fd, &unix.EpollEvent{Events: newMask, Fd: int32(fd)}))
}

// poll returns the ready events without waiting, in a slice that is valid until the next poll.
func (p *poller) poll() []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno == unix.EINTR {
		return p.poll()
	} else if errno != 0 {
		panic(fmt.Sprintf("poll epoll file descriptor %d: %v", p.epollFD, errno))
	}
	return p.events[:count]
}

// park is like wait, but blocks only the goroutine. It is less precise, and cheaper for a quiet loop.
func (p *poller) park(timeout time.Duration) (ready []unix.EpollEvent) {
	p.parker.park(timeout, func() bool {
		ready = p.poll()
		return len(ready) > 0
	})
	return ready
}

// wait is like poll, but blocks the thread for up to timeout. It may return early.
func (p *poller) wait(timeout time.Duration) []unix.EpollEvent {
	var count uintptr
	var errno unix.Errno
	if p.lacksPreciseWait {
		milliseconds := (timeout + time.Millisecond - 1) / time.Millisecond
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD),
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), uintptr(milliseconds), 0, 0)
	} else {
		timespec := unix.NsecToTimespec(int64(timeout))
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.epollFD),
			uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), uintptr(unsafe.Pointer(&timespec)), 0, 0)
	}
	switch {
	case errno == 0:
		return p.events[:count]
	case errno == unix.EINTR:
		return nil
	case !p.lacksPreciseWait && (errno == unix.ENOSYS || errno == unix.EPERM):
		p.lacksPreciseWait = true
		return nil
	}
	panic(fmt.Sprintf("wait on epoll file descriptor %d: %v", p.epollFD, errno))
}

// wake ends the current or the next wait. It is safe for concurrent use.
func (p *poller) wake() {
	p.wakeMutex.RLock()
	defer p.wakeMutex.RUnlock()
	if p.wakeFD >= 0 {
		increment := uint64(1)
		// The write could fail only if the 64-bit counter overflowed.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&increment)), 8)
	}
}

func (p *poller) close() {
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	p.parker.close()
	_ = unix.Close(p.wakeFD)
	_ = unix.Close(p.epollFD)
	p.wakeFD = -1
}

// sleepThread blocks the thread for up to duration. A signal ends the sleep early.
func sleepThread(duration time.Duration) {
	if duration > 0 {
		timespec := unix.NsecToTimespec(int64(duration))
		_ = unix.Nanosleep(&timespec, nil)
	}
}
