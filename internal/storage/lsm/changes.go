package lsm

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"
)

// maxUntrackedSpanCount is about the number of base files of a store with a few terabytes.
const maxUntrackedSpanCount = 1 << 15

// untrackedSpanSet has the spans with changes that neither the memtables nor the delta show. A merge into the base
// drops deletions and mixes new records with all old ones. A deleted span and an ingestion leave no record per key.
type untrackedSpanSet struct {
	mutex sync.Mutex
	spans []untrackedSpan
	// minSequence is the highest sequence of the spans that the set has dropped.
	minSequence uint64
}

// untrackedSpan has such changes up to sequence.
type untrackedSpan struct {
	storage.Span
	sequence uint64
}

func (s *untrackedSpanSet) add(span storage.Span, sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spans = slices.DeleteFunc(s.spans, func(other untrackedSpan) bool {
		return other.sequence <= sequence && bytes.Compare(span.Start, other.Start) <= 0 && bytes.Compare(other.End, span.End) <= 0
	})
	if s.spans = append(s.spans, untrackedSpan{cloneSpan(span), sequence}); len(s.spans) > maxUntrackedSpanCount {
		slices.SortFunc(s.spans, func(a, b untrackedSpan) int { return cmp.Compare(a.sequence, b.sequence) })
		droppedCount := len(s.spans) / 4
		s.minSequence = max(s.minSequence, s.spans[droppedCount-1].sequence)
		s.spans = slices.Delete(s.spans, 0, droppedCount)
	}
}

// hasChangeAfter reports whether span may have an untracked change with a higher sequence.
func (s *untrackedSpanSet) hasChangeAfter(span storage.Span, sequence uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.minSequence > sequence || slices.ContainsFunc(s.spans, func(other untrackedSpan) bool { return other.sequence > sequence && other.Overlaps(span) })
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
