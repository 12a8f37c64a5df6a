package routing

import (
	"bytes"

	"github.com/google/btree"
)

const treeDegree = 16

// interval assigns a value to the keys from start up to, and not including, end.
type interval[V any] struct {
	start, end []byte
	value      V
}

// intervalMap holds non-empty intervals that do not overlap. Gaps are allowed.
type intervalMap[V any] struct {
	tree *btree.BTreeG[interval[V]]
}

func newIntervalMap[V any]() intervalMap[V] {
	return intervalMap[V]{btree.NewG(treeDegree, func(a, b interval[V]) bool {
		return bytes.Compare(a.start, b.start) < 0
	})}
}

// clone takes constant time. The two maps share nodes until either is modified.
func (m intervalMap[V]) clone() intervalMap[V] { return intervalMap[V]{m.tree.Clone()} }

func (m intervalMap[V]) find(key []byte) (found interval[V], ok bool) {
	m.tree.DescendLessOrEqual(interval[V]{start: key}, func(candidate interval[V]) bool {
		if bytes.Compare(key, candidate.end) < 0 {
			found, ok = candidate, true
		}
		return false
	})
	return found, ok
}

// findBefore returns the interval that contains the keys just below key.
func (m intervalMap[V]) findBefore(key []byte) (found interval[V], ok bool) {
	m.tree.DescendLessOrEqual(interval[V]{start: key}, func(candidate interval[V]) bool {
		if bytes.Equal(candidate.start, key) {
			return true
		}
		if bytes.Compare(key, candidate.end) <= 0 {
			found, ok = candidate, true
		}
		return false
	})
	return found, ok
}

// ascend visits the intervals that end after from, in key order, until visit returns false.
func (m intervalMap[V]) ascend(from []byte, visit func(interval[V]) bool) {
	if first, ok := m.find(from); ok {
		from = first.start
	}
	m.tree.AscendGreaterOrEqual(interval[V]{start: from}, visit)
}

// overlay assigns update.value to each key of update that has no value, or a value for which
// isOlder returns true. It returns whether any key changed, and the parts that it overwrote.
func (m intervalMap[V]) overlay(update interval[V], isOlder func(V) bool) (isChanged bool, overwritten []interval[V]) {
	if last, ok := m.tree.Max(); !ok || bytes.Compare(last.end, update.start) <= 0 {
		return m.insert(update.start, update.end, update.value), nil // as in a full synchronization
	}
	var overlaps []interval[V]
	m.ascend(update.start, func(existing interval[V]) bool {
		if bytes.Compare(existing.start, update.end) >= 0 {
			return false
		}
		overlaps = append(overlaps, existing)
		return true
	})
	// Keys of update below cursor have their final value.
	cursor := update.start
	for _, existing := range overlaps {
		if !isOlder(existing.value) {
			isChanged = m.insert(cursor, existing.start, update.value) || isChanged
			cursor = existing.end
			continue
		}
		m.tree.Delete(existing)
		if m.insert(existing.start, update.start, existing.value) {
			existing.start = update.start
		}
		if m.insert(update.end, existing.end, existing.value) {
			existing.end = update.end
		}
		overwritten = append(overwritten, existing)
	}
	return m.insert(cursor, update.end, update.value) || isChanged, overwritten
}

// insert adds an interval unless it is empty, and reports whether it did.
func (m intervalMap[V]) insert(start, end []byte, value V) bool {
	if bytes.Compare(start, end) >= 0 {
		return false
	}
	m.tree.ReplaceOrInsert(interval[V]{start, end, value})
	return true
}
