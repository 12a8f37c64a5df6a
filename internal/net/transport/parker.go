package transport

import (
	"errors"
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
	outerFD  int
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
	for _, innerFD := range innerFDs {
		err = errors.Join(err, unix.EpollCtl(outerFD, unix.EPOLL_CTL_ADD, innerFD, &unix.EpollEvent{}))
	}
	p := &parker{innerFDs: innerFDs, outerFD: outerFD, outerFile: os.NewFile(uintptr(outerFD), "epoll")}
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

// park calls poll, and again after each event of an inner instance, until it returns true or
// timeout has passed. The timeout can be up to 1 ms late.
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
