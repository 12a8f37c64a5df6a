package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// emptyInputID is that of a restore without a backup.
const emptyInputID = "empty"

// CellResult describes the restore of a lost cell.
type CellResult struct {
	// Number is that of the backup, or 0.
	Number uint32 `json:"number"`
	// Spans are the keys that this run has opened.
	Spans []string `json:"spans"`
	// UnavailableSpans are in other lost cells, to which an earlier run may have given keys of this one.
	UnavailableSpans []string `json:"unavailable_spans,omitempty"`
}

// RestoreCell gives the keys of lostCell new ranges in the other cells, and opens each once it has loaded its keys
// from a backup. If files is nil, it opens them as they are. A range is closed until then, so no client's write is at stake.
func RestoreCell(ctx context.Context, files repository.Repository, lostCell uint32, options RestoreOptions) (result CellResult, err error) {
	cells, err := options.Loader.ListCells(ctx, options.Admin)
	if err != nil {
		return result, err
	}
	loader := &cellRestorer{streamLoader: newStreamLoader(options, files, nil, cells), lostCell: lostCell}
	if files != nil {
		if loader.manifest, err = backup.FindRootManifest(ctx, files, options.Number); err != nil {
			return result, err
		}
		result.Number = loader.manifest.Number
		if err := checkOwnBackup(ctx, loader.manifest, options); err != nil {
			return result, err
		}
		if err := loader.checkBeforeReplacement(ctx); err != nil {
			return result, err
		}
	}
	fmt.Fprintf(options.Progress, "replacing the ranges of cell %d, once its leases have run out\n", lostCell)
	if err := loader.replaceCell(ctx); err != nil {
		return result, err
	}
	if loader.cells, err = options.Loader.ListCells(ctx, options.Admin); err != nil { // Only now does it exclude lostCell.
		return result, err
	}
	// A listing can miss a range that is splitting or migrating, so only one without gaps ends the loop.
	for {
		spans, otherLostSpans, err := listClosedSpans(ctx, lostCell, options)
		if err != nil {
			return result, err
		} else if len(spans) == 0 {
			return result, result.addUnavailableSpans(otherLostSpans)
		}
		if files == nil {
			err = loader.openClosedSpans(ctx, spans)
		} else {
			err = loader.restoreClosedSpans(ctx, spans)
		}
		if errors.Is(err, importer.ErrRecovered) {
			fmt.Fprintf(options.Progress, "loading again, because of %v\n", err)
			continue
		} else if err != nil {
			return result, err
		}
		for _, span := range spans {
			if formatted := backup.FormatBounds(encodeBounds(span)); !slices.Contains(result.Spans, formatted) {
				result.Spans = append(result.Spans, formatted)
			}
		}
	}
}

// addUnavailableSpans returns an error if the run has opened nothing, because all keys of its cell may then be among spans.
func (r *CellResult) addUnavailableSpans(spans []storage.Span) error {
	for _, span := range spans {
		r.UnavailableSpans = append(r.UnavailableSpans, backup.FormatBounds(encodeBounds(span)))
	}
	if len(spans) > 0 && len(r.Spans) == 0 {
		return fmt.Errorf("no range of the cell is left to load, but another lost cell may have taken its keys: %s is unavailable until you restore that cell", r.UnavailableSpans[0])
	}
	return nil
}

// checkOwnBackup refuses the backup of another cluster. It asks for no user key, which may be in the lost cell.
func checkOwnBackup(ctx context.Context, manifest *zephyrv1.BackupManifest, options RestoreOptions) error {
	return adminclient.CallWithRetries(ctx, options.Loader.Timeout, func(ctx context.Context) error {
		response, err := options.Admin.LocateKey(ctx, connect.NewRequest(importer.NewLocateKeyRequest(nil)))
		if err == nil && response.Msg.ClusterId != manifest.ClusterId {
			err = fmt.Errorf("backup %d is of cluster %016x, and this is cluster %016x", manifest.Number, manifest.ClusterId, response.Msg.ClusterId)
		}
		return err
	})
}

// cellRestorer loads the closed ranges of lostCell.
type cellRestorer struct {
	*streamLoader
	lostCell uint32
	// verified has the user keys whose files this run has read.
	verified importhistory.SpanSet
	// mayHaveGarbage is set once the backup may have garbage entries of those keys.
	mayHaveGarbage bool
	// mayHaveLocations is set once a record that the closed ranges get or have loaded may have a location.
	mayHaveLocations bool
}

// checkBeforeReplacement refuses a backup that lacks keys of the cell or has a damaged file of them, while the cell could still
// return. Beside another lost cell, only the replacement shows which keys those are. It also refuses an unavailable range that may have a copy.
func (l *cellRestorer) checkBeforeReplacement(ctx context.Context) error {
	var listing cellListing
	err := adminclient.CallWithRetries(ctx, l.Loader.Timeout, func(ctx context.Context) (err error) {
		listing, err = listLostCell(ctx, l.lostCell, l.RestoreOptions)
		return err
	})
	if err != nil {
		return err
	}
	spans := slices.Concat(listing.closed, listing.remaining)
	if !listing.hasOtherLostCell {
		spans = append(spans, listing.unreported...)
	}
	var requestCount atomic.Uint64
	chooseKey := func(stream) []byte {
		if len(listing.leaderKeys) == 0 {
			return nil
		}
		return listing.leaderKeys[requestCount.Add(1)%uint64(len(listing.leaderKeys))]
	}
	if err := l.verifySpans(ctx, spans, l.AllowsGaps, chooseKey); err != nil {
		return err
	}
	var leaderless []storage.Span
	for _, listed := range listing.leaderless {
		leaderless = append(leaderless, storage.Span{Start: listed.StartKey, End: listed.EndKey})
	}
	if err := l.verifySpans(ctx, leaderless, true, chooseKey); err != nil { // A partial backup lacks those that are only unavailable.
		return err
	}
	return l.checkLeaderlessRanges(ctx, listing.leaderless, spans)
}

// verifySpans returns an error if a file of spans is damaged, or without allowsGaps if the backup lacks any of their keys.
// chooseKey is that of verifyStreams.
func (l *cellRestorer) verifySpans(ctx context.Context, spans []storage.Span, allowsGaps bool, chooseKey func(stream) []byte) error {
	spans = importhistory.NewSpanSet(slices.DeleteFunc(slices.Clone(spans), l.verified.Covers))
	totalBytes, err := l.measureLostSpans(ctx, spans, allowsGaps)
	if err == nil {
		err = l.verifyStreams(ctx, l.newSpanVisitor(spans, totalBytes), totalBytes, chooseKey)
	}
	if err != nil {
		return err
	}
	l.verified = importhistory.NewSpanSet(append(spans, l.verified...))
	return nil
}

// newSpanVisitor yields the streams of spans, which have totalBytes.
func (l *cellRestorer) newSpanVisitor(spans []storage.Span, totalBytes uint64) streamVisitor {
	return func(ctx context.Context, visit func(stream) error) (err error) {
		for index := 0; index < len(spans) && err == nil; index++ {
			err = l.visitStreams(ctx, spans[index], l.getStreamBytes(totalBytes), visit)
		}
		return err
	}
}

// measureLostSpans returns the bytes that the backup has of spans, or an error if it lacks any of their keys.
func (l *cellRestorer) measureLostSpans(ctx context.Context, spans []storage.Span, allowsGaps bool) (totalBytes uint64, _ error) {
	for _, span := range spans {
		summary, err := summarizeSpan(ctx, l.files, l.manifest, encodeBounds(span))
		if err != nil {
			return 0, err
		}
		summary.OlderSpans = nil // Every backup since the loss has them.
		if err := summary.checkRestorability(allowsGaps); err != nil {
			return 0, err
		}
		totalBytes, l.mayHaveGarbage = totalBytes+summary.TotalBytes, l.mayHaveGarbage || summary.mayHaveGarbage()
	}
	return totalBytes, nil
}

// restoreClosedSpans loads nothing before it has verified all files, so that no range opens with a backup that the others cannot load.
func (l *cellRestorer) restoreClosedSpans(ctx context.Context, spans []storage.Span) error {
	if err := l.verifySpans(ctx, spans, l.AllowsGaps, func(s stream) []byte { return s.span.Start }); err != nil {
		return err
	}
	totalBytes, err := l.measureLostSpans(ctx, spans, l.AllowsGaps)
	if err != nil {
		return err
	}
	copies, err := l.readCopies(ctx, spans)
	if err != nil {
		return err
	}
	fmt.Fprintf(l.Progress, "restoring %d ranges from backup %d\n", len(spans), l.manifest.Number)
	err = bulkjob.ForEach(ctx, spans, len(l.cells), func(ctx context.Context, span storage.Span) error {
		cells := l.cells
		err := l.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			if target.Range.RestoringCell != l.lostCell || len(target.ImportHistory.GetSpans()) > 0 {
				cells = []uint32{0} // A migration would copy the records of an earlier run.
			}
			return nil
		})
		if err != nil {
			return err
		}
		return l.scatterStreams(ctx, span, totalBytes, cells)
	})
	if err != nil {
		return err
	}
	var recordCount atomic.Int64
	var mutex sync.Mutex
	var deferred []loadedRange
	openRange := func(ctx context.Context, loaded loadedRange) error {
		if !copies.hasLinks(loaded.span) {
			return openRanges(ctx, loaded.loader, loaded.span, loaded.run)
		}
		mutex.Lock()
		defer mutex.Unlock()
		deferred = append(deferred, loaded)
		return nil
	}
	err = bulkjob.ReportProgress(l.Progress, func() string { return fmt.Sprintf("loaded %d records", recordCount.Load()) }, func() error {
		return l.runStreams(ctx, l.newSpanVisitor(spans, totalBytes), func(ctx context.Context, s stream) error {
			return l.restoreClosedStream(ctx, s, l.lostCell, &recordCount, openRange)
		})
	})
	if err != nil {
		return err
	}
	return copies.openLinkedRanges(ctx, deferred, l.getConcurrency())
}

// restoreClosedStream loads the ranges of s, and calls openRange for each. A closed range merges with no other, so none reaches beyond s.
func (l *streamLoader) restoreClosedStream(ctx context.Context, s stream, lostCell uint32, recordCount *atomic.Int64, openRange func(context.Context, loadedRange) error) error {
	inputID := computeInputID(l.manifest)
	var closed []*wire.ImportTarget
	err := l.Loader.VisitRanges(ctx, s.span.Start, s.span.End, func(target *wire.ImportTarget) error {
		if d := target.Range; d.RestoringCell != lostCell {
			return nil
		} else if bytes.Compare(d.StartKey, s.span.Start) < 0 || bytes.Compare(d.EndKey, s.span.End) > 0 {
			return fmt.Errorf("range %d has not been split at %s; repeat the command", d.RangeId, keys.Format(s.span.End))
		}
		closed = append(closed, target)
		_, err := needsClearing(target, inputID)
		return err
	})
	if err != nil {
		return err
	}
	for _, target := range closed {
		run := clusterState{target}.newRun(inputID)
		run.RestoringCell = lostCell
		span, update := storage.Span{Start: target.Range.StartKey, End: target.Range.EndKey}, &wire.Import{Run: run, FencesEarlierRuns: true}
		var parts []*zephyrv1.BackupPart
		for _, part := range s.parts {
			if backup.GetBounds(part).Overlaps(encodeBounds(span)) {
				// The range is above this already, unless only the lost cell has known of an earlier restore.
				parts, update.MaxVersion = append(parts, backup.NarrowPart(part, encodeBounds(span))), max(update.MaxVersion, part.LastVersion+cellVersionGap)
			}
		}
		loader := l.Loader.WithRecoveryCounts(importer.RecoveryCounts{}.Append(nil, target))
		err := loader.UpdateRanges(ctx, span.Start, span.End, update)
		if err == nil { // A run for another backup may have loaded records before the fence.
			err = clearOtherBackups(ctx, loader, span, run)
		}
		if err == nil {
			err = l.loadStream(ctx, loader, stream{span: span, parts: parts}, run, recordCount)
		}
		if err == nil && l.manifest.IsPartial {
			err = openUnprovenSpan(ctx, loader, span, run)
		}
		if err == nil {
			err = openRange(ctx, loadedRange{loader, span, run})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// needsClearing reports whether the closed range of target may have records that the backup with inputID lacks. It fails
// if the range cannot delete them.
func needsClearing(target *wire.ImportTarget, inputID []byte) (bool, error) {
	spans, canClear := target.ImportHistory.GetSpans(), clusterversion.GetRangeVersion(target.Range) >= clusterversion.V6
	index := slices.IndexFunc(spans, func(record *wire.LoadedSpan) bool {
		return !slices.Contains([]string{string(inputID), emptyInputID, unprovenInputID}, string(record.Run.InputId))
	})
	if index >= 0 && !canClear {
		return false, fmt.Errorf(`range %d has records of another backup; repeat the command with --number %s, or first run "zephyr upgrade finalize"`,
			target.Range.RangeId, getBackupNumber(spans[index].Run.InputId))
	}
	return canClear && (index >= 0 || target.ImportHistory.GetIsTruncated()), nil
}

// clearOtherBackups deletes the records of span if any is from another backup than that of run, which has fenced all earlier runs.
func clearOtherBackups(ctx context.Context, loader *importer.Loader, span storage.Span, run *wire.ImportRun) error {
	hasOtherBackup := false
	err := loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
		isNeeded, err := needsClearing(target, run.InputId)
		hasOtherBackup = hasOtherBackup || isNeeded
		return err
	})
	if err != nil || !hasOtherBackup {
		return err
	}
	return loader.ClearRanges(ctx, span, run)
}

// openRanges opens the ranges of span that are closed for run. Their histories keep the record that run has replaced all their keys.
func openRanges(ctx context.Context, loader *importer.Loader, span storage.Span, run *wire.ImportRun) error {
	err := loader.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)})
	if err != nil {
		return err
	}
	return loader.OpenRanges(ctx, span.Start, span.End, run.RestoringCell, run)
}

// openClosedSpans opens the closed ranges of spans with what they have.
func (l *cellRestorer) openClosedSpans(ctx context.Context, spans []storage.Span) error {
	var mutex sync.Mutex
	var deferred []loadedRange
	err := bulkjob.ForEach(ctx, spans, l.getConcurrency(), func(ctx context.Context, span storage.Span) error {
		return l.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			if target.Range.RestoringCell != l.lostCell {
				return nil
			}
			loaded := loadedRange{l.Loader, storage.Span{Start: target.Range.StartKey, End: target.Range.EndKey}, clusterState{target}.newRun([]byte(emptyInputID))}
			if loaded.run.RestoringCell = l.lostCell; len(target.ImportHistory.GetSpans()) == 0 {
				return openRanges(ctx, l.Loader, loaded.span, loaded.run)
			}
			mutex.Lock()
			defer mutex.Unlock()
			deferred = append(deferred, loaded)
			l.mayHaveLocations = l.mayHaveLocations ||
				slices.ContainsFunc(target.ImportHistory.Spans, func(record *wire.LoadedSpan) bool { return string(record.Run.InputId) != emptyInputID })
			return nil
		})
	})
	if err != nil || len(deferred) == 0 {
		return err
	}
	copies, err := l.readCopies(ctx, spans)
	if err != nil {
		return err
	}
	return copies.openLinkedRanges(ctx, deferred, l.getConcurrency())
}

// AbandonRestore ends an unfinished restore of a whole cluster, so that its ranges take every write. It returns their number.
func AbandonRestore(ctx context.Context, loader *importer.Loader) (rangeCount int, err error) {
	err = loader.VisitRanges(ctx, userStart, userEnd, func(target *wire.ImportTarget) error {
		marker := target.ImportHistory.GetRestore().CloneVT()
		if marker == nil || marker.IsComplete {
			return nil
		}
		if failure := clusterversion.Require(clusterversion.GetRangeVersion(target.Range), clusterversion.V5, "zephyr restore --abandon"); failure != nil {
			return errors.New(failure.Message)
		}
		marker.IsComplete, marker.IsAbandoned = true, true
		rangeCount++
		return loader.UpdateRanges(ctx, target.Range.StartKey, target.Range.EndKey, &wire.Import{
			Run: clusterState{target}.newRun(marker.InputId), FencesEarlierRuns: true, MaxVersion: marker.Version + 1, Restore: marker, MarkedSpan: newUserSpan(importhistory.Loaded),
		})
	})
	return rangeCount, err
}
