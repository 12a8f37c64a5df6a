// Package importhistory keeps an import or a restore from undoing a client's delete, however often it is
// repeated and however late a stalled run continues.
//
// The entry that loads a span also records it in the range's [wire.ImportHistory], which follows the keys
// through splits, merges and snapshots. So each key is created at most once. Before an import loads anything,
// it opens its span in all its ranges, which then record the deletes of the keys that it has yet to reach.
//
// A full history drops its oldest inputs. From then on it refuses every run that is at least as old as
// those, and the importer opens no span in that range unless the operator accepts the risk.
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

// The kinds of spans, which [wire.SpanKind] describes.
const (
	Loaded  = wire.SpanKind_SPAN_KIND_UNSPECIFIED
	Open    = wire.SpanKind_SPAN_KIND_OPEN
	Deleted = wire.SpanKind_SPAN_KIND_DELETED
	Blocked = wire.SpanKind_SPAN_KIND_BLOCKED
)

// NewSpan returns the record of span for run.
func NewSpan(run *wire.ImportRun, kind wire.SpanKind, span storage.Span) *wire.LoadedSpan {
	return &wire.LoadedSpan{Run: run, Kind: kind, StartKey: span.Start, EndKey: span.End}
}

func getSpan(loaded *wire.LoadedSpan) storage.Span {
	return storage.Span{Start: loaded.StartKey, End: loaded.EndKey}
}

// IsFenced reports whether history refuses the entries of run, which may be nil.
func IsFenced(history *wire.ImportHistory, run *wire.ImportRun) bool {
	return run != nil && run.Sequence < history.GetMinSequence()
}

// RefusesOpenSpan reports whether load would open a span for an input whose earlier spans history may have dropped.
func RefusesOpenSpan(history *wire.ImportHistory, load *wire.Import) bool {
	return load.MarkedSpan.GetKind() == Open && !load.IgnoresTruncation && history.GetIsTruncated() &&
		!slices.ContainsFunc(history.Spans, func(record *wire.LoadedSpan) bool { return appliesToRun(record, load.Run) })
}

// FindRestoreSequence returns the highest sequence that history has of a restore, or 0.
func FindRestoreSequence(history *wire.ImportHistory) uint64 {
	sequence := history.GetRestoreSequence()
	for _, record := range history.GetSpans() {
		if history.Restore != nil && bytes.Equal(record.Run.InputId, history.Restore.InputId) {
			sequence = max(sequence, record.Run.Sequence)
		}
	}
	return sequence
}

// MayBeTruncated reports whether history may have dropped spans. In disk format 3 that has only raised the
// minimum sequence, as does a restore. restoreSequence is that of any restore of the cluster, or 0.
func MayBeTruncated(history *wire.ImportHistory, restoreSequence uint64) bool {
	return history.GetIsTruncated() || history.GetMinSequence() > max(restoreSequence, FindRestoreSequence(history))
}

// IsCellRestored reports whether the restore of a cell has loaded the range of history.
func IsCellRestored(history *wire.ImportHistory) bool {
	return slices.ContainsFunc(history.GetSpans(), func(record *wire.LoadedSpan) bool { return record.Run.RestoringCell != 0 })
}

// IsRestored reports whether the range of history has its data from a backup, which lacks the spans of earlier imports.
func IsRestored(history *wire.ImportHistory) bool {
	return history.GetRestore() != nil || IsCellRestored(history)
}

// NewRun returns the next run for inputID in ranges with histories. It continues the latest round.
func NewRun(inputID []byte, histories []*wire.ImportHistory) *wire.ImportRun {
	run := &wire.ImportRun{InputId: inputID, DropsWholeInputs: true}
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

// ListLoaded returns the keys that run, which may be nil, must skip in ranges with histories.
func ListLoaded(run *wire.ImportRun, histories ...*wire.ImportHistory) SpanSet {
	return ListSpans(run, histories, Loaded, Deleted)
}

// ListBlocked returns the keys at which run, which may be nil, must fail unless it skips them.
func ListBlocked(run *wire.ImportRun, history *wire.ImportHistory) SpanSet {
	return ListSpans(run, []*wire.ImportHistory{history}, Blocked)
}

// ListSpans returns the union of the spans of the given kinds that apply to run, which may be nil.
func ListSpans(run *wire.ImportRun, histories []*wire.ImportHistory, kinds ...wire.SpanKind) SpanSet {
	var spans []storage.Span
	for _, history := range histories {
		for _, record := range history.GetSpans() {
			if appliesToRun(record, run) && slices.Contains(kinds, record.Kind) {
				spans = append(spans, getSpan(record))
			}
		}
	}
	return NewSpanSet(spans)
}

func appliesToRun(record *wire.LoadedSpan, run *wire.ImportRun) bool {
	return run != nil && record.Run.Round >= run.Round && bytes.Equal(record.Run.InputId, run.InputId)
}

// AddEntry returns history after load has loaded or marked span, which may be empty.
func AddEntry(history *wire.ImportHistory, load *wire.Import, span storage.Span) *wire.ImportHistory {
	if load.Run == nil {
		return history
	}
	added := &wire.ImportHistory{Restore: load.Restore, MayLackCopies: load.MayLackCopies}
	if load.FencesEarlierRuns {
		if added.MinSequence = load.Run.Sequence; load.Run.DropsWholeInputs {
			added.RestoreSequence = load.Run.Sequence
		}
	}
	if !span.IsEmpty() {
		added.Spans = []*wire.LoadedSpan{NewSpan(load.Run, load.MarkedSpan.GetKind(), span)}
		added.Spans[0].BucketFilter = load.MarkedSpan.GetBucketFilter()
	}
	return Merge(history, added)
}

// Merge returns the history that has everything of a and b.
func Merge(a, b *wire.ImportHistory) *wire.ImportHistory {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	merged := &wire.ImportHistory{
		Spans:       limitDeletes(limitLargestInputs(removeCoveredSpans(joinSpans(slices.Concat(a.Spans, b.Spans)))), maxDeleteBytes),
		MinSequence: max(a.MinSequence, b.MinSequence), Restore: mergeMarkers(a.Restore, b.Restore), IsTruncated: a.IsTruncated || b.IsTruncated,
		RestoreSequence: max(a.RestoreSequence, b.RestoreSequence), CollectedUntilUnixNanoseconds: max(a.CollectedUntilUnixNanoseconds, b.CollectedUntilUnixNanoseconds),
		MayLackCopies: a.MayLackCopies || b.MayLackCopies, MayLackVersionImports: a.MayLackVersionImports || b.MayLackVersionImports,
	}
	slices.SortStableFunc(merged.Spans, func(a, b *wire.LoadedSpan) int { return cmp.Compare(a.Run.Sequence, b.Run.Sequence) })
	if slices.ContainsFunc(merged.Spans, func(record *wire.LoadedSpan) bool { return record.Run.DropsWholeInputs }) {
		shrinkFilters(merged)
		truncateHistory(merged)
	}
	for excessBytes := merged.SizeVT() - maxBytes; excessBytes > 0 && len(merged.Spans) > 0; merged.Spans = merged.Spans[1:] {
		excessBytes -= merged.Spans[0].SizeVT()
		merged.MinSequence = max(merged.MinSequence, merged.Spans[0].Run.Sequence+1)
	}
	return merged
}

func mergeMarkers(a, b *wire.RestoreMarker) *wire.RestoreMarker {
	switch {
	case b == nil || a.GetVersion() > b.Version:
		return a
	case a == nil || a.Version < b.Version:
		return b
	}
	merged := b.CloneVT()
	merged.IsComplete, merged.HasNoDeletes = a.IsComplete || b.IsComplete, a.HasNoDeletes && b.HasNoDeletes
	merged.IsAbandoned = a.IsAbandoned || b.IsAbandoned
	return merged
}

// truncateHistory drops the oldest inputs of history until it fits in maxBytes. It drops all spans of an input
// together, because an open span permits every key that no other span excludes.
func truncateHistory(history *wire.ImportHistory) {
	sequences := map[string]uint64{}
	getSequence := func(record *wire.LoadedSpan) uint64 { return sequences[string(record.Run.InputId)] }
	for _, record := range history.Spans {
		sequences[string(record.Run.InputId)] = max(getSequence(record), record.Run.Sequence)
	}
	for len(history.Spans) > 0 && history.SizeVT() > maxBytes {
		oldest := slices.MinFunc(history.Spans, func(a, b *wire.LoadedSpan) int { return cmp.Compare(getSequence(a), getSequence(b)) })
		history.MinSequence, history.IsTruncated = max(history.MinSequence, getSequence(oldest)+1), true
		history.Spans = slices.DeleteFunc(history.Spans, func(record *wire.LoadedSpan) bool { return bytes.Equal(record.Run.InputId, oldest.Run.InputId) })
	}
}

// compareGroups orders spans by their import, their kind and their filter.
func compareGroups(a, b *wire.LoadedSpan) int {
	return cmp.Or(bytes.Compare(a.Run.InputId, b.Run.InputId), cmp.Compare(a.Run.Round, b.Run.Round), cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.BucketFilter, b.BucketFilter))
}

// joinSpans replaces adjacent and overlapping spans of one import and kind with one span. It reorders spans.
func joinSpans(spans []*wire.LoadedSpan) (joined []*wire.LoadedSpan) {
	slices.SortStableFunc(spans, func(a, b *wire.LoadedSpan) int {
		return cmp.Or(compareGroups(a, b), bytes.Compare(a.StartKey, b.StartKey))
	})
	for _, next := range spans {
		last := len(joined) - 1
		if last < 0 || compareGroups(joined[last], next) != 0 || bytes.Compare(joined[last].EndKey, next.StartKey) < 0 {
			joined = append(joined, next)
			continue
		}
		union := joined[last].CloneVT()
		union.EndKey, union.Run.Sequence = storage.GetMaxKey(union.EndKey, next.EndKey), max(union.Run.Sequence, next.Run.Sequence)
		union.Run.DropsWholeInputs = union.Run.DropsWholeInputs || next.Run.DropsWholeInputs
		union.Run.LimitsDeletesByInput = union.Run.LimitsDeletesByInput || next.Run.LimitsDeletesByInput
		joined[last] = union
	}
	return joined
}

// Restrict returns history without the keys outside limits.
func Restrict(history *wire.ImportHistory, limits []storage.Span) *wire.ImportHistory {
	if history == nil {
		return nil
	}
	restricted := &wire.ImportHistory{MinSequence: history.MinSequence, Restore: history.Restore, IsTruncated: history.IsTruncated, RestoreSequence: history.RestoreSequence}
	restricted.CollectedUntilUnixNanoseconds = history.CollectedUntilUnixNanoseconds
	restricted.MayLackCopies, restricted.MayLackVersionImports = history.MayLackCopies, history.MayLackVersionImports
	for _, loaded := range history.Spans {
		for _, limit := range limits {
			if span := getSpan(loaded).Intersect(limit); !span.IsEmpty() {
				part := NewSpan(loaded.Run, loaded.Kind, span)
				part.BucketFilter, restricted.Spans = loaded.BucketFilter, append(restricted.Spans, part)
			}
		}
	}
	return restricted
}
