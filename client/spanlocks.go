package client

import (
	"slices"
	"sync"
)

// spanLocks gives each key at most one worker, although the spans change with the ranges.
type spanLocks struct {
	mutex sync.Mutex
	// locks has those that are held or awaited.
	locks []*spanLock
}

type spanLock struct {
	span     Span
	released chan struct{}
}

// lock waits for the earlier locks that overlap span.
func (l *spanLocks) lock(span Span) (unlock func()) {
	l.mutex.Lock()
	earlier, unlock := l.listOverlapping(span), l.addLock(span)
	l.mutex.Unlock()
	for _, other := range earlier {
		<-other.released
	}
	return unlock
}

// tryLock returns nil if lock would wait.
func (l *spanLocks) tryLock(span Span) (unlock func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.listOverlapping(span)) > 0 {
		return nil
	}
	return l.addLock(span)
}

func (l *spanLocks) listOverlapping(span Span) []*spanLock {
	return slices.DeleteFunc(slices.Clone(l.locks), func(other *spanLock) bool { return !other.span.Overlaps(span) })
}

func (l *spanLocks) addLock(span Span) (unlock func()) {
	added := &spanLock{span, make(chan struct{})}
	l.locks = append(l.locks, added)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.locks = slices.DeleteFunc(l.locks, func(other *spanLock) bool { return other == added })
		close(added.released)
	}
}
