// Package queue provides a first-in, first-out queue without duplicates.
package queue

// Unique is a queue that ignores a value which it already holds. The zero value is empty.
type Unique[T comparable] struct {
	values   []T
	isQueued map[T]bool
}

// Len returns the number of values.
func (q *Unique[T]) Len() int { return len(q.values) }

// Push appends value, unless it is queued.
func (q *Unique[T]) Push(value T) {
	if q.isQueued == nil {
		q.isQueued = map[T]bool{}
	}
	if !q.isQueued[value] {
		q.isQueued[value], q.values = true, append(q.values, value)
	}
}

// Pop removes and returns up to limit of the oldest values.
func (q *Unique[T]) Pop(limit int) []T {
	values := q.values[:min(limit, len(q.values))]
	if q.values = q.values[len(values):]; len(q.values) == 0 {
		*q = Unique[T]{}
	}
	for _, value := range values {
		delete(q.isQueued, value)
	}
	return values
}
