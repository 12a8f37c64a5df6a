package backupclient

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file records which buckets are restored copies of each other, and so have the same locations. A backup has those
// records, and a restore adds the ones of its bucket to the cluster. So they follow the locations into other clusters.

// bucketCopies is what the records of copies say about a bucket.
type bucketCopies struct {
	// buckets has that bucket and its direct and indirect copies, and records has the links between them.
	buckets []string
	records []*zephyrv1.BucketCopy
	// mayBeIncomplete means that a copy may have no record.
	mayBeIncomplete bool
}

// followRecords calls readRecords for each of c.buckets, and for each bucket that it adds.
func (c *bucketCopies) followRecords(readRecords func(bucket string) error) (err error) {
	for index := 0; index < len(c.buckets) && err == nil; index++ {
		err = readRecords(c.buckets[index])
	}
	return err
}

// addRecords adds those of records that belong to bucket.
func (c *bucketCopies) addRecords(bucket string, records []*zephyrv1.BucketCopy, mayLackRecords bool) {
	c.mayBeIncomplete = c.mayBeIncomplete || mayLackRecords
	for _, record := range records {
		if record.Bucket == bucket && !slices.Contains(c.buckets, record.OtherBucket) {
			c.buckets, c.records = append(c.buckets, record.OtherBucket), append(c.records, record)
		}
	}
}

// readBackupCopies follows the backup's records from r.Bucket.
func (r *bucketRestorer) readBackupCopies(ctx context.Context) (bucketCopies, error) {
	copies := bucketCopies{buckets: []string{r.Bucket}}
	for _, part := range r.parts {
		copies.addRecords(r.Bucket, part.Copies, !part.HasAllCopies)
	}
	err := copies.followRecords(func(bucket string) error {
		hasPart := false
		err := backup.VisitManifest(ctx, r.files, r.manifest, encodeBounds(importhistory.GetCopySpan(bucket)), func(part *zephyrv1.BackupPart) error {
			copies.addRecords(bucket, part.Copies, !part.HasAllCopies)
			hasPart = true
			return nil
		})
		copies.mayBeIncomplete = copies.mayBeIncomplete || !hasPart
		return err
	})
	return copies, err
}

// readCopies follows the cluster's records from r.backupCopies. The buckets of its result lack the target.
func (r *bucketRestorer) readCopies(ctx context.Context) (bucketCopies, error) {
	copies := bucketCopies{buckets: slices.Clone(r.backupCopies.buckets), mayBeIncomplete: r.backupCopies.mayBeIncomplete}
	err := copies.followRecords(func(bucket string) error {
		span := importhistory.GetCopySpan(bucket)
		return r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			history := target.ImportHistory
			copies.addRecords(bucket, importhistory.ListCopies(history, span), importhistory.MayLackCopies(history, target.Range))
			return nil
		})
	})
	copies.buckets = slices.DeleteFunc(copies.buckets, func(bucket string) bool { return bucket == r.TargetBucket })
	return copies, err
}

// recordCopies lets a later restore of the target, or of any of r.backupCopies, find all the others. targetSpan is that of the target's own records.
func (r *bucketRestorer) recordCopies(ctx context.Context, targetSpan storage.Span) error {
	records := slices.Clone(r.backupCopies.records)
	if r.TargetBucket != r.Bucket {
		records = append(records, &zephyrv1.BucketCopy{Bucket: r.Bucket, OtherBucket: r.TargetBucket})
	}
	for _, record := range records {
		for _, pair := range [][2]string{{record.Bucket, record.OtherBucket}, {record.OtherBucket, record.Bucket}} {
			span := importhistory.GetCopySpan(pair[0])
			if pair[0] == r.TargetBucket {
				span = targetSpan
			}
			if err := r.markSpan(ctx, importhistory.CopyInputPrefix+pair[1], span); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordUnknownOrigin makes later restores search the cluster, if the target may be a copy of a bucket that no record names.
// The cluster of the backup needs no mark: the records of that bucket lead to the range that has lost its own.
func (r *bucketRestorer) recordUnknownOrigin(ctx context.Context) error {
	if !r.hasLocations || !r.backupCopies.mayBeIncomplete {
		return nil
	}
	if isOwnBackup, err := r.isBackupOfThisCluster(ctx); err != nil || isOwnBackup {
		return err
	}
	return r.markRangesAsLackingCopies(ctx)
}

func (r *bucketRestorer) isBackupOfThisCluster(ctx context.Context) (isOwnBackup bool, _ error) {
	err := adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
		response, err := r.Admin.LocateKey(ctx, connect.NewRequest(importer.NewLocateKeyRequest(keys.Encode(r.TargetBucket, ""))))
		isOwnBackup = err == nil && response.Msg.ClusterId == r.manifest.ClusterId
		return err
	})
	return isOwnBackup, err
}

// findSharingBucket returns the first of buckets that has a key, a claim or an unfinished import, or "".
func (r *bucketRestorer) findSharingBucket(ctx context.Context, buckets []string) (string, error) {
	for _, bucket := range buckets {
		// A restore opens its span before it releases its claim in the first range, and has keys by the time that it closes its span.
		if isOpen, err := r.hasOpenSpan(ctx, bucket); isOpen || err != nil {
			return bucket, err
		}
		if key, err := r.findFirstKey(ctx, bucket, keys.Objects, keys.History, keys.Attachments); key != nil || err != nil {
			return bucket, err
		}
	}
	return "", nil
}

// hasOpenSpan reports whether bucket has a claim or an unfinished import.
func (r *bucketRestorer) hasOpenSpan(ctx context.Context, bucket string) (isOpen bool, _ error) {
	span := getBucketSpan(bucket, keys.Objects)
	err := r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
		isOpen = isOpen || slices.ContainsFunc(listLoadingSpans(target.ImportHistory), span.Overlaps)
		return nil
	})
	return isOpen, err
}

// listLoadingSpans returns the spans of the claims and the unfinished imports in history.
func listLoadingSpans(history *wire.ImportHistory) (spans []storage.Span) {
	for _, record := range history.GetSpans() {
		if record.Kind == importhistory.Open && string(record.Run.InputId) != unprovenInputID {
			spans = append(spans, storage.Span{Start: record.StartKey, End: record.EndKey})
		}
	}
	return spans
}
