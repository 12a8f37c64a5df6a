package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// collectionPause separates two passes of RunCollector.
const collectionPause = 5 * time.Second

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
		case <-time.After(collectionPause):
		}
	}
}

// CollectGarbage makes one pass over Zephyr's garbage queue, and frees what belonged to the records that
// were replaced or deleted at least retention ago. It leaves the entries of other applications alone.
func (c *Catalog) CollectGarbage(ctx context.Context, retention time.Duration) error {
	// The request names no bucket, because those of deleted S3 buckets have garbage too.
	request := client.ListGarbageRequest{Account: collectorAccount, MinAge: retention}
	for {
		page, err := c.metadata.ListGarbage(ctx, request)
		if err == nil {
			err = c.collectEntries(ctx, page.Entries)
		}
		if err != nil {
			return fmt.Errorf("collect garbage: %w", err)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
	}
}

// collectEntries acknowledges an entry only once its blob, or the records that depend on it, are gone.
func (c *Catalog) collectEntries(ctx context.Context, entries []client.GarbageEntry) error {
	var blobIDs []blobstore.ID
	ack := client.AckGarbageRequest{Account: collectorAccount}
	for _, entry := range entries {
		var err error
		switch bucket, suffix := c.parseNamespace(entry.Bucket); {
		case entry.Bucket == bucketsNamespace:
			err = (&Bucket{catalog: c, record: entry.Object}).abortUploads(ctx)
		case suffix == uploadsSuffix:
			err = bucket.removeParts(ctx, entry.Object.Key)
		case bucket != nil || entry.Bucket == intentsNamespace:
			var id blobstore.ID
			id, err = blobstore.ParseID(entry.Object.Location)
			blobIDs = append(blobIDs, id)
		default:
			continue
		}
		if err != nil {
			return fmt.Errorf("%s/%s: %w", entry.Bucket, entry.Object.Key, err)
		}
		ack.Entries = append(ack.Entries, entry)
	}
	if err := c.blobs.Remove(blobIDs...); err != nil {
		return err
	}
	return c.metadata.AckGarbage(ctx, ack)
}
