package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// adoptionKey is a record of settingsNamespace that exists only to enter the garbage queue. Its entry
// stands for the blobs that were written after the backup, and gives them the usual retention.
const adoptionKey = "adoption"

// ErrMissingBlobs means that the directory lacks the bytes of some restored objects or parts.
var ErrMissingBlobs = errors.New("the directory is incomplete, or the backup is older than the retention")

// AdoptDirectory binds directory to a cluster that was restored from a backup of the directory's cluster,
// which can then no longer open it. It logs each record whose bytes are missing. With deletesMissing it
// deletes those records, and otherwise it returns ErrMissingBlobs and changes nothing.
func AdoptDirectory(ctx context.Context, metadata Metadata, directory string, deletesMissing bool) error {
	c, err := openUnbound(ctx, metadata, directory)
	if err != nil {
		return err
	}
	err = c.blobs.RebindCluster(metadata.GetClusterID(), func() error {
		if err := c.checkBlobs(ctx, deletesMissing); err != nil {
			return err
		}
		if _, err := metadata.Put(ctx, client.PutRequest{Bucket: settingsNamespace, Key: adoptionKey}); err != nil {
			return err
		}
		return keyspace{catalog: c, namespace: settingsNamespace}.remove(ctx, adoptionKey, nil)
	})
	return errors.Join(err, c.Close())
}

func (c *Catalog) checkBlobs(ctx context.Context, deletesMissing bool) error {
	var missingCount int
	err := c.visitBlobRecords(ctx, func(keys keyspace, record *client.Object) error {
		if isPresent, err := c.hasBlob(record.Location); isPresent || err != nil {
			return err
		}
		slog.Warn("the bytes of a record are missing", "namespace", keys.namespace, "key", record.Key)
		if missingCount++; deletesMissing {
			return keys.remove(ctx, record.Key, nil)
		}
		return nil
	})
	if err == nil && missingCount > 0 && !deletesMissing {
		return fmt.Errorf("%d objects or parts have no bytes: %w", missingCount, ErrMissingBlobs)
	}
	return err
}

func (c *Catalog) hasBlob(location []byte) (bool, error) {
	id, err := blobstore.ParseID(location)
	if err != nil {
		return false, err
	}
	return c.blobs.HasBlob(id)
}

// removeUnreferencedBlobs is safe while gateways write. A blob is named first by its intent, then by a
// record and then by the garbage queue, without a gap, and this function reads them in the same order.
func (c *Catalog) removeUnreferencedBlobs(ctx context.Context) error {
	unreferenced, err := c.blobs.ListBlobs()
	if err != nil {
		return err
	}
	keepBlob := func(record *client.Object) {
		// The records of buckets, of uploads and of other applications name no blob.
		if id, err := blobstore.ParseID(record.Location); err == nil {
			delete(unreferenced, id)
		}
	}
	visit := func(_ keyspace, record *client.Object) error { keepBlob(record); return nil }
	if err := (keyspace{catalog: c, namespace: intentsNamespace}).visitRecords(ctx, visit); err != nil {
		return err
	}
	if err := c.visitBlobRecords(ctx, visit); err != nil {
		return err
	}
	for entries, err := range c.listGarbage(ctx, client.ListGarbageRequest{Account: collectorAccount}) {
		if err != nil {
			return err
		}
		for _, entry := range entries {
			keepBlob(&entry.Object)
		}
	}
	return c.blobs.Remove(slices.Collect(maps.Keys(unreferenced))...)
}

// visitBlobRecords visits the objects and the parts of all buckets.
func (c *Catalog) visitBlobRecords(ctx context.Context, visit func(keyspace, *client.Object) error) error {
	buckets, err := c.ListBuckets(ctx)
	for index := 0; err == nil && index < len(buckets); index++ {
		err = errors.Join(buckets[index].getObjects().visitRecords(ctx, visit), buckets[index].getParts().visitRecords(ctx, visit))
	}
	return err
}

// visitRecords has no time limit but that of each page.
func (k keyspace) visitRecords(ctx context.Context, visit func(keyspace, *client.Object) error) error {
	for item, err := range k.catalog.metadata.ListAll(ctx, client.ListRequest{Bucket: k.namespace, Account: collectorAccount}) {
		if err == nil {
			err = visit(k, item.Object)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
