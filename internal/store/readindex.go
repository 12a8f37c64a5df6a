package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// maxReadIndexWaiters bounds the waiters of a leader that has lost its quorum.
const maxReadIndexWaiters = 4096

// confirmation is the result of a ReadIndex round. It is the zero value if the term ended first.
type confirmation struct {
	// commitIndex covers every write that was acknowledged before the round started.
	commitIndex uint64
	// lastPosition was the end of the log when the round started.
	lastPosition routing.Position
}

func (c confirmation) isConfirmed() bool { return c.commitIndex != 0 }

// readIndexQueue runs one ReadIndex round at a time. A waiter never joins a round that has
// started, because that round could predate a write that the waiter must see.
type readIndexQueue struct {
	waiting, inRound []func(confirmation)
	// result is what the round in progress will confirm.
	result confirmation
}

func (q *readIndexQueue) isEmpty() bool { return len(q.waiting) == 0 && len(q.inRound) == 0 }
func (q *readIndexQueue) isFull() bool  { return len(q.waiting) >= maxReadIndexWaiters }

// confirm calls done after a round that starts after this call.
func (l *leadership) confirm(done func(confirmation)) {
	l.readIndex.waiting = append(l.readIndex.waiting, done)
	// A round leaves nothing to replicate, so it does not postpone quiescence. Otherwise the witnesses'
	// lease renewals would keep the system range sending heartbeats at every tick.
	idleTicks := l.idleTicks
	l.replica.wake()
	l.idleTicks = idleTicks
	if len(l.readIndex.waiting) == 1 {
		l.replica.store.scheduler.scheduleReadRound(l)
	}
}

func (l *leadership) startReadRound() {
	r, q := l.replica, &l.readIndex
	if len(q.waiting) == 0 || len(q.inRound) > 0 || !l.isEstablished || l.hasEnded {
		return
	}
	q.inRound, q.waiting = q.waiting, nil
	q.result = confirmation{commitIndex: r.log.Commit, lastPosition: r.log.GetLastPosition()}
	r.raft.StartReadRound()
}

func (l *leadership) finishReadRound() {
	q := &l.readIndex
	if len(q.inRound) == 0 || !l.replica.raft.IsReadRoundConfirmed() {
		return
	}
	waiters, result := q.inRound, q.result
	q.inRound = nil
	for _, done := range waiters {
		done(result)
	}
	l.replica.store.scheduler.scheduleReadRound(l)
}

func (l *leadership) failReadRounds() {
	for _, waiters := range [][]func(confirmation){l.readIndex.inRound, l.readIndex.waiting} {
		for _, done := range waiters {
			done(confirmation{})
		}
	}
	l.readIndex = readIndexQueue{}
}

// handleWitnessInit tells a witness the end of the log, unsynced and uncommitted entries
// included, if this store still leads in the same term after a ReadIndex round. Under an
// outdated tag that position is at or above the change that ended the tag, so it is safe too.
func (s *Store) handleWitnessInit(tag *wire.TagInit, reply func(position routing.Position)) {
	r := s.replicas.get(tag.RangeId)
	if r == nil || r.leader == nil || r.leader.readIndex.isFull() {
		return
	}
	r.leader.confirm(func(c confirmation) {
		if c.isConfirmed() {
			reply(c.lastPosition)
		}
	})
}
