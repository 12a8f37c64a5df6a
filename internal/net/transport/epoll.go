package transport

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventsPerPoll bounds an iteration. epoll serves the remaining sockets first in the next.
const maxEventsPerPoll = 512

// epoll is a level-triggered epoll instance.
type epoll struct {
	fd     int
	events []unix.EpollEvent
}

func newEpoll() (*epoll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &epoll{fd: fd, events: make([]unix.EpollEvent, maxEventsPerPoll)}, nil
}

// changeInterest replaces the event mask of fd. With mask 0, not even errors are reported.
func (e *epoll) changeInterest(fd int, oldMask, newMask uint32) error {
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
		unix.EpollCtl(e.fd, operation, fd, &unix.EpollEvent{Events: newMask, Fd: int32(fd)}))
}

// poll returns the ready events without waiting, in a slice that is valid until the next poll.
func (e *epoll) poll() []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.fd),
		uintptr(unsafe.Pointer(&e.events[0])), uintptr(len(e.events)), 0, 0, 0)
	if errno == unix.EINTR {
		return e.poll()
	} else if errno != 0 {
		panic(fmt.Sprintf("poll epoll file descriptor %d: %v", e.fd, errno))
	}
	return e.events[:count]
}

// close does nothing for nil.
func (e *epoll) close() {
	if e != nil {
		_ = unix.Close(e.fd)
	}
}
