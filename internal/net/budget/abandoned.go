package budget

import (
	"net"

	"golang.org/x/sys/unix"
)

// handshakeRecordType is the first byte of a TLS connection.
const handshakeRecordType = 22

// acceptLiveConnection skips the TLS handshakes that their dialers have given up in the kernel's queue. Answering
// one takes as much CPU as a real handshake, so a long queue would hold only such connections, for as long as they redial.
func acceptLiveConnection(listener *net.TCPListener) (*net.TCPConn, error) {
	for {
		tcp, err := listener.AcceptTCP()
		if err != nil || !isAbandonedHandshake(tcp) {
			return tcp, err
		}
		_ = tcp.Close() // nothing was written
	}
}

// isAbandonedHandshake is false for plaintext, whose sender may close its side and still expect a response.
func isAbandonedHandshake(tcp *net.TCPConn) (isAbandoned bool) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
			if count, _ := unix.Poll(events, 0); count > 0 {
				var firstByte [1]byte
				_, _, _ = unix.Recvfrom(int(fd), firstByte[:], unix.MSG_PEEK)
				isAbandoned = firstByte[0] == handshakeRecordType
			}
		})
	}
	return isAbandoned
}
