package httpapi

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A connection whose calls are being refused is read once for about pacedReadBytes, and at least every maxReadInterval.
// A system call and a wake-up for each call would cost ten times as much as the rest of its refusal.
const pacedReadBytes, maxReadInterval = 32 << 10, 25 * time.Millisecond

type pacedBuffer [2 * pacedReadBytes]byte

var pacedBuffers = sync.Pool{New: func() any { return new(pacedBuffer) }}

// pacedInput reads the socket of a flood in large parts. Only recordRefusal is safe for concurrent use.
type pacedInput struct {
	hasRefusal atomic.Bool
	// buffer is nil unless unread, a part of it, has data.
	buffer             *pacedBuffer
	unread             []byte
	readAt, nextReadAt time.Time
}

func (p *pacedInput) recordRefusal() {
	if !p.hasRefusal.Load() {
		p.hasRefusal.Store(true)
	}
}

// tryFill waits and reads, if a call has been refused since the last time. It reports whether it has read data.
func (p *pacedInput) tryFill(tcp *net.TCPConn) bool {
	if !p.hasRefusal.Load() {
		return false
	}
	p.hasRefusal.Store(false)
	raw, err := tcp.SyscallConn()
	if err != nil {
		return false
	}
	// An error here recurs in the caller's own read.
	setLowWatermark := func(byteCount int) {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount) })
	}
	if delay := time.Until(p.nextReadAt); delay > 0 {
		setLowWatermark(len(p.buffer)) // Each packet would otherwise wake the thread that polls the network.
		time.Sleep(delay)
		defer setLowWatermark(1)
	}
	buffer, byteCount := pacedBuffers.Get().(*pacedBuffer), 0
	_ = raw.Control(func(fd uintptr) { byteCount, _ = unix.Read(int(fd), buffer[:]) })
	if byteCount <= 0 {
		pacedBuffers.Put(buffer)
		return false
	}
	now := time.Now()
	interval := min(now.Sub(p.readAt), maxReadInterval) * pacedReadBytes / time.Duration(byteCount)
	p.buffer, p.unread, p.readAt, p.nextReadAt = buffer, buffer[:byteCount], now, now.Add(min(interval, maxReadInterval))
	return true
}

// take needs unread data.
func (p *pacedInput) take(target []byte) (byteCount int) {
	byteCount = copy(target, p.unread)
	if p.unread = p.unread[byteCount:]; len(p.unread) == 0 {
		pacedBuffers.Put(p.buffer)
		p.buffer, p.unread = nil, nil
	}
	return byteCount
}
