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

// readIndexBatcher starts the ReadIndex rounds that the requests of one iteration share.
type readIndexBatcher struct {
	scheduled []*leadership
	trigger   *event.Trigger
	// isFenced reports whether a recovery may have replaced a range with these witnesses.
	isFenced func(witnesses []*wire.Member) bool
}

func newReadIndexBatcher(loop event.Loop, isFenced func([]*wire.Member) bool) *readIndexBatcher {
	b := &readIndexBatcher{isFenced: isFenced}
	b.trigger = event.NewTrigger(loop, b.startRounds)
	return b
}

// confirm calls done after a round of l that starts after this call.
func (b *readIndexBatcher) confirm(l *leadership, done func(confirmation)) {
	if l.readIndex.waiting = append(l.readIndex.waiting, done); len(l.readIndex.waiting) == 1 {
		b.schedule(l)
	}
}

// schedule lets l start a round at the end of this iteration.
func (b *readIndexBatcher) schedule(l *leadership) {
	b.scheduled = append(b.scheduled, l)
	b.trigger.Schedule()
}

func (b *readIndexBatcher) startRounds() {
	for _, l := range b.scheduled {
		if q := &l.readIndex; len(q.waiting) > 0 && l.CanStartReadRound() {
			q.inRound, q.waiting = q.waiting, nil
			l.execute(l.StartReadRound())
		}
	}
	clear(b.scheduled)
	b.scheduled = b.scheduled[:0]
}

func (b *readIndexBatcher) finishRound(l *leadership, result replica.ReadRound) {
	waiters := l.readIndex.inRound
	l.readIndex.inRound = nil
	if b.isFenced(l.replica.GetSummary().Witnesses) {
		result = replica.ReadRound{}
	}
	for _, done := range waiters {
		done(confirmation(result))
	}
	b.schedule(l)
}
