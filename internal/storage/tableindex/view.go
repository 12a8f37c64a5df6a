package tableindex

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// span is the part of a file that belongs to the LSM tree.
type span struct {
	start, end []byte
	// table is nil if the file has no index.
	table *table
}

// view is one version of the LSM tree, as a partition of the key space into intervals that each
// have one list of tables. A lookup needs one binary search instead of one per level.
type view struct {
	// mutex is held shared by lookups. It is locked for good when the view is replaced.
	mutex sync.RWMutex
	// starts has the first key of each interval, in order.
	starts [][]byte
	// tables has, for each interval, the tables that overlap it, newest first.
	tables [][]*table
}

// newView returns the view of spans, in which a key's newer entries precede its older ones.
func newView(spans []span) *view {
	v := &view{starts: [][]byte{nil}}
	for _, s := range spans {
		v.starts = append(v.starts, s.start, s.end)
	}
	slices.SortFunc(v.starts, bytes.Compare)
	v.starts = slices.CompactFunc(v.starts, bytes.Equal)
	// Adjacent keys share cache lines and pages.
	packed := slices.Concat(v.starts...)
	for index, start := range v.starts {
		v.starts[index], packed = packed[:len(start)], packed[len(start):]
	}
	v.tables = make([][]*table, len(v.starts))
	for _, s := range spans {
		for index, end := v.findInterval(s.start), v.findInterval(s.end); index < end; index++ {
			v.tables[index] = append(v.tables[index], s.table)
		}
	}
	return v
}

func (v *view) findInterval(key []byte) int {
	return sort.Search(len(v.starts), func(index int) bool { return bytes.Compare(v.starts[index], key) > 0 }) - 1
}

func (v *view) findKey(key []byte, hash uint64, mayBlock bool) (value []byte, isKnown bool) {
	for _, t := range v.tables[v.findInterval(key)] {
		if t == nil {
			return nil, false
		}
		if value, exists, isKnown := t.findKey(key, hash, mayBlock); exists || !isKnown {
			return value, isKnown
		}
	}
	return nil, true
}
