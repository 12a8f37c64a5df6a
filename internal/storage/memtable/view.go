package memtable

import (
	"bytes"
	"iter"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/storage"
)

// prefetchCount is the number of records whose cache misses an iterator overlaps.
const prefetchCount = 8

// View is the content of a table between two batches.
type View struct {
	table *Table
	// endOffset hides the versions of later batches.
	endOffset    uint32
	deletedSpans []deletedSpan
}

// GetView returns the current content.
func (t *Table) GetView() View {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return View{table: t, endOffset: t.tree.usedBytes, deletedSpans: *t.deletedSpans.Load()}
}

// GetEndOffset returns a value for Iterator.StartOffset that hides the content of v.
func (v View) GetEndOffset() uint32 { return v.endOffset }

// Get is like Table.Get.
func (v View) Get(key []byte) (value []byte, exists bool) { return v.getHashed(HashKey(key)) }

func (v View) getHashed(key HashedKey) (value []byte, exists bool) {
	if _, record := v.table.findSlot(key.key, key.hash); record != 0 {
		if version := v.findVersion(record, key.key); version != 0 {
			return v.table.tree.getData(version), true
		}
	}
	return nil, v.IsInDeletedSpan(key.key)
}

// findVersion returns the visible version of record, whose key is key, or 0.
func (v View) findVersion(record uint32, key []byte) uint32 {
	version := v.table.tree.getLink(record)
	for version >= v.endOffset {
		version = v.table.tree.getLink(version)
	}
	if v.isDeletedAfter(key, version) {
		return 0
	}
	return version
}

// IsInDeletedSpan reports whether the view hides key in older data.
func (v View) IsInDeletedSpan(key []byte) bool { return v.isDeletedAfter(key, 0) }

func (v View) isDeletedAfter(key []byte, version uint32) bool {
	for index := range v.deletedSpans {
		span := &v.deletedSpans[index]
		if version < span.offset && bytes.Compare(key, span.End) < 0 && bytes.Compare(span.Start, key) <= 0 {
			return true
		}
	}
	return false
}

// GetDeletedSpans returns the spans that the view hides in older data.
func (v View) GetDeletedSpans() (spans []storage.Span) {
	for _, span := range v.deletedSpans {
		spans = append(spans, span.Span)
	}
	return spans
}

// LimitTo returns a view that equals v within span, and may be faster there.
func (v View) LimitTo(span storage.Span) View {
	for range v.SelectDeletedSpans(span) {
		return v
	}
	v.deletedSpans = nil
	return v
}

// SelectDeletedSpans yields those of GetDeletedSpans that overlap span.
func (v View) SelectDeletedSpans(span storage.Span) iter.Seq[storage.Span] {
	return func(yield func(storage.Span) bool) {
		for _, deleted := range v.deletedSpans {
			if deleted.Overlaps(span) && !yield(deleted.Span) {
				return
			}
		}
	}
}

// Iterator visits the sets and deletions of a view in key order, except those that a span deleted.
type Iterator struct {
	View
	// End, unless it is nil, is the first key that the iterator does not examine. Without it, a move
	// would pass every hidden key of a large deleted span that follows the caller's keys.
	End []byte
	// StartOffset hides the keys that have not been written since the view with this GetEndOffset.
	StartOffset uint32
	// Key is nil at the end, and Value is nil for a deletion.
	Key, Value []byte
	// records[index:count] follow the current one. They are copied from a leaf, which may change.
	records                       [nodeCapacity]uint32
	index, count, prefetchedCount int
	// nextLeaf followed that leaf at the time of the copy, or is 0. Records move only to new leaves on
	// their right, so all further records of the view are in it or after it.
	nextLeaf uint32
}

// Seek moves to the first key at or after key.
func (i *Iterator) Seek(key []byte) {
	i.table.mutex.RLock()
	i.loadRecords(i.table.tree.findLeaf(key))
	i.table.mutex.RUnlock()
	i.Next()
}

// loadRecords requires the table's mutex.
func (i *Iterator) loadRecords(leaf *node, start int) {
	i.index, i.prefetchedCount, i.count = 0, 0, copy(i.records[:], leaf.records[start:leaf.count])
	if i.nextLeaf = leaf.next; i.nextLeaf != 0 {
		prefetch.ForRead(&i.table.tree.getNode(i.nextLeaf).count)
	}
}

// loadNextLeaf reports whether there is one.
func (i *Iterator) loadNextLeaf() bool {
	if i.nextLeaf == 0 {
		return false
	}
	i.table.mutex.RLock()
	defer i.table.mutex.RUnlock()
	i.loadRecords(i.table.tree.getNode(i.nextLeaf), 0)
	return true
}

// Next moves to the following key.
func (i *Iterator) Next() {
	for tree := &i.table.tree; i.index < i.count || i.loadNextLeaf(); {
		for i.prefetchedCount < min(i.index+prefetchCount, i.count) {
			tree.prefetchRecordAndVersion(i.records[i.prefetchedCount])
			i.prefetchedCount++
		}
		record := i.records[i.index]
		if i.Key = tree.getData(record); i.End != nil && bytes.Compare(i.Key, i.End) >= 0 {
			break
		}
		i.index++
		if version := i.findVersion(record, i.Key); version != 0 && version >= i.StartOffset {
			i.Value = tree.getData(version)
			return
		}
	}
	i.Key, i.Value = nil, nil
}
