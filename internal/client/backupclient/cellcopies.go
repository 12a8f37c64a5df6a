package backupclient

import (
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
	spans, unavailable := listing.serving, []storage.Span(nil)
	for _, listed := range listing.leaderless {
		unavailable = append(unavailable, storage.Span{Start: listed.StartKey, End: listed.EndKey})
	}
	if !listing.hasOtherLostCell { // A listing can miss a range that is splitting or migrating.
		unavailable = append(unavailable, listing.unreported...)
	}
	if isNeeded, err := l.needsCopyRecords(ctx, unavailable, closed); err != nil {
		return nil, err
	} else if isNeeded {
		spans = append(spans, unavailable...)
	} else if len(listing.leaderless) > 0 {
		fmt.Fprintf(l.Progress, "not asking %d unavailable ranges for restored copies, the first from %s\n", len(listing.leaderless), keys.Format(listing.leaderless[0].StartKey))
	}
	var mutex sync.Mutex
	var surviving, loading []storage.Span
	links, restored := copyLinks{}, slices.Clone(closed)
	err = bulkjob.ForEach(ctx, spans, maxLocalStreams, func(ctx context.Context, span storage.Span) error {
		return l.visitSurvivingRanges(ctx, span, func(target *wire.ImportTarget) error {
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
	})
	for _, span := range importhistory.NewSpanSet(restored) {
		if err == nil && l.manifest != nil {
			err = links.addBackupCopies(ctx, l.streamLoader, span)
		}
	}
	return &cellCopies{links, importhistory.NewSpanSet(slices.Clone(closed)), importhistory.NewSpanSet(surviving), importhistory.NewSpanSet(loading), l.AllowsSharedCopies}, err
}

// visitSurvivingRanges is Loader.VisitRanges with an error that names the confirmation for an unavailable range.
func (l *cellRestorer) visitSurvivingRanges(ctx context.Context, span storage.Span, visit func(*wire.ImportTarget) error) error {
	if err := l.Loader.VisitRanges(ctx, span.Start, span.End, visit); err != nil {
		return fmt.Errorf("read whether the keys from %s have a restored copy of a bucket of the cell: %w; --confirm-no-new-copies confirms that "+
			`no unavailable range has a bucket that "restore --bucket" has loaded since the cell's last backup`, keys.Format(span.Start), err)
	}
	return nil
}

// needsCopyRecords reports whether the restore of lostSpans must read the records of copies in unavailable. That is so
// if it may bring back a garbage entry or a location, unless the operator has ruled out such copies.
func (l *cellRestorer) needsCopyRecords(ctx context.Context, unavailable, lostSpans []storage.Span) (bool, error) {
	if len(unavailable) == 0 || l.HasNoNewCopies {
		return false, nil
	}
	for _, span := range lostSpans {
		if l.mayHaveGarbage || l.mayHaveLocations || l.manifest == nil {
			break
		}
		var err error
		if l.mayHaveLocations, err = l.hasBackupLocations(ctx, span); err != nil {
			return false, err
		}
	}
	return l.mayHaveGarbage || l.mayHaveLocations, nil
}

// hasBackupLocations reads the backup's objects, versions and attachments of span up to the first one with a location.
func (l *cellRestorer) hasBackupLocations(ctx context.Context, span storage.Span) (bool, error) {
	err := backup.VisitManifest(ctx, l.files, l.manifest, encodeBounds(span), func(part *zephyrv1.BackupPart) error {
		parts := []*zephyrv1.BackupPart{backup.NarrowPart(part, encodeBounds(span))}
		for _, keyspace := range importer.UsageKeyspaces {
			err := backup.VisitKeyspace(ctx, l.files, parts, keyspace, nil, func(recordKey, value []byte) error {
				if len(keys.GetRecordLocation(recordKey, value)) > 0 {
					return errStopped
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errStopped) {
		return true, nil
	}
	return false, err
}

// checkLeaderlessRanges returns, before the replacement, the error that readCopies would return for leaderless after it.
// It leaves out a range with a store in another cell, because the replacement may end a migration by superseding it.
func (l *cellRestorer) checkLeaderlessRanges(ctx context.Context, leaderless []*zephyrv1.RangeStatus, lostSpans []storage.Span) error {
	if len(leaderless) == 0 || l.HasNoNewCopies {
		return nil
	}
	isCellMember := map[storeName]bool{}
	err := adminclient.CallWithRetries(ctx, l.Loader.Timeout, func(ctx context.Context) error {
		response, err := l.Admin.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
		if err != nil {
			return err
		}
		for _, status := range response.Msg.Cells {
			for _, node := range status.Nodes {
				isCellMember[storeName{status.Cell, node.Name}] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var spans []storage.Span
	for _, listed := range leaderless {
		isForeign := func(name string) bool { return !isCellMember[storeName{listed.Cell, name}] }
		if listed.RestoringCell == 0 && !slices.ContainsFunc(slices.Concat(listed.Voters, listed.Learners), isForeign) {
			spans = append(spans, storage.Span{Start: listed.StartKey, End: listed.EndKey})
		}
	}
	if isNeeded, err := l.needsCopyRecords(ctx, spans, lostSpans); !isNeeded || err != nil {
		return err
	}
	return bulkjob.ForEach(ctx, spans, maxLocalStreams, func(ctx context.Context, span storage.Span) error {
		return l.visitSurvivingRanges(ctx, span, func(*wire.ImportTarget) error { return nil })
	})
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
