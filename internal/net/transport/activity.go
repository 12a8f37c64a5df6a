package transport

import "time"

const (
	// A loop is quiet if its last gapSmoothing or so iterations were idleGap apart on average, and
	// busy if they were less than busyGap apart.
	busyGap      = 250 * time.Microsecond
	idleGap      = time.Millisecond
	gapSmoothing = 8
)

// activity tracks how often a loop runs, which decides the cheapest way for it to wait.
type activity struct {
	lastStart, meanGap time.Duration
}

func (a *activity) recordIteration(start time.Duration) {
	// The cap lets the mean fall quickly after a long idle period.
	a.meanGap += (min(start-a.lastStart, 16*idleGap) - a.meanGap) / gapSmoothing
	a.lastStart = start
}

func (a *activity) isIdle() bool { return a.meanGap >= idleGap }

func (a *activity) isBusy() bool { return a.meanGap < busyGap }
