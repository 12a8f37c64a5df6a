package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file refuses a bucket's restore if the restored objects may lose their bytes, which are outside of Zephyr.

// maxClockOffset covers the difference between the clock of a backup's command and that of a store.
const maxClockOffset = 30 * time.Second

func (r *bucketRestorer) needsUnsharedBytes() bool { return r.hasLocations && !r.AllowsSharedBytes }

// checkBytesAreNotShared refuses the restore if the original or another copy may have its locations in this cluster.
// outcome tells the operator what the command has changed by then.
func (r *bucketRestorer) checkBytesAreNotShared(ctx context.Context, outcome string) error {
	if !r.needsUnsharedBytes() {
		return nil
	}
	copies, err := r.readCopies(ctx)
	if err != nil {
		return err
	}
	sharingBucket, err := r.findSharingBucket(ctx, copies.buckets)
	if err == nil && sharingBucket == "" && copies.mayBeIncomplete && !r.hasSearchedAllBuckets {
		sharingBucket, err = r.searchAllBuckets(ctx)
		r.hasSearchedAllBuckets = true
	}
	switch {
	case errors.Is(err, errRangeIsRestoring):
		return r.newSharedBytesError("may refer to the same bytes as a copy that the unfinished restore of a cell or of the cluster has yet to load", outcome)
	case err == nil && sharingBucket != "":
		return r.newSharedBytesError("would refer to the same bytes as bucket "+sharingBucket+" and its other copies", outcome)
	}
	return err
}

// checkNoConcurrentRestoreSharesBytes follows the load. Without a record that links two buckets, only their locations do,
// and the restore that ends last sees those of the other.
func (r *bucketRestorer) checkNoConcurrentRestoreSharesBytes(ctx context.Context) error {
	if !r.needsUnsharedBytes() {
		return nil
	}
	copies, err := r.readCopies(ctx)
	if err != nil || !copies.mayBeIncomplete {
		return err
	}
	sharingBucket, err := r.searchRestoredBuckets(ctx)
	if err != nil || sharingBucket == "" {
		return err
	}
	return r.newSharedBytesError("refers to the same bytes as bucket "+sharingBucket+", which another restore has loaded", "it is loaded, so delete one of them without enqueue_previous")
}

func (r *bucketRestorer) newSharedBytesError(reason, outcome string) error {
	return fmt.Errorf("bucket %s %s, so a write with enqueue_previous in one would free the bytes of the others; %s; "+
		"--allow-shared-bytes confirms that no such write will be made, which rules out the S3 gateway if a copy exists", r.TargetBucket, reason, outcome)
}

// checkBytesAreKept refuses the restore if a collector may have listed or freed a location that plan restores. It sets r.garbage and the fields that follow it.
func (r *bucketRestorer) checkBytesAreKept(ctx context.Context, plan importer.Plan) error {
	copies, err := r.readCopies(ctx)
	if err != nil {
		return err
	}
	var reason string
	mayHaveUnknownCopy := copies.mayBeIncomplete && r.hasLocations
	if r.otherBuckets = copies.buckets; mayHaveUnknownCopy {
		foundBuckets, err := r.searchGarbage(ctx)
		if err != nil {
			return err
		}
		r.otherBuckets = slices.Compact(slices.Sorted(slices.Values(append(foundBuckets, copies.buckets...))))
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
			r.garbage, r.plan, r.reclaimsGarbage = garbage, plan, true
		}
		// This follows the count, because an acknowledgement removes its entry.
		span := getBucketSpan(bucket, keys.Objects)
		err = r.Loader.VisitRanges(ctx, span.Start, span.End, func(target *wire.ImportTarget) error {
			if reason == "" && r.mayHaveCollected(target) {
				reason = fmt.Sprintf("a collector may have freed bytes of bucket %s since the backup began", bucket)
			}
			if bucket == r.TargetBucket && clusterversion.GetRangeVersion(target.Range) < clusterversion.V6 {
				if r.reclaimsGarbage = false; garbage.count > 0 {
					return importer.RequireVersion6(target, "restoring locations that are in the garbage queue")
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if reason == "" && mayHaveUnknownCopy && !r.AreBytesKept { // A copy that was deleted and collected has left no trace.
		err = r.Loader.VisitRanges(ctx, userStart, userEnd, func(target *wire.ImportTarget) error {
			if reason == "" && r.mayHaveCollected(target) {
				reason = fmt.Sprintf("since the backup began, a collector may have freed the bytes of a copy without a record in range %d", target.Range.RangeId)
			}
			return nil
		})
	}
	if err != nil || reason == "" || r.AreBytesKept {
		return err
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
