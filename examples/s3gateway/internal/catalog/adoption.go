package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// Adoption selects what AdoptDirectory may destroy. Neither a missing blob nor a missing record proves that
// the other is not needed: the directory may be incomplete, or the restore unfinished or partial.
type Adoption struct {
	// DeletesMissing deletes the records whose file is missing or has another size.
	DeletesMissing bool
	// FreesUnreferenced makes the collector remove, after the retention, the blobs that nothing names then.
	FreesUnreferenced bool
}

// AdoptDirectory binds directory to a cluster that was restored from a backup of the directory's cluster,
// which can then no longer open it. It also makes a stale copy the current directory. It logs each record
// whose bytes are missing, and unless it may delete those, returns ErrMissingBlobs and changes nothing.
func AdoptDirectory(ctx context.Context, metadata Metadata, directory string, adoption Adoption) (unreferencedCount int, err error) {
	c, err := openUnbound(ctx, metadata, directory)
	if err != nil {
		return 0, err
	}
	err = c.blobs.RebindCluster(metadata.GetClusterID(), func() error {
		generation, err := c.readGeneration(ctx)
		if err != nil {
			return err
		}
		if err := c.checkBlobs(ctx, adoption.DeletesMissing); err != nil {
			return err
		}
		if err := c.markClaimsWithoutBlobs(ctx); err != nil {
			return err
		}
		if err := c.replaceGeneration(ctx, generation.Version); err != nil {
			return fmt.Errorf("replace the generation, which fails if a gateway writes to another directory: %w", err)
		}
		if err := c.cancelEarlierSweeps(ctx); err != nil {
			return err
		}
		if err := c.acknowledgeLiveIntents(ctx); err != nil {
			return err
		}
		unreferenced, err := c.findUnreferencedBlobs(ctx)
		if unreferencedCount = len(unreferenced); err != nil || !adoption.FreesUnreferenced {
			return err
		}
		request := client.PutRequest{Bucket: settingsNamespace, Key: adoptionKey, Location: []byte(metadata.GetClusterID())}
		if _, err := metadata.Put(ctx, request); err != nil {
			return err
		}
		return keyspace{catalog: c, namespace: settingsNamespace}.remove(ctx, adoptionKey, nil)
	})
	return unreferencedCount, errors.Join(err, c.Close())
}

// cancelEarlierSweeps acknowledges the entries of earlier adoptions, whose retention would end too soon.
func (c *Catalog) cancelEarlierSweeps(ctx context.Context) error {
	for entries, err := range c.listGarbage(ctx, client.ListGarbageRequest{Bucket: settingsNamespace}) {
		if err == nil {
			err = c.metadata.AckGarbage(ctx, client.AckGarbageRequest{Entries: entries})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// acknowledgeLiveIntents removes the garbage entries of intents whose blob a restored record has. If that record
// were replaced, such an entry would end its retention too soon.
func (c *Catalog) acknowledgeLiveIntents(ctx context.Context) error {
	for entries, err := range c.listGarbage(ctx, client.ListGarbageRequest{Bucket: intentsNamespace}) {
		for index := 0; err == nil && index < len(entries); index++ {
			record, isLive := entries[index].Object, false
			if bucket, suffix := c.parseNamespace(record.UserMetadata[namespaceField]); bucket != nil {
				isLive, err = bucket.getKeyspace(suffix).checkLocation(ctx, record.UserMetadata[keyField], record.Location)
			}
			if isLive {
				err = c.metadata.AckGarbage(ctx, client.AckGarbageRequest{Entries: entries[index : index+1]})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sweepAfterAdoption removes the unreferenced blobs, unless record came from another cluster in a backup.
func (c *Catalog) sweepAfterAdoption(ctx context.Context, record client.Object) error {
	if string(record.Location) != c.metadata.GetClusterID() {
		return nil
	}
	unreferenced, err := c.findUnreferencedBlobs(ctx)
	if err != nil {
		return err
	}
	return c.blobs.Remove(unreferenced...)
}

// requireOriginalCluster returns blobstore.ErrRestoredCluster unless the cluster was never restored. A
// restore raises new versions by at least minRestoredVersion.
func (c *Catalog) requireOriginalCluster(ctx context.Context) error {
	const minRestoredVersion = 1 << 40
	result, err := c.metadata.Put(ctx, client.PutRequest{Bucket: settingsNamespace, Key: "version-probe"})
	if err == nil && result.Object.Version >= minRestoredVersion {
		return fmt.Errorf("the directory names no cluster, and this one may be a restored copy: %w", blobstore.ErrRestoredCluster)
	}
	return err
}

func (c *Catalog) checkBlobs(ctx context.Context, deletesMissing bool) error {
	var missingCount int
	err := c.visitBlobRecords(ctx, func(keys keyspace, record *client.Object) error {
		file, err := c.openBlob(record)
		if err == nil {
			return file.Close()
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, blobstore.ErrDamaged) {
			return err
		}
		slog.Warn("the bytes of a record are missing", "error", err, "namespace", keys.namespace, "key", record.Key)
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

// markClaimsWithoutBlobs must precede the new generation, from which on a missing blob counts as collected.
func (c *Catalog) markClaimsWithoutBlobs(ctx context.Context) error {
	buckets, err := c.ListBuckets(ctx)
	for index := 0; err == nil && index < len(buckets); index++ {
		err = buckets[index].getUploads().visitRecords(ctx, func(_ keyspace, record *client.Object) error {
			upload, err := buckets[index].decodeUpload(*record)
			if err != nil || upload.Claim == nil {
				return err
			}
			return upload.markLostBlob(ctx)
		})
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

// findUnreferencedBlobs is safe while gateways write. A blob is named first by its intent, then by a
// record and then by the garbage queue, without a gap, and this function reads them in the same order.
func (c *Catalog) findUnreferencedBlobs(ctx context.Context) ([]blobstore.ID, error) {
	unreferenced, err := c.blobs.ListBlobs()
	if err != nil {
		return nil, err
	}
	keepBlob := func(record *client.Object) {
		// The records of buckets, of uploads and of other applications name no blob.
		if id, err := blobstore.ParseID(record.Location); err == nil {
			delete(unreferenced, id)
		}
	}
	visit := func(_ keyspace, record *client.Object) error { keepBlob(record); return nil }
	if err := (keyspace{catalog: c, namespace: intentsNamespace}).visitRecords(ctx, visit); err != nil {
		return nil, err
	}
	if err := c.visitBlobRecords(ctx, visit); err != nil {
		return nil, err
	}
	for entries, err := range c.listGarbage(ctx, client.ListGarbageRequest{Account: collectorAccount}) {
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			keepBlob(&entry.Object)
		}
	}
	return slices.Collect(maps.Keys(unreferenced)), nil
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
