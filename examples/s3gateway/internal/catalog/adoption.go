package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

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
	// SettleDelay is that of Upgrade, which precedes the adoption of records of an earlier release.
	SettleDelay time.Duration
}

// AdoptDirectory binds directory to a cluster that was restored from a backup of the directory's cluster,
// which can then no longer open it. It also makes a stale copy the current directory. It logs each record
// whose bytes are missing, and unless it may delete those, returns ErrMissingBlobs and leaves the directory as it is.
func AdoptDirectory(ctx context.Context, metadata Metadata, directory string, adoption Adoption) (unreferencedCount int, err error) {
	ctx = withMaintenanceAccount(ctx)
	c, owner, err := openUnbound(ctx, metadata, directory)
	if err != nil {
		return 0, err
	}
	err = c.blobs.RebindCluster(metadata.GetClusterID(), func() error {
		generation, err := c.readSetting(ctx, generationKey)
		if err != nil {
			return err
		}
		fenced, err := c.fenceWriters(ctx)
		if err != nil {
			return err
		}
		if err := c.upgradeRecords(ctx, owner, adoption.SettleDelay); err != nil {
			return err
		}
		if err := c.checkBlobs(ctx, adoption.DeletesMissing); err != nil {
			return err
		}
		if err := c.replaceGeneration(ctx, generation.Version); err != nil {
			return fmt.Errorf("replace the generation, which fails if a gateway runs on another directory: %w", err)
		}
		if err := c.deleteWriters(ctx, fenced); err != nil {
			return err
		}
		if err := c.cancelEarlierSweeps(ctx); err != nil {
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
		_, err = metadata.Delete(ctx, client.DeleteRequest{Bucket: settingsNamespace, Key: adoptionKey, EnqueuePrevious: true})
		return err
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

// sweepAfterAdoption removes the unreferenced blobs, unless record came from another cluster in a backup.
func (c *Catalog) sweepAfterAdoption(ctx context.Context, record client.Object) error {
	if string(record.Location) != c.metadata.GetClusterID() {
		return nil
	}
	unreferenced, err := c.findUnreferencedBlobs(ctx)
	if err != nil {
		return err
	}
	openIDs, err := c.blobs.Remove(unreferenced...)
	if len(openIDs) > 0 {
		return fmt.Errorf("%d unreferenced blobs are open", len(openIDs))
	}
	return err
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

// verifyBlob returns an error unless each file of a blob exists, and has its size.
func (c *Catalog) verifyBlob(location []byte, size uint64) error {
	blob, err := c.openBlob(location, size, "")
	if err != nil {
		return err
	}
	return errors.Join(blob.VerifyParts(), blob.Close())
}

func (c *Catalog) checkBlobs(ctx context.Context, deletesMissing bool) error {
	var missingCount int
	err := c.visitReferences(ctx, func(reference blobReference) error {
		err := c.verifyBlob(reference.location, reference.size)
		if !isBlobLost(err) {
			return err
		}
		slog.Warn("the bytes of a record are missing", "error", err, "bucket", reference.bucket.Name, "record", reference.describe(), "key", reference.key)
		if missingCount++; deletesMissing {
			return reference.deleteRecord(ctx)
		}
		return nil
	})
	if err == nil && missingCount > 0 && !deletesMissing {
		return fmt.Errorf("%d objects or parts have no bytes: %w", missingCount, ErrMissingBlobs)
	}
	return err
}

// findUnreferencedBlobs is safe while gateways write. A blob is named first by its intent, then by a
// record and then by the garbage queue, without a gap, and this function reads them in the same order.
func (c *Catalog) findUnreferencedBlobs(ctx context.Context) ([]blobstore.ID, error) {
	unreferenced, err := c.blobs.ListBlobs()
	if err != nil {
		return nil, err
	}
	keepBlob := func(location []byte) error {
		// The records of buckets, of uploads and of other applications name no blob.
		if id, err := blobstore.ParseID(location); err == nil {
			delete(unreferenced, id)
		}
		return nil
	}
	intents := c.listAttachments(ctx, client.ListAttachmentsRequest{Account: collectorAccount, NamePrefix: intentPrefix})
	if err := visitItems(intents, func(record client.Attachment) error { return keepBlob(record.Location) }); err != nil {
		return nil, err
	}
	if err := c.visitReferences(ctx, func(reference blobReference) error { return keepBlob(reference.location) }); err != nil {
		return nil, err
	}
	garbage := c.listGarbage(ctx, client.ListGarbageRequest{Account: collectorAccount})
	if err := visitItems(garbage, func(entry client.GarbageEntry) error { return keepBlob(entry.Object.Location) }); err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(unreferenced)), nil
}

// blobReference is a version or a part.
type blobReference struct {
	bucket   *Bucket
	key      string
	location []byte
	size     uint64
	etag     string
	// Either version or partName is set.
	version      *client.Object
	partName     string
	partRevision uint64
}

func (r blobReference) describe() string {
	if r.version == nil {
		return r.partName
	}
	return "version/" + GetVersionID(*r.version)
}

// deleteRecord ignores object lock, which has no bytes left to protect.
func (r blobReference) deleteRecord(ctx context.Context) error {
	b := r.bucket
	if r.version == nil {
		_, err := b.writeAttachments(ctx, r.key, client.AttachmentWrite{
			Name: r.partName, Action: client.AttachmentDelete, IfRevision: &r.partRevision, EnqueuePrevious: true,
		})
		return err
	}
	results, err := b.catalog.metadata.Batch(ctx, []client.BatchOperation{{DeleteVersion: &client.DeleteVersionRequest{
		Bucket: b.namespace, Key: r.key, Version: &r.version.Version, EnqueuePrevious: true,
	}}})
	if err != nil {
		return err
	}
	return results[0].Err
}

// visitReferences visits the versions and the parts of all buckets.
func (c *Catalog) visitReferences(ctx context.Context, visit func(blobReference) error) error {
	buckets, err := c.ListBuckets(ctx)
	for index := 0; err == nil && index < len(buckets); index++ {
		b := buckets[index]
		err = errors.Join(visitItems(b.listAllVersions(ctx), func(entry client.VersionEntry) error {
			record := entry.Object
			if record.IsDeleteMarker {
				return nil
			}
			return visit(blobReference{bucket: b, key: record.Key, location: record.Location, size: record.Size, etag: string(record.Checksum), version: &record})
		}), visitItems(b.listAttachments(ctx, client.ListAttachmentsRequest{NamePrefix: partPrefix}), func(record client.Attachment) error {
			part, err := decodePart(record)
			if err != nil {
				return err
			}
			return visit(blobReference{bucket: b, key: record.Key, location: record.Location, size: part.Size, etag: part.ETag, partName: record.Name, partRevision: record.Revision})
		}))
	}
	return err
}
