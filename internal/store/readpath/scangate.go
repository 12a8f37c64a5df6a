package readpath

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	minRunningScanCount = 16
	// A scan waits while its connection has maxScanBacklogBytes unsent, and is tested again after
	// scanRetryDelay.
	maxScanBacklogBytes = 1 << 20
	scanRetryDelay      = time.Millisecond
)

// scanGate bounds the memory of LIST pages, from the start of a scan until its reply has left. A
// queued scan holds none, and its cost says little about the size of its page.
type scanGate struct {
	freeCount int
	// retry tests the queue again. Nothing else reports that a connection has drained.
	retry *event.Trigger
}

func newScanGate(loop event.Loop, maxPageBytes int64, retry func()) *scanGate {
	return &scanGate{
		freeCount: max(minRunningScanCount, int(maxPageBytes/keys.MaxPageBytes)),
		retry:     event.NewTrigger(loop, retry),
	}
}

// canStart reports whether a scan for conn, which may be nil, may start. If it does, the caller calls acquire,
// and release once it has replied.
func (g *scanGate) canStart(conn event.Conn) bool {
	return !g.isFull() && (conn == nil || conn.BufferedBytes() < maxScanBacklogBytes)
}

func (g *scanGate) isFull() bool { return g.freeCount <= 0 }

func (g *scanGate) acquire() { g.freeCount-- }

func (g *scanGate) release() { g.freeCount++ }

func (g *scanGate) scheduleRetry() { g.retry.ScheduleAfter(scanRetryDelay) }
