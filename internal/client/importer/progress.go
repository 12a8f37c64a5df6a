package importer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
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

const recreationAdvice = "--recreate-deleted loads every absent object, even if a client has deleted it"

// progress is what earlier runs have loaded of an input.
type progress struct {
	// run continues them.
	run *wire.ImportRun
	// rangeSpans has, for each range with a key of the input, the span from the first of those to its end.
	rangeSpans []storage.Span
	// loaded has the keys that run must skip.
	loaded importhistory.SpanSet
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
	var remembered []storage.Span
	_, err = sorted.seekKeys(func(key []byte) (spanEnd []byte, err error) {
		err = loader.VisitRanges(ctx, key, append(bytes.Clone(key), 0), func(target *wire.ImportTarget) error {
			span := storage.Span{Start: key, End: target.SpanEnd}
			if histories, p.rangeSpans, spanEnd = append(histories, target.ImportHistory), append(p.rangeSpans, span), span.End; !target.ImportHistory.GetIsTruncated() {
				remembered = append(remembered, span)
			}
			return nil
		})
		return spanEnd, err
	})
	if err != nil {
		return p, err
	}
	p.run = importhistory.NewRun(sorted.digest[:], histories)
	p.loaded = importhistory.ListLoaded(p.run, histories...)
	p.isOpen = len(importhistory.ListSpans(p.run, histories, importhistory.Open)) > 0
	begun := importhistory.ListSpans(p.run, histories, importhistory.Loaded, importhistory.Open)
	missingKey, missingErr := sorted.findKeyOutside(p.loaded)
	forgottenKey, forgottenErr := sorted.findKeyOutside(importhistory.NewSpanSet(append(remembered, begun...)))
	p.unopenedKey, err = sorted.findKeyOutside(begun)
	p.isInterrupted = len(begun) > 0 && missingKey != nil
	p.mayHaveLoaded = forgottenKey != nil || len(importhistory.ListSpans(p.run, histories, importhistory.Loaded)) > 0
	return p, errors.Join(err, missingErr, forgottenErr)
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

// maxOpenSpans bounds the log entries with which an import begins.
const maxOpenSpans = 64

// openSpans opens the buckets of sorted, whose keys are within span. Beyond maxOpenSpans, the last span
// also has the buckets between them, whose deletes the ranges then record without need.
func (p progress) openSpans(ctx context.Context, loader *Loader, sorted *sortedRuns, span storage.Span) error {
	spanCount := 0
	_, err := sorted.seekKeys(func(key []byte) ([]byte, error) {
		opened := storage.Span{Start: key, End: span.End}
		if spanCount++; spanCount < maxOpenSpans {
			opened = opened.Intersect(importhistory.GetBucketSpan(key))
		}
		return opened.End, p.markRanges(ctx, loader, importhistory.Open, opened)
	})
	return err
}

// markRanges adds span, with kind, to the history of each range that has a key of the input.
func (p progress) markRanges(ctx context.Context, loader *Loader, kind wire.SpanKind, span storage.Span) error {
	update := &wire.Import{Run: p.run, MarkedSpan: importhistory.NewSpan(nil, kind, span)}
	return bulkjob.ForEach(ctx, p.rangeSpans, maxConcurrentStreams, func(ctx context.Context, rangeSpan storage.Span) error {
		return loader.UpdateRanges(ctx, storage.GetMaxKey(rangeSpan.Start, span.Start), storage.GetMinKey(rangeSpan.End, span.End), update)
	})
}
