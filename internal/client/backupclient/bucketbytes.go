package backupclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// This file refuses a bucket's restore if the restored objects may lose their bytes, which are outside of Zephyr.

// maxClockOffset covers the difference between the clock of a backup's command and that of a store.
const maxClockOffset = 30 * time.Second

// listBuckets returns the buckets whose garbage may have restored locations.
func (r *bucketRestorer) listBuckets() []string {
	return slices.Compact([]string{r.TargetBucket, r.Bucket})
}

// checkBytesAreNotShared refuses a copy whose locations the original, or an earlier copy, may have in this cluster.
func (r *bucketRestorer) checkBytesAreNotShared(ctx context.Context) error {
	if r.TargetBucket == r.Bucket || !r.hasLocations || r.AllowsSharedBytes {
		return nil
	}
	originalKey, err := r.findFirstKey(ctx, r.Bucket, keys.Objects, keys.History, keys.Attachments)
	if err != nil {
		return err
	}
	return adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
		response, err := r.Admin.LocateKey(ctx, connect.NewRequest(importer.NewLocateKeyRequest(keys.Encode(r.TargetBucket, ""))))
		if err == nil && (originalKey != nil || response.Msg.ClusterId == r.manifest.ClusterId) {
			err = fmt.Errorf("bucket %s would refer to the same bytes as bucket %s and its other copies, so a write with enqueue_previous in one would free "+
				"the bytes of the others; nothing was changed; --allow-shared-bytes confirms that no such write will be made, which rules out the S3 gateway", r.TargetBucket, r.Bucket)
		}
		return err
	})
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
	if clusterversion.GetRangeVersion(target.Range) < clusterversion.V6 { // It keeps no record.
		return r.hasLocations
	}
	// A partial backup may have spans that are older than its start.
	collectedUntil := target.ImportHistory.GetCollectedUntilUnixNanoseconds()
	return collectedUntil > 0 && (r.manifest.IsPartial || time.Unix(0, collectedUntil).Add(maxClockOffset).After(r.manifest.StartedAt.AsTime()))
}
