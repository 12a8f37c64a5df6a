package lsm

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/storage"
)

// extent is the part of a file that lies in Span. The file's other records do not exist for it.
type extent struct {
	startPrefix, endPrefix keyPrefix
	file                   *file
	storage.Span
	// isWhole means that Span has all records of the file.
	isWhole bool
	// measuredBytes caches the size of an extent that is not whole, and is 0 until it is known.
	measuredBytes atomic.Int64
	// overwrites belongs to the overwriteSampler.
	overwrites overwriteSample
}

func newExtent(f *file, span storage.Span) *extent {
	return &extent{startPrefix: getKeyPrefix(span.Start), endPrefix: getKeyPrefix(span.End), file: f, Span: span}
}

// runID orders the runs by age. A higher one has the newer records.
type runID uint64

const baseID runID = 0

// runRange is the runs from oldest to newest, inclusive.
type runRange struct{ oldest, newest runID }

var allRuns = runRange{baseID, math.MaxUint64}

func (r runRange) contains(id runID) bool { return r.oldest <= id && id <= r.newest }

// run is a sorted sequence of records, with at most one for each key. It is immutable.
type run struct {
	id runID
	// extents is in key order, without overlaps.
	extents []*extent
	// endPrefixes has those of the extents, in few cache lines.
	endPrefixes []keyPrefix
}

func newRun(id runID, extents ...*extent) run {
	r := run{id, extents, make([]keyPrefix, len(extents))}
	for index, e := range extents {
		r.endPrefixes[index] = e.endPrefix
	}
	return r
}

// search is searchExtents for all extents of r.
func (r run) search(key []byte) int {
	first, last := findEqualPrefixes(r.endPrefixes, getKeyPrefix(key))
	return first + searchExtents(r.extents[first:last], key)
}

// searchExtents returns the index of the first extent that ends after key.
func searchExtents(extents []*extent, key []byte) int {
	low, high, target := 0, len(extents), newSearchKey(key)
	for low < high {
		if middle := (low + high) / 2; target.isBelow(extents[middle].End, extents[middle].endPrefix) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// findExtent returns the extent that contains key, or nil.
func (r run) findExtent(key []byte) *extent {
	target := newSearchKey(key)
	if index := r.search(key); index < len(r.extents) && !target.isBelow(r.extents[index].Start, r.extents[index].startPrefix) {
		return r.extents[index]
	}
	return nil
}

// findOverlap returns the indexes [first, last) of the extents that overlap span.
func (r run) findOverlap(span storage.Span) (first, last int) {
	if first = r.search(span.Start); span.IsEmpty() {
		return first, first
	}
	last = r.search(span.End)
	if last < len(r.extents) && bytes.Compare(r.extents[last].Start, span.End) < 0 {
		last++
	}
	return first, last
}

// selectExtents returns the extents that overlap span.
func (r run) selectExtents(span storage.Span) []*extent {
	first, last := r.findOverlap(span)
	return r.extents[first:last]
}

func (r run) hasFile(f *file) bool {
	return slices.ContainsFunc(r.selectExtents(f.span), func(e *extent) bool { return e.file == f })
}

// cutSpan returns r without the keys of span.
func (r run) cutSpan(span storage.Span) run {
	first, last := r.findOverlap(span)
	if first == last {
		return r
	}
	var remainders []*extent
	if left := r.extents[first]; bytes.Compare(left.Start, span.Start) < 0 {
		remainders = append(remainders, newExtent(left.file, storage.Span{Start: left.Start, End: bytes.Clone(span.Start)}))
	}
	if right := r.extents[last-1]; bytes.Compare(span.End, right.End) < 0 {
		remainders = append(remainders, newExtent(right.file, storage.Span{Start: bytes.Clone(span.End), End: right.End}))
	}
	return newRun(r.id, slices.Concat(r.extents[:first], remainders, r.extents[last:])...)
}

// tree is all flushed data: the runs that are not empty, newest first. It is immutable.
type tree []run

// cutSpan returns t without the keys that the given runs have in span.
func (t tree) cutSpan(span storage.Span, runs runRange) tree {
	result := make(tree, 0, len(t))
	for _, r := range t {
		if runs.contains(r.id) {
			r = r.cutSpan(span)
		}
		if len(r.extents) > 0 {
			result = append(result, r)
		}
	}
	return result
}

// addExtents returns t with extents in the run id, which it creates if necessary. The extents
// overlap neither each other nor those of the run.
func (t tree) addExtents(id runID, extents ...*extent) tree {
	if len(extents) == 0 {
		return t
	}
	index, exists := slices.BinarySearchFunc(t, id, func(r run, id runID) int { return cmp.Compare(id, r.id) })
	if t = slices.Clone(t); !exists {
		t = slices.Insert(t, index, run{id: id})
	}
	older, merged := t[index].extents, make([]*extent, 0, len(t[index].extents)+len(extents))
	for _, e := range slices.SortedFunc(slices.Values(extents), compareExtents) {
		count := searchExtents(older, e.Start)
		merged, older = append(append(merged, older[:count]...), e), older[count:]
	}
	merged = append(merged, older...)
	t[index] = newRun(id, merged...)
	return t
}

func compareExtents(a, b *extent) int { return bytes.Compare(a.Start, b.Start) }

// getRun returns an empty run if t has none with the given id.
func (t tree) getRun(id runID) run {
	for _, r := range t {
		if r.id == id {
			return r
		}
	}
	return run{id: id}
}

// getDelta returns the runs above the base.
func (t tree) getDelta() tree {
	if len(t) > 0 && t[len(t)-1].id == baseID {
		return t[:len(t)-1]
	}
	return t
}

// selectRuns returns the given runs.
func (t tree) selectRuns(runs runRange) tree {
	return slices.DeleteFunc(slices.Clone(t), func(r run) bool { return !runs.contains(r.id) })
}

// selectExtents yields the extents that overlap span, with their runs.
func (t tree) selectExtents(span storage.Span) iter.Seq2[runID, *extent] {
	return func(yield func(runID, *extent) bool) {
		for _, r := range t {
			for _, e := range r.selectExtents(span) {
				if !yield(r.id, e) {
					return
				}
			}
		}
	}
}

// selectFiles yields each file once.
func (t tree) selectFiles() iter.Seq[*file] {
	return func(yield func(*file) bool) {
		isYielded := map[*file]bool{}
		for _, e := range t.selectExtents(storage.AllKeys) {
			if !isYielded[e.file] && !yield(e.file) {
				return
			}
			if !e.isWhole {
				isYielded[e.file] = true
			}
		}
	}
}

// overlaps reports whether an extent overlaps span.
func (t tree) overlaps(span storage.Span) bool {
	for range t.selectExtents(span) {
		return true
	}
	return false
}

// runExtent is an extent with the run that it belongs to.
type runExtent struct {
	runID runID
	*extent
}

// listMissing returns the extents of t that other lacks in the same run.
func (t tree) listMissing(other tree) (missing []runExtent) {
	for _, r := range t {
		candidates := other.getRun(r.id).extents
		for _, e := range r.extents {
			for len(candidates) > 0 && candidates[0] != e && compareExtents(candidates[0], e) < 0 {
				candidates = candidates[1:]
			}
			if len(candidates) > 0 && candidates[0] == e {
				candidates = candidates[1:]
			} else {
				missing = append(missing, runExtent{r.id, e})
			}
		}
	}
	return missing
}
