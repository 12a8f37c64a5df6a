package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"regexp"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// The user metadata of a bucket's record.
const (
	createdAtField  = "created-at"
	isDeletingField = "is-deleting"
)

// The Zephyr buckets of the uploads and the parts have the name of that of the objects, and a suffix.
const uploadsSuffix, partsSuffix = "_uploads", "_parts"

// namespacePattern matches all three names. CreateBucket chooses the random part.
var namespacePattern = regexp.MustCompile(`^(([^_]+)_[A-Z2-7]{12})(|` + uploadsSuffix + `|` + partsSuffix + `)$`)

// Bucket is one incarnation of an S3 bucket.
type Bucket struct {
	catalog *Catalog
	// record.Location is the name of the Zephyr bucket that holds the objects. Its random suffix
	// keeps a late write to a deleted bucket out of a new bucket with the same name.
	record client.Object
}

// CreateBucket creates an empty bucket, or returns ErrBucketExists.
func (c *Catalog) CreateBucket(ctx context.Context, name string) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	_, err := c.metadata.Put(ctx, client.PutRequest{
		Bucket: bucketsNamespace, Key: name, IfAbsent: true,
		Location:     []byte(name + "_" + rand.Text()[:12]),
		UserMetadata: map[string]string{createdAtField: time.Now().UTC().Format(time.RFC3339)},
	})
	if errors.Is(err, client.ErrFailedPrecondition) {
		return ErrBucketExists
	}
	return err
}

// GetBucket returns a bucket, or ErrNoSuchBucket.
func (c *Catalog) GetBucket(ctx context.Context, name string) (*Bucket, error) {
	record, err := keyspace{catalog: c, namespace: bucketsNamespace}.get(ctx, name)
	if errors.Is(err, client.ErrNotFound) {
		return nil, ErrNoSuchBucket
	}
	if err != nil {
		return nil, err
	}
	return &Bucket{catalog: c, record: *record}, nil
}

// ListBuckets returns all buckets in name order.
func (c *Catalog) ListBuckets(ctx context.Context) ([]*Bucket, error) {
	records, err := keyspace{catalog: c, namespace: bucketsNamespace}.listAll(ctx, "")
	buckets := make([]*Bucket, len(records))
	for index, record := range records {
		buckets[index] = &Bucket{catalog: c, record: record}
	}
	return buckets, err
}

// DeleteBucket deletes a bucket that has no objects, and aborts its multipart uploads.
//
// Zephyr has no transactions, so a deletion and a concurrent PutObject meet at the bucket's
// record. The deletion marks the record, lists the objects, and deletes the record only at the
// marked version. PutObject writes its object and then clears any mark (see confirm). Either the
// listing sees the object, or the clearing fails the deletion, or PutObject reports
// ErrNoSuchBucket: an acknowledged object is never deleted with its bucket.
func (c *Catalog) DeleteBucket(ctx context.Context, name string) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		bucket, err := c.GetBucket(ctx, name)
		if err != nil {
			return err
		}
		if err := bucket.tryDelete(ctx); !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
}

// GetName returns the S3 name of the bucket.
func (b *Bucket) GetName() string { return b.record.Key }

// GetCreationTime returns when the bucket was created.
func (b *Bucket) GetCreationTime() (time.Time, error) {
	return time.Parse(time.RFC3339, b.record.UserMetadata[createdAtField])
}

func (b *Bucket) tryDelete(ctx context.Context) (err error) {
	// An existing mark serves as well, and a new one would fail the deletion that has set it.
	markedVersion := b.record.Version
	if b.record.UserMetadata[isDeletingField] == "" {
		if markedVersion, err = b.setDeletionMark(ctx, true); err != nil {
			return err
		}
	}
	page, err := b.ListObjects(ctx, Query{Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Objects) > 0 {
		return ErrBucketNotEmpty
	}
	if _, err = b.catalog.metadata.Delete(ctx, client.DeleteRequest{
		Bucket: bucketsNamespace, Key: b.GetName(), IfVersion: &markedVersion, EnqueuePrevious: true,
	}); err != nil {
		return err
	}
	return b.abortUploads(ctx)
}

// abortUploads follows the deletion of the bucket.
func (b *Bucket) abortUploads(ctx context.Context) error {
	return errors.Join(b.getUploads().removeAll(ctx, ""), b.getParts().removeAll(ctx, ""))
}

// confirm returns nil once no deletion that began before the call can succeed.
func (b *Bucket) confirm(ctx context.Context) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		current, err := b.catalog.GetBucket(ctx, b.GetName())
		switch {
		case err != nil:
			return err
		case string(current.record.Location) != string(b.record.Location):
			return ErrNoSuchBucket
		case current.record.UserMetadata[isDeletingField] == "":
			return nil
		}
		if _, err := current.setDeletionMark(ctx, false); !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
}

func (b *Bucket) setDeletionMark(ctx context.Context, isDeleting bool) (version uint64, err error) {
	fields := map[string]string{createdAtField: b.record.UserMetadata[createdAtField]}
	if isDeleting {
		fields[isDeletingField] = "true"
	}
	result, err := b.catalog.metadata.Put(ctx, client.PutRequest{
		Bucket: bucketsNamespace, Key: b.GetName(), IfVersion: &b.record.Version,
		Location: b.record.Location, UserMetadata: fields,
	})
	if err != nil {
		return 0, err
	}
	return result.Object.Version, nil
}

func (b *Bucket) getObjects() keyspace { return b.getKeyspace("") }
func (b *Bucket) getUploads() keyspace { return b.getKeyspace(uploadsSuffix) }
func (b *Bucket) getParts() keyspace   { return b.getKeyspace(partsSuffix) }

func (b *Bucket) getKeyspace(suffix string) keyspace {
	return keyspace{catalog: b.catalog, namespace: string(b.record.Location) + suffix, account: b.GetName()}
}

// parseNamespace is the inverse of getKeyspace. The bucket may have been deleted. It is nil if namespace
// belongs to no S3 bucket.
func (c *Catalog) parseNamespace(namespace string) (_ *Bucket, suffix string) {
	match := namespacePattern.FindStringSubmatch(namespace)
	if match == nil {
		return nil, ""
	}
	return &Bucket{catalog: c, record: client.Object{Key: match[2], Location: []byte(match[1])}}, match[3]
}
