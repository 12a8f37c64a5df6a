package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// The user metadata of a bucket's record.
const (
	createdAtField  = "created-at"
	isDeletingField = "is-deleting"
	isUnfencedField = "is-unfenced"
	settingsField   = "settings"
)

// namespacePattern matches the Zephyr bucket of an S3 bucket. CreateBucket chooses the random part.
var namespacePattern = regexp.MustCompile(`^([^_]+)_[A-Z2-7]{12}$`)

// Bucket is one incarnation of an S3 bucket, as it was when it was read. It is immutable.
type Bucket struct {
	Name string
	Settings

	catalog *Catalog
	// namespace is the Zephyr bucket that holds the objects, and the location of record. Its random suffix
	// keeps a late write to a deleted bucket out of a new bucket with the same name.
	namespace string
	record    client.Object
}

// CreateBucket creates an empty bucket, or returns ErrBucketExists.
func (c *Catalog) CreateBucket(ctx context.Context, name string, settings Settings) error {
	encodedSettings, err := settings.encode()
	if err != nil {
		return err
	}
	name = strings.Clone(name)
	result, err := callWithTimeout(ctx, c.metadata.Put, client.PutRequest{
		Bucket: bucketsNamespace, Key: name, IfAbsent: true, Location: []byte(name + "_" + rand.Text()[:12]),
		UserMetadata: map[string]string{createdAtField: time.Now().UTC().Format(time.RFC3339), settingsField: encodedSettings},
	})
	if errors.Is(err, client.ErrFailedPrecondition) {
		return ErrBucketExists
	}
	if err == nil {
		_, err = c.decodeBucket(result.Object)
	}
	return err
}

// GetBucket returns a bucket, or ErrNoSuchBucket.
func (c *Catalog) GetBucket(ctx context.Context, name string) (*Bucket, error) {
	name = strings.Clone(name) // The cache keeps the name, which may alias a buffer of the request.
	record, err := callWithTimeout(ctx, c.metadata.Get, client.GetRequest{Bucket: bucketsNamespace, Key: name, Account: getAccount(ctx, name)})
	if errors.Is(err, client.ErrNotFound) {
		c.knownBuckets.remove(name)
		return nil, ErrNoSuchBucket
	}
	if err != nil {
		return nil, err
	}
	return c.decodeBucket(*record)
}

// ListBuckets returns all buckets in name order.
func (c *Catalog) ListBuckets(ctx context.Context) (buckets []*Bucket, err error) {
	for item, err := range c.metadata.ListAll(context.WithoutCancel(ctx), client.ListRequest{Bucket: bucketsNamespace}) {
		if err != nil {
			return nil, err
		}
		bucket, err := c.decodeBucket(*item.Object)
		if err != nil {
			return nil, err
		}
		buckets = append(buckets, bucket)
	}
	return buckets, nil
}

func (c *Catalog) decodeBucket(record client.Object) (*Bucket, error) {
	if known := c.knownBuckets.get(record.Key); known != nil && known.record.Revision == record.Revision {
		return known, nil
	}
	bucket := &Bucket{Name: record.Key, catalog: c, namespace: string(record.Location), record: record}
	if err := bucket.decode(record.UserMetadata[settingsField]); err != nil {
		return nil, err
	}
	c.knownBuckets.add(bucket)
	return bucket, nil
}

// parseNamespace returns the bucket of namespace without its record, or nil if namespace belongs to no S3
// bucket. The bucket may have been deleted.
func (c *Catalog) parseNamespace(namespace string) *Bucket {
	match := namespacePattern.FindStringSubmatch(namespace)
	if match == nil {
		return nil
	}
	return &Bucket{Name: match[1], catalog: c, namespace: namespace}
}

// GetCreationTime returns when the bucket was created.
func (b *Bucket) GetCreationTime() (time.Time, error) {
	return time.Parse(time.RFC3339, b.record.UserMetadata[createdAtField])
}

// DeleteBucket deletes a bucket that has no versions, and aborts its multipart uploads.
//
// A write of an object stores its intent, then clears the bucket's deletion mark, and then commits if its
// intent is unchanged. A deletion sets the mark, then fences the intents, then lists the versions, and
// deletes the record if that is unchanged. So the listing sees the object, or the clearing fails the
// deletion, or the write gets ErrNoSuchBucket: an acknowledged object is never deleted with its bucket.
func (c *Catalog) DeleteBucket(ctx context.Context, name string) error {
	return retryConflicts(func() error {
		bucket, err := c.GetBucket(ctx, name)
		if err != nil {
			return err
		}
		return bucket.tryDelete(ctx)
	})
}

func (b *Bucket) tryDelete(ctx context.Context) (err error) {
	if err := b.requireEmpty(ctx); err != nil {
		return err
	}
	// An existing mark serves as well, and a new one would fail the deletion that has set it.
	if !b.isDeleting() {
		if b, err = b.updateRecord(ctx, map[string]string{isDeletingField: "true"}); err != nil {
			return err
		}
	}
	if err := b.fenceIntents(ctx); err != nil {
		return err
	}
	if err := b.requireEmpty(ctx); err != nil {
		return err
	}
	if _, err = callWithTimeout(ctx, b.catalog.metadata.Delete, client.DeleteRequest{
		Bucket: bucketsNamespace, Key: b.Name, IfRevision: &b.record.Revision, EnqueuePrevious: true,
	}); err != nil {
		return err
	}
	b.catalog.knownBuckets.remove(b.Name)
	return b.abortUploads(withoutWriteCheck(ctx), "", func(*Upload) bool { return true })
}

func (b *Bucket) requireEmpty(ctx context.Context) error {
	page, err := b.ListVersions(ctx, Query{Limit: 1})
	if err == nil && len(page.Entries) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}

func (b *Bucket) isDeleting() bool { return b.record.UserMetadata[isDeletingField] != "" }

// readCurrent returns the current state of this incarnation, or ErrNoSuchBucket.
func (b *Bucket) readCurrent(ctx context.Context) (*Bucket, error) {
	current, err := b.catalog.GetBucket(ctx, b.Name)
	if err == nil && current.namespace != b.namespace {
		return nil, errBucketReplaced
	}
	return current, err
}

var errBucketReplaced = fmt.Errorf("%w, and a new one has its name", ErrNoSuchBucket)

// confirm is readCurrent, after which no deletion that has marked the bucket can succeed.
func (b *Bucket) confirm(ctx context.Context) (current *Bucket, err error) {
	err = retryConflicts(func() (err error) {
		if current, err = b.readCurrent(ctx); err == nil && current.isDeleting() {
			current, err = current.updateRecord(ctx, map[string]string{isDeletingField: ""})
		}
		return err
	})
	return current, err
}

// updateRecord returns client.ErrFailedPrecondition if the record has changed since b was read.
func (b *Bucket) updateRecord(ctx context.Context, fields map[string]string) (*Bucket, error) {
	record, err := callWithTimeout(ctx, b.catalog.metadata.Update, client.UpdateRequest{
		Bucket: bucketsNamespace, Key: b.Name, Account: getAccount(ctx, b.Name), IfRevision: &b.record.Revision, SetMetadata: fields,
	})
	if err != nil {
		return nil, err
	}
	return b.catalog.decodeBucket(*record)
}
