package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// This file moves the garbage entries with restored locations from the original and the other copies to the keys of the
// target, whose loads delete them. So a key that a client takes keeps its entries, unless another bucket needs their bytes.

// maxPendingEntries bounds the garbage entries that are moved at a time.
const maxPendingEntries = 1000

// maxMovedRevision is far below the versions that a recovery skips. A moved entry raises those of its range, and a recovery may miss that.
const maxMovedRevision = 1 << 24

// garbageEntry has a key without its bucket, and a stored value of the garbage queue.
type garbageEntry struct {
	key      string
	revision uint64
	value    []byte
}

// moveSharedGarbage requires the claim of the target or its open span.
func (r *bucketRestorer) moveSharedGarbage(ctx context.Context, plan importer.Plan) error {
	copies, err := r.readCopies(ctx) // A concurrent restore may have moved entries to a new copy since the check.
	if err != nil {
		return err
	}
	r.otherBuckets = slices.Compact(slices.Sorted(slices.Values(append(copies.buckets, r.otherBuckets...))))
	for _, bucket := range r.otherBuckets {
		var entries []garbageEntry
		err := r.visitGarbage(ctx, bucket, plan, func(key, garbageValue []byte) (err error) {
			value, enqueuedAt := keys.DecodeGarbageValue(garbageValue)
			if enqueuedAt.After(r.garbage.newestAt) {
				r.garbage.newestAt = enqueuedAt
			}
			if entries = append(entries, garbageEntry{string(key), keys.GetRevision(value), bytes.Clone(garbageValue)}); len(entries) == maxPendingEntries {
				entries, err = nil, r.moveEntries(ctx, bucket, entries, plan)
			}
			return err
		})
		if err == nil && len(entries) > 0 {
			err = r.moveEntries(ctx, bucket, entries, plan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveEntries only removes the entries of bucket if the target is below version 6, where it would keep them all.
func (r *bucketRestorer) moveEntries(ctx context.Context, bucket string, entries []garbageEntry, plan importer.Plan) error {
	// The restore of a cell finds by this record which entries of its backup have been removed.
	if err := r.markSpan(ctx, importhistory.CopyInputPrefix+bucket, getBucketSpan(r.TargetBucket, keys.Objects)); err != nil {
		return err
	}
	if r.reclaimsGarbage {
		if err := r.copyUnusedEntries(ctx, bucket, entries, plan); err != nil {
			return err
		}
	}
	r.result.RemovedGarbageCount += len(entries)
	return r.acknowledgeGarbage(ctx, bucket, entries)
}

// copyUnusedEntries checks again after the copy, because a restore that has begun meanwhile may have missed the entries here.
func (r *bucketRestorer) copyUnusedEntries(ctx context.Context, bucket string, entries []garbageEntry, plan importer.Plan) error {
	_, unused, err := r.divideEntries(ctx, renumberEntries(bucket, entries))
	if err != nil || len(unused) == 0 {
		return err
	}
	stream := importer.Stream{StartKey: keys.Encode(r.TargetBucket, ""), KeepsVersions: true, Source: func(_ []byte, visit func(key, value []byte) error) (err error) {
		for index := 0; index < len(unused) && err == nil; index++ {
			entry := unused[index]
			err = visit(keys.AppendGarbageKey(nil, keys.Encode(r.TargetBucket, entry.key), entry.revision), entry.value)
		}
		return err
	}}
	if plan.Run != nil { // With a run, no delayed command adds an entry again that a load has reclaimed.
		stream.Run = plan.Run.CloneVT()
		stream.Run.InputId = fmt.Appendf(nil, "garbage of %s for %s", bucket, plan.Run.InputId)
	}
	if err := r.Loader.Load(ctx, stream); err != nil {
		return err
	}
	used, _, err := r.divideEntries(ctx, unused)
	if err != nil {
		return err
	}
	return r.acknowledgeGarbage(ctx, r.TargetBucket, used)
}

// renumberEntries returns the entries of bucket for the target in ascending order. Only a location names the same bytes in another
// bucket. The offset keeps the revisions apart from those of a range that has had as many writes.
func renumberEntries(bucket string, entries []garbageEntry) (renumbered []garbageEntry) {
	for _, entry := range entries {
		value, enqueuedAt := keys.DecodeGarbageValue(entry.value)
		if modifiedAt, body := keys.SplitValue(value); len(keys.GetLocation(body)) > 0 {
			revision := (entry.revision+keys.Hash([]byte(bucket)))%maxMovedRevision + 1
			renumbered = append(renumbered, garbageEntry{entry.key, revision, keys.AppendGarbageValue(nil, keys.AppendValue(nil, revision, modifiedAt, body), enqueuedAt.UnixNano())})
		}
	}
	compareEntries := func(a, b garbageEntry) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.revision, b.revision))
	}
	slices.SortFunc(renumbered, compareEntries)
	return slices.CompactFunc(renumbered, func(a, b garbageEntry) bool { return compareEntries(a, b) == 0 })
}

// divideEntries returns the entries whose bytes the target has or another copy may need, and the others.
func (r *bucketRestorer) divideEntries(ctx context.Context, entries []garbageEntry) (used, unused []garbageEntry, _ error) {
	copies, err := r.readCopies(ctx)
	if err != nil {
		return nil, nil, err
	}
	unused = entries
	for _, bucket := range slices.Compact(slices.Sorted(slices.Values(slices.Concat([]string{r.TargetBucket}, copies.buckets, r.otherBuckets)))) {
		keyspaces := importer.UsageKeyspaces
		if bucket != r.TargetBucket {
			keyspaces = append(slices.Clone(keyspaces), keys.Changes)
			if isLoading, err := r.hasOpenSpan(ctx, bucket); isLoading || err != nil {
				return entries, nil, err
			}
		}
		reader, remaining := importer.NewUsageReader(r.Loader, keyspaces...), []garbageEntry(nil)
		for _, entry := range unused {
			value, _ := keys.DecodeGarbageValue(entry.value)
			if isUsed, err := reader.IsUsed(ctx, keys.Encode(bucket, entry.key), value); err != nil {
				return nil, nil, err
			} else if isUsed {
				used = append(used, entry)
			} else {
				remaining = append(remaining, entry)
			}
		}
		unused = remaining
	}
	return used, unused, nil
}

func (r *bucketRestorer) acknowledgeGarbage(ctx context.Context, bucket string, entries []garbageEntry) error {
	var versions []*zephyrv1.ObjectVersion
	for _, entry := range entries {
		versions = append(versions, &zephyrv1.ObjectVersion{Bucket: bucket, Key: entry.key, Version: entry.revision})
	}
	for batch := range keys.BatchAcknowledgements(versions) {
		err := adminclient.CallWithRetries(ctx, r.Loader.Timeout, func(ctx context.Context) error {
			_, err := r.Metadata.AckGarbage(ctx, connect.NewRequest(&zephyrv1.AckGarbageRequest{Entries: batch}))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
