package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// maxReadIndexWaiters bounds the waiters of a leader that has lost its quorum.
const maxReadIndexWaiters = 4096

// confirmation is the result of a ReadIndex round. It is the zero value if the term ended first.
type confirmation replica.ReadRound

func (c confirmation) isConfirmed() bool { return c.CommitIndex != 0 }

// readIndexQueue holds a leader's waiters for ReadIndex rounds. A waiter never joins a round that has
// started, because that round could predate a write that the waiter must see.
type readIndexQueue struct {
	waiting, inRound []func(confirmation)
}

func (q *readIndexQueue) isFull() bool { return len(q.waiting) >= maxReadIndexWaiters }

func (q *readIndexQueue) failWaiters() {
	for _, done := range slices.Concat(q.inRound, q.waiting) {
		done(confirmation{})
	}
	*q = readIndexQueue{}
}

// confirmer starts the ReadIndex rounds that the requests of one iteration share.
type confirmer struct {
	scheduled []*leadership
	trigger   *event.Trigger
	// isFenced reports whether a recovery may have replaced a range with these witnesses.
	isFenced func(witnesses []*wire.Member) bool
}

func newConfirmer(loop event.Loop, isFenced func([]*wire.Member) bool) *confirmer {
	c := &confirmer{isFenced: isFenced}
	c.trigger = event.NewTrigger(loop, c.startRounds)
	return c
}

// confirm calls done after a round of l that starts after this call.
func (c *confirmer) confirm(l *leadership, done func(confirmation)) {
	if l.readIndex.waiting = append(l.readIndex.waiting, done); len(l.readIndex.waiting) == 1 {
		c.schedule(l)
	}
}

// schedule lets l start a round at the end of this iteration.
func (c *confirmer) schedule(l *leadership) {
	c.scheduled = append(c.scheduled, l)
	c.trigger.Schedule()
}

func (c *confirmer) startRounds() {
	for _, l := range c.scheduled {
		if q := &l.readIndex; len(q.waiting) > 0 && l.CanStartReadRound() {
			q.inRound, q.waiting = q.waiting, nil
			l.execute(l.StartReadRound())
		}
	}
	clear(c.scheduled)
	c.scheduled = c.scheduled[:0]
}

func (c *confirmer) finishRound(l *leadership, result replica.ReadRound) {
	waiters := l.readIndex.inRound
	l.readIndex.inRound = nil
	if c.isFenced(l.replica.GetSummary().Witnesses) {
		result = replica.ReadRound{}
	}
	for _, done := range waiters {
		done(confirmation(result))
	}
	c.schedule(l)
}
