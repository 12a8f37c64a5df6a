package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// Each dialer puts a certs.Credentials.NewDialToken into its ClientHello. While a listener refuses a flood of
// handshakes, a connection with a token that it has not seen still waits for a slot.

const (
	// maxTokenOffsetBytes covers a ClientHello up to its key shares, which follow the token.
	maxTokenOffsetBytes = 1 << 10
	// A listener remembers at least its last minNonceCount tokens. A recorded one thus passes once per that many dials.
	minNonceCount = 8 << 10
)

// nonceSet has the recent nonces. The zero value is empty.
type nonceSet struct{ current, previous map[uint64]struct{} }

// tryAdd reports whether nonce is new.
func (s *nonceSet) tryAdd(nonce uint64) bool {
	if s.current == nil || len(s.current) == minNonceCount {
		s.current, s.previous = map[uint64]struct{}{}, s.current
	}
	_, isCurrent := s.current[nonce]
	_, isPrevious := s.previous[nonce]
	s.current[nonce] = struct{}{}
	return !isCurrent && !isPrevious
}

// hasNewToken leaves the input of tcp unread. Its calls must not overlap.
func (l *Listener) hasNewToken(tcp *net.TCPConn) (hasToken bool) {
	if raw, err := tcp.SyscallConn(); err == nil && l.credentials != nil {
		_ = raw.Control(func(fd uintptr) {
			var input [maxTokenOffsetBytes]byte
			if count, _, err := unix.Recvfrom(int(fd), input[:], unix.MSG_PEEK); err == nil {
				nonce, isValid := l.credentials.FindDialToken(input[:count])
				hasToken = isValid && l.nonces.tryAdd(nonce)
			}
		})
	}
	return hasToken
}
