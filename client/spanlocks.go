package client

import (
	"cmp"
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
	// span is changed only by the holder, with the mutex.
	span     Span
	released chan struct{}
}

// lock waits for the earlier locks that overlap span.
func (l *spanLocks) lock(span Span) *spanLock {
	l.mutex.Lock()
	earlier := l.listOverlapping(span)
	added := l.addLock(span)
	l.mutex.Unlock()
	for _, other := range earlier {
		<-other.released
	}
	return added
}

// lockFreeParts locks the parts of span that no lock overlaps.
func (l *spanLocks) lockFreeParts(span Span) (added []*spanLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, other := range l.listOverlapping(span) {
		if span.Start < other.span.Start {
			added = append(added, l.addLock(Span{span.Start, other.span.Start}))
		}
		span.Start = max(span.Start, other.span.End)
	}
	if span.Start < span.End {
		added = append(added, l.addLock(span))
	}
	return added
}

// listOverlapping returns locks in the order of their start.
func (l *spanLocks) listOverlapping(span Span) []*spanLock {
	overlapping := slices.DeleteFunc(slices.Clone(l.locks), func(other *spanLock) bool { return !other.span.Overlaps(span) })
	slices.SortFunc(overlapping, func(a, b *spanLock) int { return cmp.Compare(a.span.Start, b.span.Start) })
	return overlapping
}

func (l *spanLocks) addLock(span Span) *spanLock {
	l.locks = append(l.locks, &spanLock{span, make(chan struct{})})
	return l.locks[len(l.locks)-1]
}

// unlockBelow releases the keys of held below bound, which is one of them.
func (l *spanLocks) unlockBelow(held *spanLock, bound string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	held.span.Start = bound
}

func (l *spanLocks) unlock(held *spanLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.locks = slices.DeleteFunc(l.locks, func(other *spanLock) bool { return other == held })
	close(held.released)
}
