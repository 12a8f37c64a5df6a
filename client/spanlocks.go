package client

import (
	"cmp"
	"slices"
	"sync"
)

// spanLocks gives each key at most one worker, although the spans change with the ranges.
type spanLocks struct {
	mutex sync.Mutex
	locks []*spanLock
}

type spanLock struct {
	// span is changed only by the holder, with the mutex.
	span     Span
	released chan struct{}
}

// lockFreeParts locks the parts of span that no lock overlaps.
func (l *spanLocks) lockFreeParts(span Span) (added []*spanLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, part := range l.listFreeParts(span) {
		added = append(added, l.addLock(part))
	}
	return added
}

func (l *spanLocks) hasFreePart(span Span) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.listFreeParts(span)) > 0
}

func (l *spanLocks) listFreeParts(span Span) (parts []Span) {
	for _, other := range l.listOverlapping(span) {
		if span.Start < other.span.Start {
			parts = append(parts, Span{span.Start, other.span.Start})
		}
		span.Start = max(span.Start, other.span.End)
	}
	if span.Start < span.End {
		parts = append(parts, span)
	}
	return parts
}

// divideLock returns a new lock with the keys of held from bound on, which is one of them.
func (l *spanLocks) divideLock(held *spanLock, bound string) *spanLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rest := Span{bound, held.span.End}
	held.span.End = bound
	return l.addLock(rest)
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
