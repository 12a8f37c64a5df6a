package backupclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// garbageCount describes entries of the garbage queue.
type garbageCount struct {
	count              int
	oldestAt, newestAt time.Time
}

// countGarbage counts the entries of visitGarbage. It leaves out those that were enqueued after maxEnqueuedAt, unless that is zero.
func (r *bucketRestorer) countGarbage(ctx context.Context, bucket string, plan importer.Plan, maxEnqueuedAt time.Time) (garbage garbageCount, _ error) {
	err := r.visitGarbage(ctx, bucket, plan, func(_, garbageValue []byte) error {
		enqueuedAt := keys.GetEnqueuedAt(garbageValue)
		if !maxEnqueuedAt.IsZero() && enqueuedAt.After(maxEnqueuedAt) {
			return nil
		}
		if garbage.count++; garbage.count == 1 || enqueuedAt.Before(garbage.oldestAt) {
			garbage.oldestAt = enqueuedAt
		}
		if enqueuedAt.After(garbage.newestAt) {
			garbage.newestAt = enqueuedAt
		}
		return nil
	})
	return garbage, err
}

// countReclaimedGarbage follows the load, whose writes and records have each deleted the entries of their own key and location.
func (r *bucketRestorer) countReclaimedGarbage(ctx context.Context) error {
	if r.garbage.newestAt.IsZero() {
		return nil
	}
	remaining, err := r.countGarbage(ctx, r.TargetBucket, r.plan, r.garbage.newestAt)
	r.result.RemovedGarbageCount += r.garbage.count - remaining.count
	return err
}

// visitGarbage calls visit for the entries of bucket that have the key and the location of a version or attachment that plan
// restores. It reads the stored records, because ListGarbage withholds some.
func (r *bucketRestorer) visitGarbage(ctx context.Context, bucket string, plan importer.Plan, visit func(key, garbageValue []byte) error) error {
	nextHistory, stop := iter.Pull2(r.listHistories(ctx))
	defer stop()
	history := &keyHistory{} // No key is empty.
	attachments, stopAttachments := r.newVersionCursor(ctx, keys.Attachments)
	defer stopAttachments()
	attached := &keyHistory{} // Its values are the attachments of its key.
	err := r.Loader.VisitRecords(ctx, getBucketSpan(bucket, keys.Garbage), func(garbageKey, garbageValue []byte) (err error) {
		_, key := keys.Decode(keys.GetOwnerKey(garbageKey))
		for history != nil && history.key < string(key) {
			if history, err, _ = nextHistory(); err != nil {
				return err
			}
		}
		if r.TargetBucket == r.Bucket && attached.key != string(key) {
			for attachments.value != nil && attachments.key < string(key) {
				attachments.advance()
			}
			attached = &keyHistory{key: string(key), values: attachments.takeValues(nil, string(key))}
		}
		if history == nil && attachments.value == nil && len(attached.values) == 0 || attachments.err != nil {
			return cmp.Or(attachments.err, errStopped)
		}
		value, _ := keys.DecodeGarbageValue(garbageValue)
		id := keys.GetDataID(keys.SplitValue(value))
		isRestored := history != nil && history.key == string(key) && history.hasData(id) || len(keys.GetLocation(value)) > 0 && attached.hasData(id)
		if !isRestored || plan.Skipped.Contains(keys.Encode(r.TargetBucket, string(key))) {
			return nil
		}
		return visit(key, garbageValue)
	})
	if err != nil && !errors.Is(err, errStopped) {
		return fmt.Errorf("compare the garbage queue of bucket %s with the backup: %w", bucket, err)
	}
	return nil
}
