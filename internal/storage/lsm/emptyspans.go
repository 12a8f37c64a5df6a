package lsm

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	maxEmptySpanCount = 1024
	// maxSpansPerWatch bounds what one scan copies. A scan merges adjacent spans, so the next gets further.
	maxSpansPerWatch = 64
)

// emptySpanSet remembers spans that have only deleted keys, so that scans can seek past them. A
// client that lists a prefix and deletes what it gets would otherwise make every LIST walk all its
// earlier deletions, until a merge drops them. journal/deleted-keys.md has the measurements.
//
// A scan finds such a span in its view, which later commits can outdate. So a watch starts atomically
// with the view, and recordWrites is atomic with each commit. A new key is then in the view, or ends
// the watch before itself, or ends the remembered span before itself.
type emptySpanSet struct {
	mutex sync.Mutex
	// spans is in key order, without overlaps.
	spans   []emptySpan
	watches []*spanWatch
	// useCount is the clock of emptySpan.usedAt.
	useCount uint64
}

type emptySpan struct {
	storage.Span
	endPrefix keyPrefix
	usedAt    uint64
}

// spanWatch is the access of one scan to an emptySpanSet.
type spanWatch struct {
	set *emptySpanSet
	// end is that of the scan's span.
	end []byte
	// unwritten is the part of the scan's span in which no key has been set since the watch began.
	// The set's mutex guards it.
	unwritten storage.Span
	// emptySpans has remembered spans that are empty in the scan's view, in key order.
	emptySpans []storage.Span
}

// startWatch aliases start and end until the watch is stopped.
func (s *emptySpanSet) startWatch(start, end []byte) *spanWatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watch := &spanWatch{set: s, end: end, unwritten: storage.Span{Start: start, End: end}}
	s.watches = append(s.watches, watch)
	for index := s.findSpan(start); index < len(s.spans) && len(watch.emptySpans) < maxSpansPerWatch; index++ {
		span := &s.spans[index]
		if bytes.Compare(span.Start, end) >= 0 {
			break
		}
		s.useCount++
		span.usedAt, watch.emptySpans = s.useCount, append(watch.emptySpans, span.Span)
	}
	return watch
}

// recordWrites removes the keys that writes set from all spans and watches. It keeps their lower parts,
// because queues are appended to at their end.
func (s *emptySpanSet) recordWrites(writes []storage.Write) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, write := range writes {
		if write.IsDelete {
			continue
		}
		for _, watch := range s.watches {
			if watch.unwritten.Contains(write.Key) {
				watch.unwritten.End = bytes.Clone(write.Key)
			}
		}
		if index := s.findSpan(write.Key); index < len(s.spans) {
			if span := &s.spans[index]; bytes.Compare(span.Start, write.Key) <= 0 {
				span.End, span.endPrefix = bytes.Clone(write.Key), getKeyPrefix(write.Key)
			}
		}
	}
}

// forgetAll is like recordWrites, for keys that are not known one by one.
func (s *emptySpanSet) forgetAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spans = nil
	for _, watch := range s.watches {
		watch.unwritten.End = watch.unwritten.Start
	}
}

// findSpan returns the index of the first span that ends after key.
func (s *emptySpanSet) findSpan(key []byte) int {
	target := newSearchKey(key)
	return sort.Search(len(s.spans), func(index int) bool { return target.isBelow(s.spans[index].End, s.spans[index].endPrefix) })
}

// findEmptyEnd returns the end of the remembered span that contains key, or nil. key never decreases
// from one call to the next.
func (w *spanWatch) findEmptyEnd(key []byte) []byte {
	for len(w.emptySpans) > 0 && bytes.Compare(w.emptySpans[0].End, key) <= 0 {
		w.emptySpans = w.emptySpans[1:]
	}
	if len(w.emptySpans) == 0 || bytes.Compare(key, w.emptySpans[0].Start) < 0 {
		return nil
	}
	return w.emptySpans[0].End
}

// addEmptySpan records that the scan has found no key in [start, end). start is within the watch's
// span, and a nil end stands for the end of that span.
func (w *spanWatch) addEmptySpan(start, end []byte) {
	s := w.set
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if end == nil || bytes.Compare(end, w.unwritten.End) > 0 {
		end = w.unwritten.End
	}
	if bytes.Compare(start, end) >= 0 {
		return
	}
	first := s.findSpan(start)
	last := first
	for ; last < len(s.spans) && bytes.Compare(s.spans[last].Start, end) <= 0; last++ {
		start, end = storage.GetMinKey(start, s.spans[last].Start), storage.GetMaxKey(end, s.spans[last].End)
	}
	s.useCount++
	s.spans = slices.Replace(s.spans, first, last, emptySpan{storage.Span{Start: bytes.Clone(start), End: bytes.Clone(end)}, getKeyPrefix(end), s.useCount})
	if len(s.spans) > maxEmptySpanCount {
		oldest := slices.MinFunc(s.spans, func(a, b emptySpan) int { return cmp.Compare(a.usedAt, b.usedAt) })
		s.spans = slices.DeleteFunc(s.spans, func(span emptySpan) bool { return span.usedAt == oldest.usedAt })
	}
}

func (w *spanWatch) stop() {
	s := w.set
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watches = slices.DeleteFunc(s.watches, func(watch *spanWatch) bool { return watch == w })
}
