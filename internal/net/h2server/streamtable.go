package h2server

import "iter"

// streamTable holds streams by their ID. The zero value is empty.
type streamTable struct {
	// newest is nil, or not in older. Most refused calls end before the next begins, and so never touch a large map.
	newest *stream
	older  map[uint32]*stream
}

func (t *streamTable) add(s *stream) {
	if t.newest != nil {
		if t.older == nil {
			t.older = map[uint32]*stream{}
		}
		t.older[t.newest.id] = t.newest
	}
	t.newest = s
}

// find returns nil if there is no such stream.
func (t *streamTable) find(id uint32) *stream {
	if t.newest != nil && t.newest.id == id {
		return t.newest
	}
	return t.older[id]
}

func (t *streamTable) remove(s *stream) {
	if s == t.newest {
		t.newest = nil
	} else {
		delete(t.older, s.id)
	}
}

func (t *streamTable) count() int {
	if t.newest != nil {
		return len(t.older) + 1
	}
	return len(t.older)
}

// all permits the removal of the current stream.
func (t *streamTable) all() iter.Seq[*stream] {
	return func(yield func(*stream) bool) {
		if t.newest != nil && !yield(t.newest) {
			return
		}
		for _, s := range t.older {
			if !yield(s) {
				return
			}
		}
	}
}
