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
	// maxUntrackedBytes has room for about the base files of a store with a few terabytes.
	maxUntrackedBytes = 8 << 20
	// untrackedSpanBytes is the memory of an untrackedSpan without its keys.
	untrackedSpanBytes = 64
)

// untrackedSpanSet has the spans with changes that neither the memtables nor the delta show. A merge into the base
// drops deletions and mixes new records with all old ones. A deleted span and an ingestion leave no record per key.
type untrackedSpanSet struct {
	mutex sync.Mutex
	// spans is in key order, without overlaps. byteCount is their memory.
	spans     []untrackedSpan
	byteCount int
	// minSequence is the highest sequence of the spans that the set has dropped.
	minSequence uint64
}

// untrackedSpan has such changes up to sequence.
type untrackedSpan struct {
	storage.Span
	sequence uint64
}

func countUntrackedBytes(spans []untrackedSpan) (byteCount int) {
	for _, span := range spans {
		byteCount += untrackedSpanBytes + len(span.Start) + len(span.End)
	}
	return byteCount
}

// findOverlap returns the indexes [first, last) of the spans that overlap span.
func (s *untrackedSpanSet) findOverlap(span storage.Span) (first, last int) {
	first = sort.Search(len(s.spans), func(index int) bool { return bytes.Compare(s.spans[index].End, span.Start) > 0 })
	return first, sort.Search(len(s.spans), func(index int) bool { return bytes.Compare(s.spans[index].Start, span.End) >= 0 })
}

// add raises the sequence of the keys of span.
func (s *untrackedSpanSet) add(span storage.Span, sequence uint64) {
	if span.IsEmpty() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	span = cloneSpan(span)
	first, last := s.findOverlap(span)
	var replacements []untrackedSpan
	appendPart := func(start, end []byte, sequence uint64) {
		if part := (storage.Span{Start: start, End: end}); !part.IsEmpty() {
			replacements = append(replacements, untrackedSpan{part, sequence})
		}
	}
	overlaps, nextKey := s.spans[first:last], span.Start
	if len(overlaps) > 0 && overlaps[0].sequence <= sequence {
		appendPart(overlaps[0].Start, span.Start, overlaps[0].sequence)
	}
	for _, other := range overlaps {
		if other.sequence > sequence {
			appendPart(nextKey, other.Start, sequence)
			replacements, nextKey = append(replacements, other), other.End
		}
	}
	if appendPart(nextKey, span.End, sequence); len(overlaps) > 0 && s.spans[last-1].sequence <= sequence {
		appendPart(span.End, s.spans[last-1].End, s.spans[last-1].sequence)
	}
	s.byteCount += countUntrackedBytes(replacements) - countUntrackedBytes(overlaps)
	for s.spans = slices.Replace(s.spans, first, last, replacements...); s.byteCount > maxUntrackedBytes; {
		s.dropOldestSpans()
	}
}

// dropOldestSpans drops at least a quarter of the spans.
func (s *untrackedSpanSet) dropOldestSpans() {
	bySequence := slices.SortedFunc(slices.Values(s.spans), func(a, b untrackedSpan) int { return cmp.Compare(a.sequence, b.sequence) })
	s.minSequence = max(s.minSequence, bySequence[len(bySequence)/4].sequence)
	s.spans = slices.DeleteFunc(s.spans, func(span untrackedSpan) bool { return span.sequence <= s.minSequence })
	s.byteCount = countUntrackedBytes(s.spans)
}

// hasChangeAfter reports whether span may have an untracked change with a higher sequence.
func (s *untrackedSpanSet) hasChangeAfter(span storage.Span, sequence uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first, last := s.findOverlap(span)
	return s.minSequence > sequence || slices.ContainsFunc(s.spans[first:max(first, last)], func(other untrackedSpan) bool { return other.sequence > sequence })
}

// isTransient reports whether span lies within a transient zone. Spans are deleted there every second, so no changes are tracked.
func (e *Engine) isTransient(span storage.Span) bool {
	zone, zoneSpan := e.limits.zones.Find(span.Start)
	return zone.IsTransient && bytes.Compare(span.End, zoneSpan.End) <= 0
}

// addUntrackedSpans must precede the first view that shows the change.
func (e *Engine) addUntrackedSpans(sequence uint64, spans ...storage.Span) {
	for _, span := range spans {
		if !e.isTransient(span) {
			e.untrackedSpans.add(span, sequence)
		}
	}
}

// recordTreeChange assigns sequences to the files of change, of which base enters the base. It requires commitMutex.
func (e *Engine) recordTreeChange(change treeChange, base []*extent) {
	var sequence uint64
	if change.flushed != nil {
		sequence = change.flushed.lastSequence
	} else {
		e.sequence++
		sequence = e.sequence
		e.addUntrackedSpans(sequence, change.deletedSpans...)
	}
	for _, f := range change.deltaFiles {
		f.sequence = sequence
	}
	for _, added := range base {
		e.addUntrackedSpans(sequence, added.Span)
	}
}

// recordMerge passes the highest sequence of the delta that step has read on to its outputs.
func (e *Engine) recordMerge(step *mergeStep) {
	var sequence uint64
	for _, input := range step.inputs.getDelta().selectExtents(step.span) {
		sequence = max(sequence, input.file.sequence)
	}
	for _, f := range step.outputs {
		f.sequence = sequence
	}
	if step.runs.oldest == baseID && sequence > 0 {
		e.addUntrackedSpans(sequence, step.span)
	}
}

func (v *view) GetChangeMark() storage.ChangeMark {
	return storage.ChangeMark{Sequence: v.sequence, MemTableOffset: v.contents[0].GetEndOffset()}
}

// NewChangeIterator reads the oldest source with a change and all newer ones, because they may hide its records.
func (v *view) NewChangeIterator(span storage.Span, since storage.ChangeMark, options storage.IteratorOptions) storage.Iterator {
	e := v.engine
	if e.limits.zones.GetZone(span.Start).IsTransient || e.untrackedSpans.hasChangeAfter(span, since.Sequence) {
		return nil
	}
	runs := v.version.tree.getDelta()
	isChanged := func(e *extent) bool { return e.file.sequence > since.Sequence }
	for len(runs) > 0 && !slices.ContainsFunc(runs[len(runs)-1].selectExtents(span), isChanged) {
		runs = runs[:len(runs)-1]
	}
	memTables := v.contents[:len(v.version.memTables)]
	markedIndex := slices.IndexFunc(v.version.memTables, func(t *memTable) bool { return t.startSequence <= since.Sequence })
	startsInMemTable := len(runs) == 0 && markedIndex >= 0
	if startsInMemTable {
		memTables = memTables[:markedIndex+1]
	}
	c := e.newCursor(memTables, runs, span, options)
	if c.keepsDeletions = true; startsInMemTable {
		c.sources[markedIndex].memTable.StartOffset = since.MemTableOffset
	}
	return v.applyPacing(c, options)
}
