package budget

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A busy process starts one TLS handshake per cpuTimePerHandshake that it spends. One takes about a quarter of that.
	cpuTimePerHandshake = 2 * time.Millisecond
	// maxHandshakeBatch bounds the share of handshakes that take longer than cpuTimePerHandshake themselves.
	maxHandshakeBatch = 256
)

// handshakeShare gives the TLS handshakes of one port a fixed share of a busy process's CPU time.
//
// The Go scheduler shares the CPU by goroutine. Hundreds of handshakes would starve an event loop, and with one per round
// of the run queue, hundreds of HTTP calls would starve the handshakes. So the acceptor yields, and then starts handshakes
// in proportion to the CPU time of that round. The rest wait in the kernel. In an idle process the yield returns at once.
type handshakeShare struct {
	freeCount int
	// yield lets the runnable goroutines run, and returns the CPU time that the process has spent meanwhile.
	yield func() time.Duration
}

func (s *handshakeShare) awaitTurn() {
	if s.freeCount == 0 {
		s.freeCount = 1 + min(int(s.yield()/cpuTimePerHandshake), maxHandshakeBatch)
	}
	s.freeCount--
}

func yieldProcessor() time.Duration {
	before := readProcessCPUTime()
	runtime.Gosched()
	return readProcessCPUTime() - before
}

func readProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an unknown clock.
	return time.Duration(cpuTime.Nano())
}
