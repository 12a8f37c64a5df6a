package transport

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parker lets a quiet loop wait in Go's network poller instead of in a system call. After each
// blocking system call of an otherwise idle process, the runtime's monitor thread polls at 20 µs
// intervals, which costs more than the iteration itself.
//
// Registering the loop's epoll instances with Go directly would wake Go's poller for every event of
// a busy loop. So Go watches an outer instance, which watches the loop's only while it is parked.
type parker struct {
	innerFDs []int
	// isAttached is set while the outer instance has the inner ones, with or without an interest.
	isAttached bool
	outerFD    int
	// outerFile owns outerFD.
	outerFile *os.File
	outerConn syscall.RawConn
}

func newParker(innerFDs ...int) (*parker, error) {
	outerFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile registers only a non-blocking descriptor with Go's poller.
	err = unix.SetNonblock(outerFD, true)
	p := &parker{innerFDs: innerFDs, outerFD: outerFD, outerFile: os.NewFile(uintptr(outerFD), "epoll")}
	if err == nil {
		err = p.attach()
	}
	if err == nil {
		err = p.outerFile.SetReadDeadline(time.Time{}) // Fails if the registration did.
	}
	if err == nil {
		p.outerConn, err = p.outerFile.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("register an epoll instance with the Go runtime: %w", err)
	}
	return p, nil
}

// attach lets the loop park. It can fail for lack of kernel memory.
func (p *parker) attach() error {
	if p.isAttached {
		return nil
	}
	p.isAttached = true
	for _, innerFD := range p.innerFDs {
		if err := unix.EpollCtl(p.outerFD, unix.EPOLL_CTL_ADD, innerFD, &unix.EpollEvent{}); err != nil {
			p.detach()
			return os.NewSyscallError("epoll_ctl", err)
		}
	}
	return nil
}

// detach is for a loop that will not park for a while. Even without an interest, the kernel passes each event on to
// the outer instance, at the cost of whoever delivers the packet. But attach visits all sockets of the loop.
func (p *parker) detach() {
	if p.isAttached {
		p.isAttached = false
		for _, innerFD := range p.innerFDs {
			_ = unix.EpollCtl(p.outerFD, unix.EPOLL_CTL_DEL, innerFD, nil) // fails only if attach has
		}
	}
}

// park requires attach. It calls poll, and again after each event of an inner instance, until it returns
// true or timeout has passed. The timeout can be up to 1 ms late.
func (p *parker) park(timeout time.Duration, poll func() bool) {
	p.setInterest(unix.EPOLLIN)
	defer p.setInterest(0)
	// The file stays open while the loop runs, so the only possible error is the timeout.
	_ = p.outerFile.SetReadDeadline(time.Now().Add(timeout))
	_ = p.outerConn.Read(func(uintptr) bool { return poll() })
}

func (p *parker) setInterest(mask uint32) {
	event := unix.EpollEvent{Events: mask}
	for _, innerFD := range p.innerFDs {
		if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.outerFD), unix.EPOLL_CTL_MOD,
			uintptr(innerFD), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
			panic(fmt.Sprintf("modify epoll file descriptor %d: %v", p.outerFD, errno))
		}
	}
}

// close does nothing for nil.
func (p *parker) close() {
	if p != nil {
		_ = p.outerFile.Close()
	}
}
