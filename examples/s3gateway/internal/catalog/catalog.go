// Package catalog keeps buckets, objects and multipart uploads: the records in Zephyr, and the
// bytes in a blob store. It holds no state of its own, so any number of processes can share both.
//
// Four rules keep every record's bytes readable without a lock:
//
//  1. A blob is fsynced before a record refers to it, and only records of one key ever do.
//  2. A blob is removed only on proof that no record refers to it: its record is in Zephyr's garbage
//     queue, Zephyr refused the write, or nothing names it after a restore.
//  3. A reader that finds a blob removed reads the record again, and gets a later version.
//  4. The generation advances between a blob's fsync and its record, so only a directory with all
//     blobs accepts another. See generationKey.
//
// No crash leaks a blob, because an intent, a record or an entry of the garbage queue always names it.
package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// The Zephyr buckets with fixed names. S3 bucket names have no underscore, so none collides.
const (
	settingsNamespace = "_s3gateway_settings"
	bucketsNamespace  = "_s3gateway_buckets"
	intentsNamespace  = "_s3gateway_intents"
)

// ownerKey is the record of settingsNamespace whose location is the owner of the blob directory.
const ownerKey = "owner"

// collectorAccount keeps the collector out of the fair queues of the S3 buckets.
const collectorAccount = "_s3gateway_collector"

// metadataTimeout limits the Zephyr calls of one operation. It outlasts a failover.
const metadataTimeout = 20 * time.Second

// The errors that a Catalog adds to those of the Zephyr client.
var (
	ErrNoSuchBucket   = errors.New("the bucket does not exist")
	ErrBucketExists   = errors.New("the bucket already exists")
	ErrBucketNotEmpty = errors.New("the bucket is not empty")
	ErrNoSuchUpload   = errors.New("the multipart upload does not exist")
)

// Metadata is the part of *client.Client that a Catalog uses.
type Metadata interface {
	GetClusterID() string
	Get(context.Context, client.GetRequest) (*client.Object, error)
	Put(context.Context, client.PutRequest) (*client.PutResult, error)
	Delete(context.Context, client.DeleteRequest) (*client.DeleteResult, error)
	List(context.Context, client.ListRequest) (*client.ListPage, error)
	ListAll(context.Context, client.ListRequest) iter.Seq2[client.ListItem, error]
	ListGarbage(context.Context, client.ListGarbageRequest) (*client.GarbagePage, error)
	AckGarbage(context.Context, client.AckGarbageRequest) error
}

// Catalog is the set of all buckets. It is safe for concurrent use.
type Catalog struct {
	metadata Metadata
	blobs    *blobstore.Store
	advances advanceQueue
}

// Open returns the catalog whose blobs are in directory. It refuses a directory that was used
// with another cluster, with blobstore.ErrRestoredCluster if AdoptDirectory can change that, and an
// outdated copy with ErrStaleDirectory.
func Open(ctx context.Context, metadata Metadata, directory string) (*Catalog, error) {
	c, err := openUnbound(ctx, metadata, directory)
	if err != nil {
		return nil, err
	}
	if err = c.blobs.BindCluster(metadata.GetClusterID(), func() error { return c.requireOriginalCluster(ctx) }); err == nil {
		_, err = c.verifyGeneration(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close releases the directory.
func (c *Catalog) Close() error { return c.blobs.Close() }

// openUnbound accepts the cluster that first used directory, and every restored copy of it.
func openUnbound(ctx context.Context, metadata Metadata, directory string) (*Catalog, error) {
	owner, err := metadata.Get(ctx, client.GetRequest{Bucket: settingsNamespace, Key: ownerKey})
	if errors.Is(err, client.ErrNotFound) {
		owner, err = initializeOwner(ctx, metadata, directory)
	}
	if err != nil {
		return nil, fmt.Errorf("read or create the owner ID: %w", err)
	}
	blobs, err := blobstore.Open(directory, string(owner.Location))
	if err != nil {
		return nil, err
	}
	return &Catalog{metadata: metadata, blobs: blobs}, nil
}

// initializeOwner creates the directory before the record, so that the record proves that one exists.
func initializeOwner(ctx context.Context, metadata Metadata, directory string) (*client.Object, error) {
	prefix := metadata.GetClusterID() + "-"
	owner, err := blobstore.Create(directory, prefix+rand.Text())
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(owner, prefix) {
		return nil, fmt.Errorf("directory %s holds the objects of another cluster: its owner is %s", directory, owner)
	}
	_, err = metadata.Put(ctx, client.PutRequest{Bucket: settingsNamespace, Key: ownerKey, Location: []byte(owner), IfAbsent: true})
	if ignoreConflict(err) != nil {
		return nil, err
	}
	return metadata.Get(ctx, client.GetRequest{Bucket: settingsNamespace, Key: ownerKey})
}

// withTimeout also detaches ctx from its request: a write that is abandoned halfway would leave
// its outcome unknown.
func withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), metadataTimeout)
}

// WriteCheckKey is the context key of an optional func() error. Its error prevents a request's write of an
// object or a part.
type WriteCheckKey struct{}

// BlobWatchKey is the context key of an optional func(isWriting bool), which is called before and after a
// request's blob is written and fsynced.
type BlobWatchKey struct{}

func notifyBlobWatch(ctx context.Context, isWriting bool) {
	if watch, hasWatch := ctx.Value(BlobWatchKey{}).(func(bool)); hasWatch {
		watch(isWriting)
	}
}

// beginWrite returns the FirstSentAt of such a write. It precedes the check, so that no leader accepts the
// write more than 30 s after a check that has passed.
func beginWrite(ctx context.Context) (firstSentAt time.Time, err error) {
	firstSentAt = time.Now()
	if check, hasCheck := ctx.Value(WriteCheckKey{}).(func() error); hasCheck {
		err = check()
	}
	return firstSentAt, err
}
