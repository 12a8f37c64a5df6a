// Package catalog keeps buckets, objects and multipart uploads: the records in Zephyr, and the
// bytes in a blob store. Any number of processes can share both.
//
// Three rules keep every record's bytes readable without a lock:
//
//  1. A blob is durable before a record refers to it, and only one version or part ever does.
//  2. A blob is removed only on proof that no record refers to it: it is in Zephyr's garbage
//     queue, Zephyr has refused its write, or nothing names it after a restore.
//  3. A reader that finds a blob removed reads the record again, and gets a later one.
//
// No crash leaks a blob. An intent, a record or an entry of the garbage queue always names it, and it
// passes from one to the next within a single write.
package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// The Zephyr buckets with fixed names. S3 bucket names have no underscore, so none collides.
const (
	settingsNamespace = "_s3gateway_settings"
	bucketsNamespace  = "_s3gateway_buckets"
)

// collectorAccount keeps the collector out of the fair queues of the S3 buckets.
const collectorAccount = "_s3gateway_collector"

// maintenanceAccount has the other calls that a pass makes within a bucket, such as the many deletes of a lifecycle rule.
const maintenanceAccount = "_s3gateway_maintenance"

// metadataTimeout limits the Zephyr calls of one operation. It outlasts a failover.
const metadataTimeout = 20 * time.Second

// The errors that a Catalog adds to those of the Zephyr client.
var (
	ErrNoSuchBucket   = errors.New("the bucket does not exist")
	ErrBucketExists   = errors.New("the bucket already exists")
	ErrBucketNotEmpty = errors.New("the bucket is not empty")
	ErrNoSuchUpload   = errors.New("the multipart upload does not exist")
	ErrNoSuchVersion  = errors.New("the version does not exist")
)

// Metadata is the part of *client.Client that a Catalog uses.
type Metadata interface {
	GetClusterID() string
	Get(context.Context, client.GetRequest) (*client.Object, error)
	GetVersion(context.Context, client.GetVersionRequest) (*client.VersionEntry, error)
	Put(context.Context, client.PutRequest) (*client.PutResult, error)
	Update(context.Context, client.UpdateRequest) (*client.Object, error)
	Delete(context.Context, client.DeleteRequest) (*client.DeleteResult, error)
	Batch(context.Context, []client.BatchOperation) ([]client.BatchResult, error)
	WriteAttachments(context.Context, client.WriteAttachmentsRequest) (*client.WriteAttachmentsResult, error)
	List(context.Context, client.ListRequest) (*client.ListPage, error)
	ListAll(context.Context, client.ListRequest) iter.Seq2[client.ListItem, error]
	ListVersions(context.Context, client.ListVersionsRequest) (*client.VersionPage, error)
	ListAttachments(context.Context, client.ListAttachmentsRequest) (*client.AttachmentPage, error)
	Scan(context.Context, client.ScanRequest) (*client.ScanPage, error)
	ListGarbage(context.Context, client.ListGarbageRequest) (*client.GarbagePage, error)
	AckGarbage(context.Context, client.AckGarbageRequest) error
}

// Catalog is the set of all buckets. It is safe for concurrent use.
type Catalog struct {
	metadata     Metadata
	blobs        *blobstore.Store
	knownBuckets bucketCache
	writer       writer
}

// Open returns the catalog whose blobs are in directory. It refuses a directory that was used with
// another cluster, with blobstore.ErrRestoredCluster if AdoptDirectory can change that, an outdated copy
// with ErrStaleDirectory, an incomplete one with ErrIncompleteDirectory, and the records of an earlier release with ErrEarlierFormat.
func Open(ctx context.Context, metadata Metadata, directory string) (*Catalog, error) {
	c, owner, err := openBound(ctx, metadata, directory)
	if err == nil && !owner.isCurrentFormat() {
		return nil, errors.Join(ErrEarlierFormat, c.Close())
	}
	return c, err
}

func openBound(ctx context.Context, metadata Metadata, directory string) (*Catalog, ownerRecord, error) {
	c, owner, err := openUnbound(ctx, metadata, directory)
	if err != nil {
		return nil, owner, err
	}
	var generation *client.Object
	if err = c.blobs.BindCluster(metadata.GetClusterID(), func() error { return c.requireOriginalCluster(ctx) }); err == nil {
		generation, err = c.verifyDirectory(ctx)
	}
	if err == nil {
		err = c.verifyCompleteness(ctx, generation)
	}
	if err != nil {
		return nil, owner, errors.Join(err, c.Close())
	}
	return c, owner, nil
}

// openUnbound accepts the cluster that first used directory, and every restored copy of it.
func openUnbound(ctx context.Context, metadata Metadata, directory string) (*Catalog, ownerRecord, error) {
	owner, err := readOrCreateOwner(ctx, metadata, directory)
	if err != nil {
		return nil, owner, err
	}
	blobs, err := blobstore.Open(directory, owner.getID())
	if err != nil {
		return nil, owner, err
	}
	return &Catalog{metadata: checkedMetadata{metadata}, blobs: blobs, writer: writer{key: writerPrefix + rand.Text()}}, owner, nil
}

// Close releases the directory.
func (c *Catalog) Close() error { return c.blobs.Close() }
