package pebbleengine

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Background work may proceed at workPerCommittedByte times the rate of commits, which is
	// about twice what it needs. Each level 0 sublevel above normalSublevelCount adds half.
	workPerCommittedByte = 6
	normalSublevelCount  = 5
	// behindSublevelCount is well above the number of sublevels at which a compaction starts.
	behindSublevelCount   = 10
	minWorkBytesPerSecond = 32 << 20
	// Below idleBytesPerSecond of commits there is no steady load over which to spread the work.
	idleBytesPerSecond = 64 << 10
	commitRateInterval = 250 * time.Millisecond

	// Work may run minSleep ahead of its rate, and make up for at most maxCredit that it did not use.
	// A sleep costs about 100 µs of CPU.
	minSleep  = 20 * time.Millisecond
	maxCredit = 10 * time.Millisecond
)

// pacer spreads flushes, compactions and index builds evenly over time.
//
// Unpaced, they take one or two whole CPUs for seconds, on all replicas at the same moment, and then
// none. Requests would have to leave those CPUs free all the time (journal/scheduling.md).
//
// The unit of work is one byte that a compaction writes.
type pacer struct {
	isDisabled     bool
	committedBytes atomic.Int64
	// sublevelCount is as of the last flush.
	sublevelCount atomic.Int32
	// isFlushBehind reports whether a full memtable waits for the flush of another.
	isFlushBehind func() bool
	// waiterCount counts the callers that wait for background work.
	waiterCount atomic.Int32

	// mutex guards the fields below.
	mutex sync.Mutex
	// readyAt is when the rate has covered all reported work.
	readyAt time.Time
	// commitRate is in bytes per second, up to measuredAt, when committedBytes was measuredBytes.
	commitRate    float64
	measuredAt    time.Time
	measuredBytes int64
}

// suspend lets all work run without sleeping until resume is called.
func (p *pacer) suspend() (resume func()) {
	p.waiterCount.Add(1)
	return func() { p.waiterCount.Add(-1) }
}

// reportWork is called after about every 200 µs of work. It sleeps if the work is ahead of its
// rate. Otherwise it yields the CPU, for which an event loop would else wait a whole time slice.
//
// On a saturated machine a thread that yields gets almost no CPU, so work that is behind does neither.
func (p *pacer) reportWork(byteCount int) {
	if p.isDisabled || p.isFlushBehind() || p.sublevelCount.Load() >= behindSublevelCount {
		return
	}
	if delay := p.reserveTime(time.Now(), byteCount); delay >= minSleep {
		time.Sleep(delay)
	} else {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
	}
}

// reserveTime returns how far all reported work is ahead of its rate.
func (p *pacer) reserveTime(now time.Time, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.measuredAt); elapsed >= commitRateInterval {
		committedBytes := p.committedBytes.Load()
		p.commitRate, p.measuredAt, p.measuredBytes = float64(committedBytes-p.measuredBytes)/elapsed.Seconds(), now, committedBytes
	}
	if p.commitRate < idleBytesPerSecond || p.waiterCount.Load() > 0 {
		return 0
	}
	rate := max(p.commitRate*workPerCommittedByte, minWorkBytesPerSecond)
	rate += rate / 2 * float64(max(p.sublevelCount.Load()-normalSublevelCount, 0))
	if earliest := now.Add(-maxCredit); p.readyAt.Before(earliest) {
		p.readyAt = earliest
	}
	p.readyAt = p.readyAt.Add(time.Duration(float64(byteCount) / rate * float64(time.Second)))
	return p.readyAt.Sub(now)
}
