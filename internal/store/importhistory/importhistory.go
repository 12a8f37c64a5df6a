// Package importhistory makes an import or a restore create each key at most once, however often it is
// repeated and however late a stalled run continues. Otherwise it would undo a client's delete.
//
// The entry that loads a span also records it in the range's [wire.ImportHistory], which follows the keys
// through splits, merges and snapshots. A full history forgets its oldest spans, and from then on refuses
// every run that is at least as old as those.
//
// No function modifies a history. nil is the empty one.
package importhistory

import (
	"bytes"
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
)

// maxBytes holds the spans of about 2,000 imports with keys of 40 bytes.
const maxBytes = 256 << 10

func getSpan(loaded *wire.LoadedSpan) storage.Span {
	return storage.Span{Start: loaded.StartKey, End: loaded.EndKey}
}

// IsFenced reports whether history refuses the entries of run, which may be nil.
func IsFenced(history *wire.ImportHistory, run *wire.ImportRun) bool {
	return run != nil && run.Sequence < history.GetMinSequence()
}

// NewRun returns the next run for inputID in ranges with histories. It continues the latest round.
func NewRun(inputID []byte, histories []*wire.ImportHistory) *wire.ImportRun {
	run := &wire.ImportRun{InputId: inputID}
	for _, history := range histories {
		run.Sequence = max(run.Sequence, history.GetMinSequence())
		for _, loaded := range history.GetSpans() {
			if run.Sequence = max(run.Sequence, loaded.Run.Sequence); bytes.Equal(loaded.Run.InputId, inputID) {
				run.Round = max(run.Round, loaded.Run.Round)
			}
		}
	}
	run.Sequence++
	return run
}

// ListLoaded returns the keys that run, which may be nil, must not create in ranges with histories.
func ListLoaded(run *wire.ImportRun, histories ...*wire.ImportHistory) SpanSet {
	var spans []storage.Span
	for _, history := range histories {
		for _, loaded := range history.GetSpans() {
			if run != nil && bytes.Equal(loaded.Run.InputId, run.InputId) && loaded.Run.Round >= run.Round {
				spans = append(spans, getSpan(loaded))
			}
		}
	}
	return newSpanSet(spans)
}

// AddEntry returns history after load has loaded span, which may be empty.
func AddEntry(history *wire.ImportHistory, load *wire.Import, span storage.Span) *wire.ImportHistory {
	if load.Run == nil {
		return history
	}
	added := &wire.ImportHistory{Restore: load.Restore}
	if load.FencesEarlierRuns {
		added.MinSequence = load.Run.Sequence
	}
	if !span.IsEmpty() {
		added.Spans = []*wire.LoadedSpan{{Run: load.Run, StartKey: span.Start, EndKey: span.End}}
	}
	return Merge(history, added)
}

// Merge returns the history that has everything of a and b.
func Merge(a, b *wire.ImportHistory) *wire.ImportHistory {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	merged := &wire.ImportHistory{Spans: joinSpans(slices.Concat(a.Spans, b.Spans)), MinSequence: max(a.MinSequence, b.MinSequence), Restore: b.Restore}
	if a.Restore.GetVersion() > b.Restore.GetVersion() {
		merged.Restore = a.Restore
	}
	slices.SortStableFunc(merged.Spans, func(a, b *wire.LoadedSpan) int { return cmp.Compare(a.Run.Sequence, b.Run.Sequence) })
	for excessBytes := merged.SizeVT() - maxBytes; excessBytes > 0 && len(merged.Spans) > 0; merged.Spans = merged.Spans[1:] {
		excessBytes -= merged.Spans[0].SizeVT()
		merged.MinSequence = max(merged.MinSequence, merged.Spans[0].Run.Sequence+1)
	}
	return merged
}

func compareImports(a, b *wire.ImportRun) int {
	return cmp.Or(bytes.Compare(a.InputId, b.InputId), cmp.Compare(a.Round, b.Round))
}

// joinSpans replaces adjacent and overlapping spans of one import with one span. It reorders spans.
func joinSpans(spans []*wire.LoadedSpan) (joined []*wire.LoadedSpan) {
	slices.SortStableFunc(spans, func(a, b *wire.LoadedSpan) int {
		return cmp.Or(compareImports(a.Run, b.Run), bytes.Compare(a.StartKey, b.StartKey))
	})
	for _, next := range spans {
		last := len(joined) - 1
		if last < 0 || compareImports(joined[last].Run, next.Run) != 0 || bytes.Compare(joined[last].EndKey, next.StartKey) < 0 {
			joined = append(joined, next)
			continue
		}
		union := joined[last].CloneVT()
		union.EndKey, union.Run.Sequence = storage.GetMaxKey(union.EndKey, next.EndKey), max(union.Run.Sequence, next.Run.Sequence)
		joined[last] = union
	}
	return joined
}

// Restrict returns history without the keys outside limits.
func Restrict(history *wire.ImportHistory, limits []storage.Span) *wire.ImportHistory {
	if history == nil {
		return nil
	}
	restricted := &wire.ImportHistory{MinSequence: history.MinSequence, Restore: history.Restore}
	for _, loaded := range history.Spans {
		for _, limit := range limits {
			if span := getSpan(loaded).Intersect(limit); !span.IsEmpty() {
				restricted.Spans = append(restricted.Spans, &wire.LoadedSpan{Run: loaded.Run, StartKey: span.Start, EndKey: span.End})
			}
		}
	}
	return restricted
}
