package lsm

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minDutyCycle is the share of its time that background work runs without any backlog. It is below what the flushes
	// or the merges of a busy store need, so each runs all the time and at an even rate.
	minDutyCycle = 0.05
	// relaxedBacklog gives a fifth of the time to work that has no deadline, and no steady load behind it.
	relaxedBacklog = 0.16
	// workPeriod is the work between two sleeps. A sleep costs about 100 µs of CPU.
	workPeriod = 4 * time.Millisecond
	// bytesPerPause is the output of about 200 µs of work.
	bytesPerPause = 32 << 10
)

// pacer spreads one goroutine's background work over time.
//
// Unpaced, a flush or a merge takes a whole CPU for seconds, on all replicas at the same moment, and
// then none. Requests would have to leave that CPU free all the time (journal/scheduling.md). The duty
// cycle rises with the backlog, so it settles at what the load needs on any machine.
type pacer struct {
	lifetime context.Context
	// getBacklog returns 0 if the work has time, and at least 1 if it must run without a pause.
	getBacklog func() float64
	// periodStart is the end of the last sleep, and unreportedBytes the work since the last pause.
	periodStart     time.Time
	unreportedBytes int
}

// reportWork is called for each record or page that the work has read. It fails once the lifetime has ended.
func (p *pacer) reportWork(byteCount int) error {
	if p.unreportedBytes += byteCount; p.unreportedBytes < bytesPerPause {
		return nil
	}
	p.pause()
	return context.Cause(p.lifetime)
}

// pause sleeps at the end of a period. Otherwise it yields the CPU, for which an event loop would else
// wait a whole time slice. On a saturated machine a thread that yields gets almost no CPU, so work
// that is behind does neither.
func (p *pacer) pause() {
	p.unreportedBytes = 0
	backlog := p.getBacklog()
	if backlog >= 1 {
		return
	}
	if time.Since(p.periodStart) < workPeriod {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
		return
	}
	time.Sleep(computeSleep(backlog))
	p.periodStart = time.Now()
}

func computeSleep(backlog float64) time.Duration {
	dutyCycle := minDutyCycle + (1-minDutyCycle)*backlog
	return time.Duration(float64(workPeriod) * (1/dutyCycle - 1))
}

// getFullBacklog is the backlog of work that a caller waits for.
func getFullBacklog() float64 { return 1 }
