package backupclient

import (
	"bytes"
	"context"
	"slices"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file records which buckets are restored copies of each other, and so have the same locations.

// copyInputPrefix and the name of one bucket are the input ID of a span at the start of the other, which has no key.
const copyInputPrefix = "copy as "

// bucketCopies is the result of readCopies.
type bucketCopies struct {
	// buckets has the original and its direct and indirect copies, without the target.
	buckets []string
	// mayBeIncomplete means that a range may have lost the record of a copy.
	mayBeIncomplete bool
}

// getCopyRecordSpan returns the span that records the copies of bucket.
func getCopyRecordSpan(bucket string) storage.Span {
	return storage.Span{Start: keys.Encode(bucket, ""), End: keys.Encode(bucket, "\x00")}
}

// recordCopy lets later restores of r.Bucket and of r.TargetBucket find the other one.
func (r *bucketRestorer) recordCopy(ctx context.Context) error {
	for _, pair := range [][2]string{{r.Bucket, r.TargetBucket}, {r.TargetBucket, r.Bucket}} {
		if err := r.markSpan(ctx, copyInputPrefix+pair[1], getCopyRecordSpan(pair[0])); err != nil {
			return err
		}
	}
	return nil
}

// readCopies follows the records of recordCopy from r.Bucket.
func (r *bucketRestorer) readCopies(ctx context.Context) (copies bucketCopies, err error) {
	buckets := []string{r.Bucket}
	for index := 0; index < len(buckets) && err == nil; index++ {
		span := getCopyRecordSpan(buckets[index])
		err = r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			history := target.ImportHistory
			copies.mayBeIncomplete = copies.mayBeIncomplete || isRecovered(target) || importhistory.IsRestored(history) || history.GetIsTruncated()
			for _, record := range history.GetSpans() {
				name, isCopy := strings.CutPrefix(string(record.Run.InputId), copyInputPrefix)
				if isCopy && bytes.Equal(record.StartKey, span.Start) && !slices.Contains(buckets, name) {
					buckets = append(buckets, name)
				}
			}
			return nil
		})
	}
	copies.buckets = slices.DeleteFunc(buckets, func(bucket string) bool { return bucket == r.TargetBucket })
	return copies, err
}

// findSharingBucket returns the first of buckets that has a key or an unfinished import, or "".
func (r *bucketRestorer) findSharingBucket(ctx context.Context, buckets []string) (string, error) {
	for _, bucket := range buckets {
		// The open spans are read first, because an import has keys by the time that it closes its span.
		span, isOpen := getBucketSpan(bucket, keys.Objects), false
		err := r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			isOpen = isOpen || slices.ContainsFunc(target.ImportHistory.GetSpans(), func(record *wire.LoadedSpan) bool {
				return record.Kind == importhistory.Open && span.Overlaps(storage.Span{Start: record.StartKey, End: record.EndKey})
			})
			return nil
		})
		if isOpen || err != nil {
			return bucket, err
		}
		if key, err := r.findFirstKey(ctx, bucket, keys.Objects, keys.History, keys.Attachments); key != nil || err != nil {
			return bucket, err
		}
	}
	return "", nil
}
