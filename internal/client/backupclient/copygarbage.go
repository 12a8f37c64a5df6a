package backupclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/bulkjob"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

// The restore of a bucket removes the garbage entries of its locations from the other copies. A backup that has read those
// before still has them, so this file removes them again after the restore of a cell or of the cluster.

// copyLinks has, by the name of a bucket, the keys of its restored copies.
type copyLinks map[string]importhistory.SpanSet

// addCopies adds the records of copies that a range or a part with the user keys of span has.
func (l copyLinks) addCopies(copies []*zephyrv1.BucketCopy, span storage.Span) {
	for _, record := range copies {
		if keysOfCopy := span.Intersect(getBucketSpan(record.Bucket, keys.Objects)); !keysOfCopy.IsEmpty() {
			l[record.OtherBucket] = importhistory.NewSpanSet(append(l[record.OtherBucket], keysOfCopy))
		}
	}
}

// addBackupCopies adds the records that manifest has for the user keys of span.
func (l copyLinks) addBackupCopies(ctx context.Context, loader *streamLoader, span storage.Span) error {
	return backup.VisitManifest(ctx, loader.files, loader.manifest, encodeBounds(span), func(part *zephyrv1.BackupPart) error {
		l.addCopies(part.Copies, span.Intersect(backup.GetEngineSpan(part, keys.Objects)))
		return nil
	})
}

// listBuckets returns the buckets with copies that overlap span.
func (l copyLinks) listBuckets(span storage.Span) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l)), func(bucket string) bool { return !span.Overlaps(getBucketSpan(bucket, keys.Objects)) })
}

// visitUsedGarbage calls visit with the key of each garbage record of the user keys in span whose bytes a copy refers to.
func (l copyLinks) visitUsedGarbage(ctx context.Context, loader *importer.Loader, span storage.Span, visit func(recordKey []byte) error) error {
	for _, bucket := range l.listBuckets(span) {
		for _, copySpan := range l[bucket] {
			copyBucket, _ := keys.Decode(copySpan.Start)
			owners, reader := span.Intersect(renameBucket(copySpan, bucket)), importer.NewUsageReader(loader, false)
			if owners.IsEmpty() {
				continue
			}
			err := loader.VisitRecords(ctx, storage.Span{Start: keys.Garbage.GetBound(owners.Start), End: keys.Garbage.GetBound(owners.End)}, func(recordKey, value []byte) error {
				if len(keys.GetLocation(value)) == 0 {
					return nil
				}
				_, key := keys.Decode(keys.GetOwnerKey(recordKey))
				if isUsed, err := reader.IsUsed(ctx, keys.Encode(string(copyBucket), string(key)), value); !isUsed || err != nil {
					return err
				}
				return visit(recordKey)
			})
			if err != nil {
				return fmt.Errorf("compare the garbage of bucket %s with its copy %s: %w", bucket, copyBucket, err)
			}
		}
	}
	return nil
}

// renameBucket returns the keys of bucket that have the names of those in span, which is within one bucket.
func renameBucket(span storage.Span, bucket string) storage.Span {
	_, startKey := keys.Decode(span.Start)
	renamed := storage.Span{Start: keys.Encode(bucket, string(startKey)), End: getBucketSpan(bucket, keys.Objects).End}
	if !bytes.Equal(span.End, importhistory.GetBucketSpan(span.Start).End) {
		_, endKey := keys.Decode(span.End)
		renamed.End = keys.Encode(bucket, string(endKey))
	}
	return renamed
}

// removeGarbageOfCopies follows the load of all ranges. Only a backup that has run beside a bucket's restore, or a partial one, has such entries.
func (r *restorer) removeGarbageOfCopies(ctx context.Context) error {
	links, writer := copyLinks{}, importer.NewWriter(r.Loader)
	if err := links.addBackupCopies(ctx, r.streamLoader, userSpan); err != nil {
		return err
	}
	return links.visitUsedGarbage(ctx, r.Loader, userSpan, func(recordKey []byte) error {
		owner, suffix := keys.Garbage.DecodeKey(recordKey)
		ack := &wire.Write{Key: owner, Arguments: &wire.WriteArguments{Import: &wire.ImportedWrite{}}}
		writeop.EncodeGarbageAck(ack, &zephyrv1.ObjectVersion{Version: binary.BigEndian.Uint64(suffix)})
		_, err := writer.Write(ctx, ack)
		return err
	})
}

// readCopyLinks returns the copies in the surviving ranges, and those that the backup has in the ranges of lost cells.
func (l *cellRestorer) readCopyLinks(ctx context.Context, closed []storage.Span) (copyLinks, error) {
	var listing cellListing
	err := adminclient.CallWithRetries(ctx, l.Loader.Timeout, func(ctx context.Context) (err error) {
		listing, err = listLostCell(ctx, l.lostCell, l.RestoreOptions)
		return err
	})
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	links, restored, surviving := copyLinks{}, slices.Clone(closed), listing.serving
	if l.HasNoNewCopies {
		surviving = nil
	} else if !listing.hasOtherLostCell { // A listing can miss a range that is splitting or migrating.
		surviving = append(surviving, listing.unreported...)
	}
	err = bulkjob.ForEach(ctx, surviving, maxLocalStreams, func(ctx context.Context, span storage.Span) error {
		err := l.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			mutex.Lock()
			defer mutex.Unlock()
			rangeSpan := storage.Span{Start: target.Range.StartKey, End: target.SpanEnd}
			if links.addCopies(importhistory.ListCopies(target.ImportHistory, rangeSpan), rangeSpan); importhistory.IsCellRestored(target.ImportHistory) {
				restored = append(restored, rangeSpan)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("read whether the keys from %s have a restored copy, whose bytes the garbage of the backup would free: %w; "+
				"--confirm-no-new-copies confirms that no \"restore --bucket\" has run since the backup began", keys.Format(span.Start), err)
		}
		return nil
	})
	for _, span := range importhistory.NewSpanSet(restored) {
		if err == nil && l.manifest != nil {
			err = links.addBackupCopies(ctx, l.streamLoader, span)
		}
	}
	return links, err
}

// loadedRange is a closed range that run has loaded.
type loadedRange struct {
	loader *importer.Loader
	span   storage.Span
	run    *wire.ImportRun
}

// openWithoutGarbageOfCopies follows the load of all closed ranges, which may have copies too.
func (l copyLinks) openWithoutGarbageOfCopies(ctx context.Context, loaded loadedRange) error {
	var recordKeys [][]byte
	err := l.visitUsedGarbage(ctx, loaded.loader.WithRecoveryCounts(nil), loaded.span, func(recordKey []byte) (err error) {
		if recordKeys = append(recordKeys, bytes.Clone(recordKey)); len(recordKeys) == maxPendingEntries {
			recordKeys, err = nil, loaded.loader.DeleteRecords(ctx, recordKeys, loaded.run)
		}
		return err
	})
	if err == nil {
		err = loaded.loader.DeleteRecords(ctx, recordKeys, loaded.run)
	}
	if err != nil {
		return err
	}
	return openRanges(ctx, loaded.loader, loaded.span, loaded.run)
}
