package transport

import (
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller waits for the events of a loop's sockets. Other goroutines can interrupt it.
type poller struct {
	// The inbound connections have an instance of their own, so that a wait can leave them out.
	// outbound also holds wakeFD.
	outbound, inbound *epoll
	parker            *parker
	// hasOwnThread is set if the loop has a thread and a processor of its own.
	hasOwnThread bool

	// wakeMutex keeps wake from writing to a file descriptor that has been closed and reused.
	wakeMutex sync.RWMutex
	wakeFD    int // -1 once closed
}

func newPoller() (_ *poller, err error) {
	p := &poller{wakeFD: -1}
	defer func() {
		if err != nil {
			p.close()
		}
	}()
	if p.outbound, err = newEpoll(); err != nil {
		return nil, err
	}
	if p.inbound, err = newEpoll(); err != nil {
		return nil, err
	}
	if p.parker, err = newParker(p.outbound.fd, p.inbound.fd); err != nil {
		return nil, err
	}
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	// Edge-triggered, each write to the eventfd is reported once, so it never has to be read.
	return p, p.outbound.changeInterest(p.wakeFD, 0, unix.EPOLLIN|unix.EPOLLET)
}

func (p *poller) getEpoll(isInbound bool) *epoll {
	if isInbound {
		return p.inbound
	}
	return p.outbound
}

// wait blocks the thread for up to timeout, until a socket has an event. It may return early.
func (p *poller) wait(timeout time.Duration, includesInbound bool) {
	instances := []unix.PollFd{{Fd: int32(p.outbound.fd), Events: unix.POLLIN}, {Fd: int32(p.inbound.fd), Events: unix.POLLIN}}
	if !includesInbound {
		instances = instances[:1]
	}
	timespec := unix.NsecToTimespec(int64(timeout))
	var errno unix.Errno
	if p.hasOwnThread && timeout < minParkTimeout {
		// The runtime would take the processor away in each short wait, and its monitor thread would
		// never back off. It can still preempt the loop, because its signal ends the wait.
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&instances[0])), uintptr(len(instances)), uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	} else {
		_, _, errno = unix.Syscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&instances[0])), uintptr(len(instances)), uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	}
	if errno != 0 && errno != unix.EINTR {
		panic(fmt.Sprintf("wait on epoll file descriptor %d: %v", p.outbound.fd, errno))
	}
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
	p.outbound.close()
	p.inbound.close()
	p.wakeFD = -1
}

// sleep blocks the thread for up to duration, which is short. Only a signal ends it early.
func (p *poller) sleep(duration time.Duration) {
	switch timespec := unix.NsecToTimespec(int64(duration)); {
	case duration <= 0:
	case p.hasOwnThread: // See wait.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
	default:
		_ = unix.Nanosleep(&timespec, nil)
	}
}
