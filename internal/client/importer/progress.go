package importer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// inputDigest identifies a set of records in any order. It is the sum of their SHA-256 hashes.
type inputDigest [sha256.Size]byte

func (d *inputDigest) add(other inputDigest) {
	for offset := 0; offset < len(d); offset += 8 {
		binary.LittleEndian.PutUint64(d[offset:], binary.LittleEndian.Uint64(d[offset:])+binary.LittleEndian.Uint64(other[offset:]))
	}
}

const recreationAdvice = "--recreate-deleted loads every absent object, even if a client has deleted it before"

// progress is what earlier runs have loaded of an input.
type progress struct {
	// run continues them.
	run *wire.ImportRun
	// rangeSpans has, for each range with a key of the input, the span from the first of those to its end.
	rangeSpans []storage.Span
	// histories and recoveryCounts are those of rangeSpans.
	histories      []*wire.ImportHistory
	recoveryCounts RecoveryCounts
	// loaded has the keys that run must skip.
	loaded importhistory.SpanSet
	// oldestTarget is a range of rangeSpans with the lowest version.
	oldestTarget *wire.ImportTarget
	// hasBegun means that an earlier run has opened or loaded a span.
	hasBegun bool
	// isInterrupted means that an earlier run has begun, and that loaded lacks a key of the input.
	isInterrupted bool
	// isOpen means that a range still records deletes for the input.
	isOpen bool
	// unopenedKey, unless it is nil, is the first key of the input that is neither loaded nor in an open span.
	unopenedKey []byte
	// mayHaveLoaded means that an earlier run has loaded objects, or that a range with an unopened key may
	// have dropped the record of one.
	mayHaveLoaded bool
}

// readProgress asks each range that has a key of sorted.
func readProgress(ctx context.Context, loader *Loader, sorted *sortedRuns) (p progress, err error) {
	var histories []*wire.ImportHistory
	_, err = sorted.seekKeys(func(key []byte) (spanEnd []byte, err error) {
		err = loader.VisitRanges(ctx, key, append(bytes.Clone(key), 0), func(target *wire.ImportTarget) error {
			spanEnd, p.recoveryCounts = target.SpanEnd, p.recoveryCounts.Append(bytes.Clone(key), target)
			if p.oldestTarget == nil || target.Range.StateMachineVersion < p.oldestTarget.Range.StateMachineVersion {
				p.oldestTarget = target
			}
			histories, p.rangeSpans = append(histories, target.ImportHistory), append(p.rangeSpans, storage.Span{Start: key, End: spanEnd})
			return nil
		})
		return spanEnd, err
	})
	if err != nil {
		return p, err
	}
	restoreSequence, err := readRestoreSequence(ctx, loader, histories)
	if err != nil {
		return p, err
	}
	p.run, p.histories = importhistory.NewRun(sorted.digest[:], histories), histories
	p.run.LimitsDeletesByInput = clusterversion.GetRangeVersion(p.oldestTarget.GetRange()) >= clusterversion.V6
	p.loaded = importhistory.ListLoaded(p.run, histories...)
	p.isOpen = len(importhistory.ListSpans(p.run, histories, importhistory.Open)) > 0
	begun := importhistory.ListSpans(p.run, histories, importhistory.Loaded, importhistory.Open)
	var remembered []storage.Span
	for index, history := range histories {
		// The restore of a cell keeps no history, so it may have dropped the spans of a run that other ranges know.
		if !importhistory.MayBeTruncated(history, restoreSequence) && (!importhistory.IsCellRestored(history) || len(begun) == 0) {
			remembered = append(remembered, p.rangeSpans[index])
		}
	}
	missingKey, missingErr := sorted.findKeyOutside(p.loaded)
	forgottenKey, forgottenErr := sorted.findKeyOutside(importhistory.NewSpanSet(append(remembered, begun...)))
	p.unopenedKey, err = sorted.findKeyOutside(begun)
	p.hasBegun = len(begun) > 0
	p.isInterrupted = p.hasBegun && missingKey != nil
	p.mayHaveLoaded = forgottenKey != nil || len(importhistory.ListSpans(p.run, histories, importhistory.Loaded)) > 0
	return p, errors.Join(err, missingErr, forgottenErr)
}

// readRestoreSequence asks all ranges for the sequence of the last restore, unless that could not clear one of
// histories of truncation. A restore of disk format 3 has left it only in the ranges that it has loaded.
func readRestoreSequence(ctx context.Context, loader *Loader, histories []*wire.ImportHistory) (sequence uint64, err error) {
	if slices.ContainsFunc(histories, func(history *wire.ImportHistory) bool {
		return history.GetRestore() != nil && !history.IsTruncated && importhistory.MayBeTruncated(history, 0)
	}) {
		err = loader.VisitRanges(ctx, []byte(keys.UserStart), []byte(keys.UserEnd), func(target *wire.ImportTarget) error {
			sequence = max(sequence, importhistory.FindRestoreSequence(target.ImportHistory))
			return nil
		})
	}
	return sequence, err
}

// findKeyOutside returns the first key of s that is not in spans, or nil.
func (s *sortedRuns) findKeyOutside(spans importhistory.SpanSet) ([]byte, error) {
	return s.seekKeys(func(key []byte) ([]byte, error) {
		if span := spans.FindNext(key); span.Contains(key) {
			return span.End, nil
		}
		return nil, nil
	})
}

// checkDeletesAreKnown returns an error unless the ranges know every delete that p.run must not undo. They
// do for an import that opens its span before the first object of the input exists. hasObjects is set if
// the buckets are not empty.
func (p progress) checkDeletesAreKnown(hasObjects bool) error {
	var reason string
	switch {
	case p.unopenedKey == nil && (p.isInterrupted || p.isOpen || hasObjects):
		return nil
	case p.unopenedKey == nil:
		reason = "an earlier run has loaded all of this input, and the buckets have been emptied since"
	case p.mayHaveLoaded:
		reason = fmt.Sprintf("the range of %s has no record of whether a client has deleted it since an earlier import", keys.Format(p.unopenedKey))
	case hasObjects && !p.isOpen:
		reason = "the buckets are not empty: they have some objects of this input, and clients may have deleted the others"
	default:
		return nil
	}
	return fmt.Errorf("%s, so nothing was changed; %s", reason, recreationAdvice)
}

// openSpan makes the ranges record the deletes in span, between the two functions of config. A repetition also opens its
// span, so that a range which drops that span fences this run.
func (p progress) openSpan(ctx context.Context, config Config, loader *Loader, span storage.Span, bucketFilter []byte) error {
	plan := Plan{Run: p.run, Skipped: p.loaded}
	if config.CheckLoad != nil {
		if err := config.CheckLoad(plan); err != nil {
			return err
		}
	}
	opened := importhistory.NewSpan(nil, importhistory.Open, span)
	opened.BucketFilter = bucketFilter
	err := p.markRanges(ctx, loader, &wire.Import{Run: p.run, MarkedSpan: opened, IgnoresTruncation: config.RecreatesDeleted})
	if err == nil && config.BeforeLoad != nil {
		err = config.BeforeLoad(plan)
	}
	return err
}

// markRanges applies update, which has a MarkedSpan, to each range that has a key of the input.
func (p progress) markRanges(ctx context.Context, loader *Loader, update *wire.Import) error {
	marked := update.MarkedSpan
	return bulkjob.ForEach(ctx, p.rangeSpans, maxConcurrentStreams, func(ctx context.Context, rangeSpan storage.Span) error {
		return loader.UpdateRanges(ctx, storage.GetMaxKey(rangeSpan.Start, marked.StartKey), storage.GetMinKey(rangeSpan.End, marked.EndKey), update)
	})
}
