package simloop

import (
	"cmp"
	"slices"
	"time"
)

// suspension is a period in which a machine does not run and none of its clocks advances.
type suspension struct {
	startedAt time.Duration
	// timers were pending at startedAt, in the order in which they are due.
	timers []scheduledEvent
}

// Suspend is Pause with the monotonic, boot and wall clocks stopped, as in a virtual machine whose
// host hides the gap. It does nothing to a process that is suspended already.
func (p *Process) Suspend() {
	if p.suspension == nil {
		p.suspension = &suspension{startedAt: p.world.now, timers: p.world.queue.removeTimers(p)}
	}
}

// Wake ends a suspension. All clocks continue from where they stopped, so the wall clock is behind
// until SynchronizeWallClock or a restart.
func (p *Process) Wake() {
	ended := p.suspension
	if ended == nil {
		return
	}
	duration := p.world.now - ended.startedAt
	p.suspension, p.stoppedDuration = nil, p.stoppedDuration+duration
	for _, timer := range ended.timers {
		p.world.queue.push(timer.time+duration, timer.loop, timer.callback)
	}
	p.continueRunning()
}

// SynchronizeWallClock adds the time of the finished suspensions to the wall clock.
func (p *Process) SynchronizeWallClock() { p.wallCorrection = p.stoppedDuration }

// getClockTime returns the time of the world, less the time for which the process was suspended.
func (p *Process) getClockTime() time.Duration {
	if p.suspension != nil {
		return p.suspension.startedAt - p.stoppedDuration
	}
	return p.world.now - p.stoppedDuration
}

// removeTimers removes the events of the loops of p, and returns them in order.
func (q *eventQueue) removeTimers(p *Process) (timers []scheduledEvent) {
	// A sorted slice is a heap.
	slices.SortFunc(q.events, func(a, b scheduledEvent) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.sequence, b.sequence))
	})
	q.events = slices.DeleteFunc(q.events, func(event scheduledEvent) bool {
		isTimer := event.loop != nil && event.loop.process.runState == p.runState
		if isTimer {
			timers = append(timers, event)
		}
		return isTimer
	})
	return timers
}
