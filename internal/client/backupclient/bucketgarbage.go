package backupclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// maxPendingEntries bounds the garbage entries that wait for their acknowledgement.
const maxPendingEntries = 1000

// garbageCount describes entries of the garbage queue.
type garbageCount struct {
	count              int
	oldestAt, newestAt time.Time
}

// countGarbage counts the entries of visitGarbage. It leaves out those that were enqueued after maxEnqueuedAt, unless that is zero.
func (r *bucketRestorer) countGarbage(ctx context.Context, bucket string, plan importer.Plan, maxEnqueuedAt time.Time) (garbage garbageCount, _ error) {
	err := r.visitGarbage(ctx, bucket, plan, func(_ *zephyrv1.ObjectVersion, enqueuedAt time.Time) error {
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
	if r.garbage.count == 0 {
		return nil
	}
	remaining, err := r.countGarbage(ctx, r.TargetBucket, r.plan, r.garbage.newestAt)
	r.result.RemovedGarbageCount += r.garbage.count - remaining.count
	return err
}

// removeSharedGarbage acknowledges the entries of bucket, which is not the target, that have restored locations. They are under
// other keys than the target's writes, so they go first: a client that takes a key in between leaks its bytes, and frees none.
func (r *bucketRestorer) removeSharedGarbage(ctx context.Context, bucket string, plan importer.Plan) error {
	var entries []*zephyrv1.ObjectVersion
	err := r.visitGarbage(ctx, bucket, plan, func(entry *zephyrv1.ObjectVersion, _ time.Time) (err error) {
		if entries = append(entries, entry); len(entries) == maxPendingEntries {
			entries, err = nil, r.acknowledgeGarbage(ctx, entries)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.acknowledgeGarbage(ctx, entries)
}

// visitGarbage calls visit for the entries of bucket that have the key and the location of a version or attachment that plan
// restores. It reads the stored records, because ListGarbage withholds some.
func (r *bucketRestorer) visitGarbage(ctx context.Context, bucket string, plan importer.Plan, visit func(*zephyrv1.ObjectVersion, time.Time) error) error {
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
		value, enqueuedAt := keys.DecodeGarbageValue(garbageValue)
		id := keys.GetDataID(keys.SplitValue(value))
		isRestored := history != nil && history.key == string(key) && history.hasData(id) || len(keys.GetLocation(value)) > 0 && attached.hasData(id)
		if !isRestored || plan.Skipped.Contains(keys.Encode(r.TargetBucket, string(key))) {
			return nil
		}
		return visit(&zephyrv1.ObjectVersion{Bucket: bucket, Key: string(key), Version: keys.GetRevision(value)}, enqueuedAt)
	})
	if err != nil && !errors.Is(err, errStopped) {
		return fmt.Errorf("compare the garbage queue of bucket %s with the backup: %w", bucket, err)
	}
	return nil
}

func (r *bucketRestorer) acknowledgeGarbage(ctx context.Context, entries []*zephyrv1.ObjectVersion) error {
	for batch := range keys.BatchAcknowledgements(entries) {
		err := adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
			_, err := r.Metadata.AckGarbage(ctx, connect.NewRequest(&zephyrv1.AckGarbageRequest{Entries: batch}))
			return err
		})
		if err != nil {
			return err
		}
		r.result.RemovedGarbageCount += len(batch)
	}
	return nil
}
