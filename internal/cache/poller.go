package cache

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// tickInterval is the resolution of all hedges, backoffs and deadlines.
	tickInterval = 2 * time.Millisecond
	// maxPollInterval bounds how long an operation takes to notice a new leader.
	maxPollInterval = 24 * time.Millisecond
	// firstPollLatenessFactor delays the first poll of a read on a loop whose ticks are late.
	firstPollLatenessFactor = 3
)

// poller stands in for the timers of all operations of a loop. It polls each operation at an
// interval that grows with its age, which also makes it the backoff of retries. Most operations
// end before their first poll and cost one append and one swap.
type poller struct {
	loop        event.Loop
	ticker      *event.Trigger
	entries     []pollEntry // every operation in flight, at its pollIndex
	due         []*operation
	scheduledAt time.Duration
	isScheduled bool
	// lateness is how long after its time the last tick ran.
	lateness time.Duration
	onEmpty  func()
}

type pollEntry struct {
	dueAt     time.Duration
	operation *operation
}

func newPoller(loop event.Loop) *poller {
	p := &poller{loop: loop}
	p.ticker = event.NewTrigger(loop, p.pollOperations)
	return p
}

func (p *poller) add(o *operation) {
	o.pollIndex = len(p.entries)
	// A read takes at least two iterations. If these are long, an earlier poll would only make them longer.
	firstPollDelay := min(max(tickInterval, firstPollLatenessFactor*p.lateness), maxPollInterval)
	if o.isWrite() {
		firstPollDelay = maxPollInterval // It is never hedged, and usually takes several ticks.
	}
	// No poll may be due in this iteration, at whose end a get starts its first attempt.
	now := p.loop.Now()
	p.entries = append(p.entries, pollEntry{max(min(now+firstPollDelay, o.deadline), now+1), o})
	p.scheduleTick()
}

// schedulePoll makes sure that the next poll of o is no later than its backoff.
func (p *poller) schedulePoll(o *operation) {
	entry := &p.entries[o.pollIndex]
	entry.dueAt = min(entry.dueAt, getNextPollAt(o, p.loop.Now()))
}

func getNextPollAt(o *operation, now time.Duration) time.Duration {
	return min(o.deadline, now+min((now-o.arrivedAt)/4, maxPollInterval))
}

func (p *poller) scheduleTick() {
	if !p.isScheduled {
		p.isScheduled, p.scheduledAt = true, p.loop.Now()
		p.ticker.ScheduleAfter(tickInterval)
	}
}

func (p *poller) remove(o *operation) {
	last := len(p.entries) - 1
	moved := p.entries[last]
	p.entries[o.pollIndex], moved.operation.pollIndex = moved, o.pollIndex
	p.entries[last] = pollEntry{}
	p.entries = p.entries[:last]
}

func (o *operation) prefetch() { prefetch.ForWrite(o) }

func (p *poller) pollOperations() {
	now := p.loop.Now()
	p.isScheduled, p.lateness = false, now-p.scheduledAt-tickInterval
	for i := range p.entries {
		if entry := &p.entries[i]; entry.dueAt <= now {
			p.due = append(p.due, entry.operation)
		}
	}
	// A poll can end only its own operation, so the others in due stay in flight.
	for i, o := range p.due {
		prefetchAhead(p.due, i)
		p.entries[o.pollIndex].dueAt = getNextPollAt(o, now)
		o.poll(now)
	}
	p.due = resetSlice(p.due)
	if len(p.entries) > 0 {
		p.scheduleTick()
	} else if done := p.onEmpty; done != nil {
		p.onEmpty = nil
		done()
	}
}

// awaitEmpty calls done at the first tick at which no operation is in flight.
func (p *poller) awaitEmpty(done func()) {
	p.onEmpty = done
	p.scheduleTick()
}
