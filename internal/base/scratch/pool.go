// Package scratch reuses large working memory among goroutines.
package scratch

import (
	"sync"
	"sync/atomic"
)

// slotCount covers the users that a loaded node has at once.
const slotCount = 4

// Pool is like sync.Pool, for a few large objects. The zero value is empty. It never waits.
//
// A sync.Pool keeps an object for each processor, and loses those of the rarely used ones to the garbage collector.
// A store has several times more processors than CPUs, so it would build the objects again and again, and use
// another one each time, which no CPU cache holds.
type Pool[T any] struct {
	slots    [slotCount]atomic.Pointer[T]
	overflow sync.Pool
}

// Take returns an object as it was put, or a zero one.
func (p *Pool[T]) Take() *T {
	for index := range p.slots {
		if object := p.slots[index].Load(); object != nil && p.slots[index].CompareAndSwap(object, nil) {
			return object
		}
	}
	if object, exists := p.overflow.Get().(*T); exists {
		return object
	}
	return new(T)
}

// Put takes ownership of object.
func (p *Pool[T]) Put(object *T) {
	for index := range p.slots {
		if p.slots[index].Load() == nil && p.slots[index].CompareAndSwap(nil, object) {
			return
		}
	}
	p.overflow.Put(object)
}
