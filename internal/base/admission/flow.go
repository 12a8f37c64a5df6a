package admission

import (
	"iter"
	"time"
)

type entry[T any] struct {
	item               T
	cost               int
	pushedAt, deadline time.Duration
}

// flow is the waiting work of one account, lane and class.
type flow[T any] struct {
	key uint64
	// entries is in the order of arrival, and cost is their sum.
	entries []entry[T]
	cost    int
	// maxCost is the backlog that the flow has been found to serve in time, or 0 if none of its work has been shed.
	maxCost int
	// earlyDeadline is the first of the deadlines that are well before one of an older entry, or 0.
	latestDeadline, earlyDeadline time.Duration
	// deficit is what the flow may still start in this round. An item may take it below 0.
	deficit  int
	lateness lateness
	// hasExpired is set while the queue stands in which an entry has reached its deadline.
	hasExpired bool
	wasPaused  bool
	next       *flow[T]
	// entryStorage backs the first entries.
	entryStorage [2]entry[T]
}

func (f *flow[T]) recordDeadline(deadline time.Duration) {
	f.latestDeadline = max(f.latestDeadline, deadline)
	if deadline < f.latestDeadline-standingInterval && (f.earlyDeadline == 0 || deadline < f.earlyDeadline) {
		f.earlyDeadline = deadline
	}
}

// flowList is a singly linked list. The zero value is empty.
type flowList[T any] struct{ first, last *flow[T] }

func (l *flowList[T]) pushBack(f *flow[T]) {
	if l.first == nil {
		l.first = f
	} else {
		l.last.next = f
	}
	l.last = f
}

func (l *flowList[T]) popFront() *flow[T] {
	f := l.first
	l.first, f.next = f.next, nil
	return f
}

func (l *flowList[T]) prepend(other *flowList[T]) {
	if other.first == nil {
		return
	}
	if l.first == nil {
		l.last = other.last
	}
	other.last.next, l.first = l.first, other.first
}

func iterateFlows[T any](lists []flowList[T]) iter.Seq[*flow[T]] {
	return func(yield func(*flow[T]) bool) {
		for _, list := range lists {
			for f := list.first; f != nil; f = f.next {
				if !yield(f) {
					return
				}
			}
		}
	}
}
