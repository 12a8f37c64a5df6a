package backupclient

import (
	"bytes"
	"context"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file has what a restore leaves in the ranges' histories for [ImportUnproven].

// unprovenInputID stands for every file of unproven writes, because an operator edits the file between runs.
const unprovenInputID = "unproven writes"

// openUnprovenSpan makes the ranges of span record every delete from now on. restore is the run that has loaded them from a
// partial backup. A range below version 6 cannot, and then refuses the unproven writes that would create a key.
func openUnprovenSpan(ctx context.Context, loader *importer.Loader, span storage.Span, restore *wire.ImportRun) error {
	run := restore.CloneVT()
	run.InputId, run.Round, run.RecordsAllDeletes = []byte(unprovenInputID), 0, true
	update := &wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Open, span), IgnoresTruncation: true}
	return loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
		if clusterversion.GetRangeVersion(target.Range) < clusterversion.V6 {
			return nil
		}
		return loader.UpdateRanges(ctx, storage.GetMaxKey(span.Start, target.Range.StartKey), storage.GetMinKey(span.End, target.SpanEnd), update)
	})
}

// restoredSpans collects which keys a restore has loaded, in the ranges of some keys.
type restoredSpans struct {
	loader *importer.Loader
	// lastRange is the span of the range of the last key.
	lastRange storage.Span
	// replaced has the keys of lost cells, and marked the ranges of a restore of the whole cluster. The ranges of uncertain have
	// dropped records of their histories, or have been recovered, as one is that was migrating from a lost cell.
	replaced, marked, uncertain importhistory.SpanSet
}

// readRange adds the range of key, which must have version 6.
func (s *restoredSpans) readRange(ctx context.Context, key []byte) error {
	if s.lastRange.Contains(key) {
		return nil
	}
	return s.loader.VisitRanges(ctx, key, append(bytes.Clone(key), 0), func(target *wire.ImportTarget) error {
		history := target.ImportHistory
		s.lastRange = storage.Span{Start: target.Range.StartKey, End: target.SpanEnd}
		for _, record := range history.GetSpans() {
			if record.Kind == importhistory.Loaded && record.Run.RestoringCell != 0 {
				s.replaced = importhistory.NewSpanSet(append(s.replaced, storage.Span{Start: record.StartKey, End: record.EndKey}))
			}
		}
		if history.GetRestore() != nil {
			s.marked = importhistory.NewSpanSet(append(s.marked, s.lastRange))
		}
		if history.GetIsTruncated() || isRecovered(target) {
			s.uncertain = importhistory.NewSpanSet(append(s.uncertain, s.lastRange))
		}
		return importer.RequireVersion6(target, "zephyr import-unproven")
	})
}

// listSpans returns the keys that may lack unproven writes. The restore of a whole cluster precedes that of any cell.
func (s *restoredSpans) listSpans() importhistory.SpanSet {
	if len(s.replaced) > 0 {
		return importhistory.NewSpanSet(slices.Concat(s.replaced, s.uncertain))
	}
	return importhistory.NewSpanSet(slices.Concat(s.marked, s.uncertain))
}
