package client

import (
	"slices"
	"sort"
	"sync"
)

// spanSet is a set of keys that only shrinks. It is safe for concurrent use.
type spanSet struct {
	mutex sync.Mutex
	// spans are disjoint, not empty and in order.
	spans []Span
}

// findOverlapping returns the indexes of the spans that overlap span. The caller holds the mutex.
func (s *spanSet) findOverlapping(span Span) (start, end int) {
	return sort.Search(len(s.spans), func(index int) bool { return s.spans[index].End > span.Start }),
		sort.Search(len(s.spans), func(index int) bool { return s.spans[index].Start >= span.End })
}

func (s *spanSet) overlaps(span Span) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start, end := s.findOverlapping(span)
	return start < end
}

func (s *spanSet) remove(span Span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if start, end := s.findOverlapping(span); start < end {
		remainders := []Span{{s.spans[start].Start, span.Start}, {span.End, s.spans[end-1].End}}
		s.spans = slices.Replace(s.spans, start, end, slices.DeleteFunc(remainders, func(r Span) bool { return r.Start >= r.End })...)
	}
}

func (s *spanSet) listSpans() []Span {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.spans)
}
