package catalog

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// CollectGarbage makes one pass over Zephyr's garbage queue, and frees what belonged to the records that
// were replaced or deleted at least retention ago. It leaves the entries of other applications alone.
func (c *Catalog) CollectGarbage(ctx context.Context, retention time.Duration) error {
	ctx = withMaintenanceAccount(ctx)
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

func (c *Catalog) listGarbage(ctx context.Context, request client.ListGarbageRequest) iter.Seq2[[]client.GarbageEntry, error] {
	return readPages(func(token string) ([]client.GarbageEntry, string, error) {
		request.PageToken = token
		page, err := c.metadata.ListGarbage(ctx, request)
		if err != nil {
			return nil, "", fmt.Errorf("list garbage: %w", err)
		}
		return page.Entries, page.NextPageToken, nil
	})
}

// collectEntries acknowledges an entry only once its blob, or the records that depend on it, are gone.
// An entry that fails stays in the queue, and does not delay later pages.
func (c *Catalog) collectEntries(ctx context.Context, entries []client.GarbageEntry) (firstErr error) {
	var blobIDs []blobstore.ID
	ack := client.AckGarbageRequest{Account: collectorAccount}
	for _, entry := range entries {
		var err error
		location := string(entry.Object.Location)
		switch bucket := c.parseNamespace(entry.Bucket); {
		case entry.Bucket == bucketsNamespace:
			err = (&Bucket{Name: entry.Object.Key, catalog: c, namespace: location}).abortUploads(ctx, "", func(*Upload) bool { return true })
		case entry.Bucket == settingsNamespace && entry.Object.Key == adoptionKey:
			err = c.sweepAfterAdoption(ctx, entry.Object)
		case bucket != nil && len(location) > len(blobstore.ID{}) && strings.HasPrefix(location, uploadPrefix):
			err = bucket.removeParts(ctx, entry.Object.Key, strings.TrimPrefix(location, uploadPrefix))
		case bucket != nil || c.hasEarlierBlobs(entry.Bucket):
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
	openIDs, err := c.blobs.Remove(blobIDs...)
	if err != nil {
		return err
	}
	ack.Entries = slices.DeleteFunc(ack.Entries, func(entry client.GarbageEntry) bool {
		return slices.ContainsFunc(openIDs, func(id blobstore.ID) bool { return string(id[:]) == string(entry.Object.Location) })
	})
	if len(ack.Entries) == 0 {
		return firstErr
	}
	// An entry that is acknowledged for a stale copy would leave its blob in the current directory for good. The
	// check is a read, because a full store refuses puts until these entries are acknowledged.
	if _, err := c.verifyDirectory(ctx); err != nil {
		return err
	}
	return cmp.Or(firstErr, c.metadata.AckGarbage(ctx, ack))
}
