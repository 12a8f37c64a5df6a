package tableindex

import (
	"bytes"
	"errors"
	"slices"
	"sync"
)

var errNoIndex = errors.New("a table of the span has no index")

// Iterator visits the newest entry of each key in order, deletions included, as of its creation. It
// belongs to one goroutine, and delays refreshes until it is closed.
//
// Its moves return a key, which is nil at the end or after an error, and a value, which is nil for
// a deletion. Both are valid until the next move.
type Iterator struct {
	view *view
	// expectedKeyCount sizes the first reads.
	expectedKeyCount int
	end              []byte
	// intervalEnd is where the current interval of view ends, or end if that is lower.
	intervalEnd []byte
	// sources has the tables of the interval that have more keys, newest first. The elements beyond
	// its length are kept for their buffers.
	sources []*tableIterator
	// sourcesAtKey has the sources that are at the current key, newest first.
	sourcesAtKey []*tableIterator
	err          error
}

var iteratorPool = sync.Pool{New: func() any { return new(Iterator) }}

// NewIterator returns nil if the index can answer nothing. It does not block.
func (x *Index) NewIterator() *Iterator {
	v := x.acquireView()
	if v == nil {
		return nil
	}
	i := iteratorPool.Get().(*Iterator)
	i.view, i.expectedKeyCount, i.err = v, 0, nil
	return i
}

// SetExpectedKeyCount tells Start how many keys the caller will probably visit.
func (i *Iterator) SetExpectedKeyCount(count int) { i.expectedKeyCount = count }

// Start moves to the first key of [start, end).
func (i *Iterator) Start(start, end []byte) (key, value []byte) {
	i.end = end
	i.openInterval(start, i.expectedKeyCount)
	return i.findLowestKey()
}

func (i *Iterator) openInterval(start []byte, keyCount int) {
	interval := i.view.findInterval(start)
	if i.intervalEnd = i.end; interval+1 < len(i.view.starts) && bytes.Compare(i.view.starts[interval+1], i.end) < 0 {
		i.intervalEnd = i.view.starts[interval+1]
	}
	tables := i.view.tables[interval]
	if slices.Contains(tables, nil) {
		i.recordError(errNoIndex)
		return
	}
	i.sources = slices.Grow(i.sources[:0], len(tables))[:len(tables)]
	for index, t := range tables {
		if i.sources[index] == nil {
			i.sources[index] = new(tableIterator)
		}
		i.sources[index].reset(t, i.intervalEnd)
	}
	i.recordError(seekForward(i.sources, start, keyCount))
}

// SeekForward moves to the first key at or after target, which is above the current key.
func (i *Iterator) SeekForward(target []byte) (key, value []byte) {
	switch {
	case bytes.Compare(target, i.end) >= 0:
		return nil, nil
	case bytes.Compare(target, i.intervalEnd) >= 0:
		i.openInterval(target, 0)
	default:
		i.sourcesAtKey = i.sourcesAtKey[:0]
		for _, source := range i.sources {
			if bytes.Compare(source.key, target) < 0 {
				i.sourcesAtKey = append(i.sourcesAtKey, source)
			}
		}
		i.recordError(seekForward(i.sourcesAtKey, target, 0))
	}
	return i.findLowestKey()
}

// Next moves to the following key.
func (i *Iterator) Next() (key, value []byte) {
	for _, source := range i.sourcesAtKey {
		i.recordError(source.moveToNext())
	}
	return i.findLowestKey()
}

func (i *Iterator) findLowestKey() (key, value []byte) {
	for i.err == nil {
		sourceCount := 0
		for index, source := range i.sources {
			if source.key == nil {
				continue
			}
			if index > sourceCount {
				i.sources[index], i.sources[sourceCount] = i.sources[sourceCount], source
			}
			sourceCount++
			order := -1
			if key != nil {
				order = bytes.Compare(source.key, key)
			}
			if order < 0 {
				key, value, i.sourcesAtKey = source.key, source.value, append(i.sourcesAtKey[:0], source)
			} else if order == 0 {
				i.sourcesAtKey = append(i.sourcesAtKey, source)
			}
		}
		if i.sources = i.sources[:sourceCount]; key != nil || bytes.Equal(i.intervalEnd, i.end) {
			return key, value
		}
		i.openInterval(i.intervalEnd, 0)
	}
	return nil, nil
}

func (i *Iterator) recordError(err error) {
	if err != nil {
		i.err = err
	}
}

// Error returns why the iterator ended early, in which case the caller must ask Pebble.
func (i *Iterator) Error() error { return i.err }

// Close releases the view.
func (i *Iterator) Close() {
	i.view.mutex.RUnlock()
	i.view = nil
	iteratorPool.Put(i)
}
