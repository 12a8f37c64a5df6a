package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file refuses a bucket's restore if the restored objects may lose their bytes, which are outside of Zephyr.

// maxClockOffset covers the difference between the clock of a backup's command and that of a store.
const maxClockOffset = 30 * time.Second

// listBuckets returns the buckets whose garbage may have restored locations.
func (r *bucketRestorer) listBuckets() []string {
	return slices.Compact([]string{r.TargetBucket, r.Bucket})
}

// copyInputPrefix and the name of a copy are the input ID of a span at the start of the original bucket, which has no key.
const copyInputPrefix = "copy as "

// visitCopyRecords calls visit with the span that records the copies of r.Bucket, and with its range.
func (r *bucketRestorer) visitCopyRecords(ctx context.Context, visit func(storage.Span, *wire.ImportTarget) error) error {
	span := storage.Span{Start: keys.Encode(r.Bucket, ""), End: keys.Encode(r.Bucket, "\x00")}
	return r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error { return visit(span, target) })
}

// recordCopy lets later restores of r.Bucket find r.TargetBucket.
func (r *bucketRestorer) recordCopy(ctx context.Context) error {
	return r.visitCopyRecords(ctx, func(span storage.Span, target *wire.ImportTarget) error {
		run := importhistory.NewRun([]byte(copyInputPrefix+r.TargetBucket), []*wire.ImportHistory{target.ImportHistory})
		return r.Loader.UpdateRanges(ctx, span.Start, span.End, &wire.Import{Run: run, MarkedSpan: importhistory.NewSpan(nil, importhistory.Loaded, span)})
	})
}

// findSharingBucket returns a bucket of the cluster that may have the locations to restore, or "".
func (r *bucketRestorer) findSharingBucket(ctx context.Context) (string, error) {
	buckets := []string{r.Bucket}
	err := r.visitCopyRecords(ctx, func(span storage.Span, target *wire.ImportTarget) error {
		for _, record := range target.ImportHistory.GetSpans() {
			if name, isCopy := strings.CutPrefix(string(record.Run.InputId), copyInputPrefix); isCopy && bytes.Equal(record.StartKey, span.Start) {
				buckets = append(buckets, name)
			}
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	for _, bucket := range slices.DeleteFunc(buckets, func(bucket string) bool { return bucket == r.TargetBucket }) {
		if key, err := r.findFirstKey(ctx, bucket, keys.Objects, keys.History, keys.Attachments); key != nil || err != nil {
			return bucket, err
		}
	}
	return "", nil
}

// checkBytesAreNotShared refuses the restore if the original or another copy may have its locations in this cluster.
func (r *bucketRestorer) checkBytesAreNotShared(ctx context.Context) error {
	if !r.hasLocations || r.AllowsSharedBytes {
		return nil
	}
	sharingBucket, err := r.findSharingBucket(ctx)
	if err == nil && sharingBucket == "" && r.TargetBucket != r.Bucket { // An earlier release has recorded no copy.
		err = adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
			response, err := r.Admin.LocateKey(ctx, connect.NewRequest(importer.NewLocateKeyRequest(keys.Encode(r.TargetBucket, ""))))
			if err == nil && response.Msg.ClusterId == r.manifest.ClusterId {
				sharingBucket = r.Bucket
			}
			return err
		})
	}
	if err != nil || sharingBucket == "" {
		return err
	}
	return fmt.Errorf("bucket %s would refer to the same bytes as bucket %s and its other copies, so a write with enqueue_previous in one would free the bytes "+
		"of the others; nothing was changed; --allow-shared-bytes confirms that no such write will be made, which rules out the S3 gateway", r.TargetBucket, sharingBucket)
}

// checkBytesAreKept refuses the restore if a collector may have listed or freed a location that plan restores. It sets r.garbage.
func (r *bucketRestorer) checkBytesAreKept(ctx context.Context, plan importer.Plan) error {
	var reason string
	for _, bucket := range r.listBuckets() {
		garbage, err := r.countGarbage(ctx, bucket, plan, time.Time{})
		if err != nil {
			return err
		}
		if garbage.count > 0 {
			reason = cmp.Or(reason, fmt.Sprintf("the garbage queue of bucket %s has %d entries with locations to restore, the oldest for %v, and a collector may have listed them",
				bucket, garbage.count, time.Since(garbage.oldestAt).Round(time.Second)))
		}
		if bucket == r.TargetBucket {
			r.garbage, r.plan = garbage, plan
		}
		// This follows the count, because an acknowledgement removes its entry.
		span := getBucketSpan(bucket, keys.Objects)
		err = r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			if reason == "" && r.mayHaveCollected(target) {
				reason = fmt.Sprintf("a collector may have freed bytes of bucket %s since the backup began", bucket)
			}
			if bucket == r.TargetBucket && garbage.count > 0 {
				return importer.RequireVersion6(target, "restoring locations that are in the garbage queue")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if reason == "" || r.AreBytesKept {
		return nil
	}
	return fmt.Errorf("%s; nothing was changed; --confirm-bytes-kept confirms that the bytes exist, and that the collectors are stopped "+
		"or have a min_age above the age of the backup until the restore has succeeded", reason)
}

// mayHaveCollected reports whether the range of target may have had garbage acknowledged after the state of the backup.
func (r *bucketRestorer) mayHaveCollected(target *wire.ImportTarget) bool {
	marker := target.ImportHistory.GetRestore()
	hasLostRecord := isRecovered(target) || marker != nil && !bytes.Equal(marker.InputId, computeInputID(r.manifest)) ||
		slices.ContainsFunc(target.ImportHistory.GetSpans(), func(record *wire.LoadedSpan) bool { return record.Run.RestoringCell != 0 })
	if r.hasLocations && (hasLostRecord || clusterversion.GetRangeVersion(target.Range) < clusterversion.V6) {
		return true
	}
	// A partial backup may have spans that are older than its start.
	collectedUntil := target.ImportHistory.GetCollectedUntilUnixNanoseconds()
	return collectedUntil > 0 && (r.manifest.IsPartial || time.Unix(0, collectedUntil).Add(maxClockOffset).After(r.manifest.StartedAt.AsTime()))
}
