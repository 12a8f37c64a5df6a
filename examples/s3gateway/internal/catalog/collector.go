package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// Two passes of RunCollector are minCollectionPause apart, and more under a long retention, because each
// pass makes the stores skip all retained entries.
const (
	minCollectionPause    = 5 * time.Second
	maxPassesPerRetention = 100
)

// RunCollector resolves intents and collects garbage until ctx is canceled. Any number of processes may
// do so at once, because each step is idempotent.
func (c *Catalog) RunCollector(ctx context.Context, retention time.Duration) {
	for {
		err := errors.Join(c.ResolveIntents(ctx, time.Now()), c.CollectGarbage(ctx, retention))
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not collect all garbage", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(minCollectionPause, retention/maxPassesPerRetention)):
		}
	}
}

// CollectGarbage makes one pass over Zephyr's garbage queue, and frees what belonged to the records that
// were replaced or deleted at least retention ago. It leaves the entries of other applications alone.
func (c *Catalog) CollectGarbage(ctx context.Context, retention time.Duration) error {
	var firstErr error
	// The request names no bucket, because those of deleted S3 buckets have garbage too.
	for entries, err := range c.listGarbage(ctx, client.ListGarbageRequest{Account: collectorAccount, MinAge: retention}) {
		if err != nil {
			return err
		}
		// Zephyr has compared the age with its own clocks. One that is ahead must not shorten the retention.
		entries = slices.DeleteFunc(entries, func(entry client.GarbageEntry) bool {
			return retention > 0 && time.Since(entry.ReplacedAt) < retention
		})
		firstErr = cmp.Or(firstErr, c.collectEntries(ctx, entries))
	}
	return firstErr
}

// listGarbage yields the entries of each page, and ends after an error.
func (c *Catalog) listGarbage(ctx context.Context, request client.ListGarbageRequest) iter.Seq2[[]client.GarbageEntry, error] {
	return func(yield func([]client.GarbageEntry, error) bool) {
		for {
			page, err := c.metadata.ListGarbage(ctx, request)
			if err != nil {
				yield(nil, fmt.Errorf("list garbage: %w", err))
				return
			}
			if request.PageToken = page.NextPageToken; !yield(page.Entries, nil) || request.PageToken == "" {
				return
			}
		}
	}
}

// collectEntries acknowledges an entry only once its blob, or the records that depend on it, are gone.
// An entry that fails stays in the queue, and does not delay later pages.
func (c *Catalog) collectEntries(ctx context.Context, entries []client.GarbageEntry) (firstErr error) {
	var blobIDs []blobstore.ID
	ack := client.AckGarbageRequest{Account: collectorAccount}
	for _, entry := range entries {
		var err error
		switch bucket, suffix := c.parseNamespace(entry.Bucket); {
		case entry.Bucket == bucketsNamespace:
			err = (&Bucket{catalog: c, record: entry.Object}).abortUploads(ctx)
		case entry.Bucket == settingsNamespace && entry.Object.Key == adoptionKey:
			err = c.sweepAfterAdoption(ctx, entry.Object)
		case suffix == uploadsSuffix:
			err = bucket.removeParts(ctx, entry.Object.Key)
		case bucket != nil || entry.Bucket == intentsNamespace:
			// A backup is consistent only per key, so it can have an intent's entry beside a record with its blob.
			if entry.Bucket == intentsNamespace {
				var isReferenced bool
				if isReferenced, err = c.settleReference(ctx, &entry.Object); isReferenced || err != nil {
					break
				}
			}
			var id blobstore.ID
			if id, err = blobstore.ParseID(entry.Object.Location); err == nil {
				blobIDs = append(blobIDs, id)
			}
		default:
			continue
		}
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("collect %s/%s: %w", entry.Bucket, entry.Object.Key, err))
			continue
		}
		ack.Entries = append(ack.Entries, entry)
	}
	if err := c.blobs.Remove(blobIDs...); err != nil {
		return err
	}
	if len(ack.Entries) == 0 {
		return firstErr
	}
	// An entry that is acknowledged for a stale copy would leave its blob in the current directory for good. The
	// check is a read, because a full store refuses puts until these entries are acknowledged.
	if _, err := c.verifyGeneration(ctx); err != nil {
		return err
	}
	return cmp.Or(firstErr, c.metadata.AckGarbage(ctx, ack))
}
