package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file refuses a bucket's restore if the restored objects may lose their bytes, which are outside of Zephyr.

// maxClockOffset covers the difference between the clock of a backup's command and that of a store.
const maxClockOffset = 30 * time.Second

// checkBytesAreNotShared refuses the restore if the original or another copy may have its locations in this cluster.
// outcome tells the operator what the command has changed by then.
func (r *bucketRestorer) checkBytesAreNotShared(ctx context.Context, outcome string) error {
	if !r.hasLocations || r.AllowsSharedBytes {
		return nil
	}
	copies, err := r.readCopies(ctx)
	if err != nil {
		return err
	}
	sharingBucket, err := r.findSharingBucket(ctx, copies.buckets)
	if err == nil && sharingBucket == "" && r.TargetBucket != r.Bucket { // An earlier release has recorded no copy.
		err = adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
			response, err := r.Admin.LocateKey(ctx, connect.NewRequest(importer.NewLocateKeyRequest(keys.Encode(r.TargetBucket, ""))))
			if err == nil && response.Msg.ClusterId == r.manifest.ClusterId {
				sharingBucket = r.Bucket
			}
			return err
		})
	}
	if err != nil || sharingBucket == "" && !copies.mayBeIncomplete {
		return err
	}
	reason := fmt.Sprintf("would refer to the same bytes as bucket %s and its other copies", sharingBucket)
	if sharingBucket == "" {
		reason = "may refer to the same bytes as a copy whose record was lost in a restore, a recovery, a full import history or a partial backup"
	}
	return fmt.Errorf("bucket %s %s, so a write with enqueue_previous in one would free the bytes of the others; %s; "+
		"--allow-shared-bytes confirms that no such write will be made, which rules out the S3 gateway if a copy exists", r.TargetBucket, reason, outcome)
}

// checkBytesAreKept refuses the restore if a collector may have listed or freed a location that plan restores. It sets r.garbage and r.otherBuckets.
func (r *bucketRestorer) checkBytesAreKept(ctx context.Context, plan importer.Plan) error {
	copies, err := r.readCopies(ctx)
	if err != nil {
		return err
	}
	var reason string
	if r.otherBuckets = copies.buckets; copies.mayBeIncomplete && r.hasLocations {
		if r.otherBuckets, err = r.addBucketsWithSharedGarbage(ctx, copies.buckets); err != nil {
			return err
		}
	}
	for _, bucket := range append([]string{r.TargetBucket}, r.otherBuckets...) {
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
		importhistory.IsCellRestored(target.ImportHistory) || target.ImportHistory.GetIsTruncated()
	if r.hasLocations && (hasLostRecord || clusterversion.GetRangeVersion(target.Range) < clusterversion.V6) {
		return true
	}
	// A partial backup may have spans that are older than its start.
	collectedUntil := target.ImportHistory.GetCollectedUntilUnixNanoseconds()
	return collectedUntil > 0 && (r.manifest.IsPartial || time.Unix(0, collectedUntil).Add(maxClockOffset).After(r.manifest.StartedAt.AsTime()))
}
