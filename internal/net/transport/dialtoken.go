package transport

import (
	"bytes"
	"net"

	"golang.org/x/sys/unix"
)

// A node puts certs.Credentials.ComputeSourceToken into its ClientHello. While a listener refuses a flood of
// handshakes, a connection with that token still waits for a slot.

// maxTokenOffsetBytes covers a ClientHello up to its key shares, which follow the token.
const maxTokenOffsetBytes = 1 << 10

// hasNodeToken leaves the input of tcp unread.
func (l *Listener) hasNodeToken(tcp *net.TCPConn) (hasToken bool) {
	source, hasSource := tcp.RemoteAddr().(*net.TCPAddr)
	if raw, err := tcp.SyscallConn(); err == nil && hasSource && l.credentials != nil {
		_ = raw.Control(func(fd uintptr) {
			var input [maxTokenOffsetBytes]byte
			count, _, err := unix.Recvfrom(int(fd), input[:], unix.MSG_PEEK)
			hasToken = err == nil && bytes.Contains(input[:count], []byte(l.credentials.ComputeSourceToken(source)))
		})
	}
	return hasToken
}
