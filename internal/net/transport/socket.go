package transport

import (
	"io"
	"math"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is the file descriptor of a non-blocking socket outside Go's network poller.
// Its calls never block, so they bypass the scheduler. recvfrom and sendto skip the file layer
// that read and write go through.
type socket int

const noSocket socket = -1

// detachSocket returns a duplicate of the socket of conn. The caller still closes conn, which
// removes it from Go's network poller and leaves the connection open.
func detachSocket(conn syscall.Conn) (socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return noSocket, err
	}
	var duplicate int
	var duplicateError error
	if err := raw.Control(func(fd uintptr) {
		duplicate, duplicateError = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	}); err != nil {
		return noSocket, err
	}
	return socket(duplicate), os.NewSyscallError("fcntl", duplicateError)
}

// receive returns 0 and no error if nothing has arrived, and io.EOF if the peer has closed.
func (s socket) receive(buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError("recvfrom", errno)
	case count == 0:
		return 0, io.EOF
	}
	return int(count), nil
}

// send returns how many bytes of data the kernel accepted.
func (s socket) send(data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s),
		uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError("sendto", errno)
	}
	return int(count), nil
}

// delayAcknowledgements lets the acknowledgement of the next input wait for output to travel with.
// The kernel clears the option when an acknowledgement has waited in vain.
func (s socket) delayAcknowledgements() {
	// unix.SetsockoptInt counts as a blocking call, which wakes the runtime's monitor thread.
	var isQuick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s), unix.IPPROTO_TCP, unix.TCP_QUICKACK,
		uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
}

// getMinRoundTrip returns the shortest time in which the peer's kernel has acknowledged a segment, or 0 if unknown.
func (s socket) getMinRoundTrip() time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(s), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Min_rtt == math.MaxUint32 {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}

// getSegmentBytes returns the maximum segment size, which both ends and the path allow, or 0 if unknown.
func (s socket) getSegmentBytes() int {
	byteCount, _ := unix.GetsockoptInt(int(s), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	return byteCount
}

// isRetransmitting reports whether the oldest segment in flight has exceeded the retransmission timeout.
func (s socket) isRetransmitting() bool {
	info, err := unix.GetsockoptTCPInfo(int(s), unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Retransmits > 0
}

// discardOutputOnClose makes close reset the connection, so that the kernel frees its unsent output.
func (s socket) discardOutputOnClose() {
	_ = unix.SetsockoptLinger(int(s), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

func (s socket) close() { _ = unix.Close(int(s)) }
