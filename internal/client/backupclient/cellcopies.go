package backupclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// cellCopies reconciles the buckets of a lost cell, which go back to the backup, with their copies, which may not.
type cellCopies struct {
	links copyLinks
	// closed has the keys that this run loads, and surviving those of the open ranges that it has read. The restore of
	// another lost cell reconciles its own keys.
	closed, surviving importhistory.SpanSet
	// loading has the surviving keys that an unfinished restore or import may still create.
	loading           importhistory.SpanSet
	allowsSharedBytes bool
}

// loadedRange is a closed range that run has loaded.
type loadedRange struct {
	loader *importer.Loader
	span   storage.Span
	run    *wire.ImportRun
}

// readCopies reads the records of copies in the surviving ranges, and those that the backup has for the ranges of lost cells.
func (l *cellRestorer) readCopies(ctx context.Context, closed []storage.Span) (*cellCopies, error) {
	var listing cellListing
	err := adminclient.CallWithRetries(ctx, l.Loader.Timeout, func(ctx context.Context) (err error) {
		listing, err = listLostCell(ctx, l.lostCell, l.RestoreOptions)
		return err
	})
	if err != nil {
		return nil, err
	}
	spans := listing.serving
	if l.mayHaveGarbage && !l.HasNoNewCopies {
		for _, listed := range listing.leaderless {
			spans = append(spans, storage.Span{Start: listed.StartKey, End: listed.EndKey})
		}
		if !listing.hasOtherLostCell { // A listing can miss a range that is splitting or migrating.
			spans = append(spans, listing.unreported...)
		}
	} else if len(listing.leaderless) > 0 {
		fmt.Fprintf(l.Progress, "not asking %d unavailable ranges for restored copies, the first from %s\n", len(listing.leaderless), keys.Format(listing.leaderless[0].StartKey))
	}
	var mutex sync.Mutex
	var surviving, loading []storage.Span
	links, restored := copyLinks{}, slices.Clone(closed)
	err = bulkjob.ForEach(ctx, spans, maxLocalStreams, func(ctx context.Context, span storage.Span) error {
		err := l.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			if target.Range.RestoringCell != 0 {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			rangeSpan := storage.Span{Start: target.Range.StartKey, End: target.SpanEnd}
			links.addCopies(importhistory.ListCopies(target.ImportHistory, rangeSpan), rangeSpan)
			loading = append(loading, listLoadingSpans(target.ImportHistory)...)
			if surviving = append(surviving, rangeSpan); importhistory.IsCellRestored(target.ImportHistory) {
				restored = append(restored, rangeSpan)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("read whether the keys from %s have a restored copy of a bucket of the cell: %w; --confirm-no-new-copies confirms that "+
				`no unavailable range has a bucket that "restore --bucket" has loaded since the cell's last backup`, keys.Format(span.Start), err)
		}
		return nil
	})
	for _, span := range importhistory.NewSpanSet(restored) {
		if err == nil && l.manifest != nil {
			err = links.addBackupCopies(ctx, l.streamLoader, span)
		}
	}
	return &cellCopies{links, importhistory.NewSpanSet(slices.Clone(closed)), importhistory.NewSpanSet(surviving), importhistory.NewSpanSet(loading), l.AllowsSharedCopies}, err
}

// hasLinks reports whether openLinkedRanges must open the range with span.
func (c *cellCopies) hasLinks(span storage.Span) bool {
	return len(c.links.listPairs(span, c.closed)) > 0 || len(c.links.listPairs(span, c.surviving)) > 0
}

// openLinkedRanges follows the load of all closed ranges. A range that it refuses keeps no other one closed.
func (c *cellCopies) openLinkedRanges(ctx context.Context, ranges []loadedRange, concurrency int) error {
	var refusal atomic.Pointer[error]
	err := bulkjob.ForEach(ctx, ranges, concurrency, func(ctx context.Context, loaded loadedRange) error {
		if err := c.checkBytesAreNotShared(ctx, loaded); err != nil {
			refusal.Store(&err)
			return nil
		}
		if err := c.removeGarbage(ctx, loaded); err != nil {
			return err
		}
		return openRanges(ctx, loaded.loader, loaded.span, loaded.run)
	})
	if err == nil && refusal.Load() != nil {
		return *refusal.Load()
	}
	return err
}

// checkBytesAreNotShared refuses a range whose objects may have been deleted before a surviving copy took their locations.
func (c *cellCopies) checkBytesAreNotShared(ctx context.Context, loaded loadedRange) error {
	if c.allowsSharedBytes {
		return nil
	}
	loader := loaded.loader.WithRecoveryCounts(nil)
	for _, pair := range c.links.listPairs(loaded.span, c.surviving) {
		isLoading := c.loading.Overlaps(pair.other)
		for _, keyspace := range importer.UsageKeyspaces {
			compared, remedy := pair, "you delete the latter without enqueue_previous, or "
			if isLoading { // That bucket may get any location, and each one matches itself.
				compared.other, remedy = pair.own, ""
			}
			err := compared.visitSharedRecords(ctx, loader, keyspace, importer.UsageKeyspaces, func([]byte) error { return errStopped })
			if errors.Is(err, errStopped) {
				bucket, _ := keys.Decode(pair.own.Start)
				otherBucket, _ := keys.Decode(pair.other.Start)
				return fmt.Errorf("bucket %s of the backup refers to the same bytes as bucket %s, so a write with enqueue_previous in one would free the bytes of the other; "+
					"its ranges stay closed until %s--allow-shared-bytes confirms that no such write will be made", bucket, otherBucket, remedy)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// removeGarbage removes the entries of loaded whose location a linked bucket has, and the reverse.
func (c *cellCopies) removeGarbage(ctx context.Context, loaded loadedRange) error {
	loader := loaded.loader.WithRecoveryCounts(nil) // The counts describe no other range.
	deleteRecords := func(recordKeys [][]byte) error { return loaded.loader.DeleteRecords(ctx, recordKeys, loaded.run) }
	surviving := c.links.listPairs(loaded.span, c.surviving)
	for _, pair := range surviving {
		// A running restore has the entries of the keys that it has yet to load, so those are read before its objects.
		if err := pair.removeSharedGarbage(ctx, loader, []*keys.Keyspace{keys.Garbage}, deleteRecords); err != nil {
			return err
		}
		if err := pair.reverse().acknowledgeUsedGarbage(ctx, loader); err != nil {
			return err
		}
	}
	for _, pair := range append(surviving, c.links.listPairs(loaded.span, c.closed)...) {
		if err := pair.removeSharedGarbage(ctx, loader, importer.UsageKeyspaces, deleteRecords); err != nil {
			return err
		}
	}
	return nil
}
