package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// Content stores the bytes of an object or a part as the blob with id, and describes them.
type Content func(blobs *blobstore.Store, id blobstore.ID) (Summary, error)

// Summary describes the bytes of an object or a part.
type Summary struct {
	Size uint64 `json:"size"`
	// ETag has its quotes.
	ETag     string   `json:"etag"`
	Checksum Checksum `json:"checksum,omitzero"`
}

// NewStreamContent returns the bytes of body, whose ETag is their MD5. getChecksum is called after the end of body.
func NewStreamContent(body io.Reader, getChecksum func() Checksum) Content {
	return func(blobs *blobstore.Store, id blobstore.ID) (Summary, error) {
		size, sum, err := blobs.Write(id, body)
		return Summary{Size: size, ETag: fmt.Sprintf(`"%x"`, sum), Checksum: getChecksum()}, err
	}
}

// NewClonedContent returns the bytes of source, with its ETag, checksum and parts. blob is the open blob of source.
func NewClonedContent(source *Object, blob *blobstore.Blob) Content {
	return func(blobs *blobstore.Store, id blobstore.ID) (Summary, error) {
		return Summary{Size: source.Record.Size, ETag: source.GetETag(), Checksum: source.Checksum}, blobs.Clone(id, blob)
	}
}

// Write is a new version of a key. The checksum of Properties is replaced with that of Content.
type Write struct {
	Key     string
	Content Content
	Properties
	Condition Condition
}

// PutObject stores write if its condition holds, and returns the bucket whose settings it has followed.
//
// It makes five calls: the intent, a cached reading of the bucket, the writer record, that reading again and the write.
// It makes more only if this process has not read the bucket since its creation, if another process has just started,
// or if the condition needs a read.
func (c *Catalog) PutObject(ctx context.Context, bucketName string, write Write) (_ *Bucket, _ *Object, err error) {
	bucket := c.knownBuckets.get(bucketName)
	if bucket == nil || write.Lock != (Lock{}) && bucket.ObjectLock == nil {
		if bucket, err = c.GetBucket(ctx, bucketName); err != nil {
			return nil, nil, err
		}
	}
	if _, err := bucket.resolveLock(write.Lock); err != nil {
		return nil, nil, err
	}
	pending, err := bucket.createObjectIntent(ctx, write.Key)
	if errors.Is(err, errBucketReplaced) {
		return c.PutObject(ctx, bucketName, write) // The new bucket is now the known one.
	}
	if err != nil {
		return nil, nil, err
	}
	defer pending.release(ctx)
	summary, err := pending.storeObjectContent(ctx, write.Content)
	if err != nil {
		return nil, nil, err
	}
	var object *Object
	err = retryConflicts(func() (err error) {
		if object, err = pending.commitObject(ctx, write, summary); errors.Is(err, errConflict) {
			return cmp.Or(pending.renew(ctx), err)
		}
		return err
	})
	return pending.bucket, object, err
}

// commitObject writes the record of a stored blob, together with attachments. It returns errConflict if the
// intent is fenced, the condition of another attachment fails, or the object has changed since addCondition.
func (i *intent) commitObject(ctx context.Context, write Write, summary Summary, attachments ...client.AttachmentWrite) (_ *Object, err error) {
	b := i.bucket
	write.Checksum = summary.Checksum
	if write.Lock, err = b.resolveLock(write.Lock); err != nil {
		return nil, err
	}
	request := client.PutRequest{
		Bucket: b.namespace, Key: i.key, Account: getAccount(ctx, b.Name), EnqueuePrevious: true,
		// Without Versioning, a write that has missed the enabling of versioning would destroy a version.
		Versioning: cmp.Or(b.Versioning, client.VersioningSuspended),
		Size:       summary.Size, Checksum: []byte(summary.ETag), Location: i.blobID[:], UserMetadata: write.encode(),
		Attachments: append(attachments, i.newConsumption()),
	}
	if err := b.addCondition(ctx, &request, write.Condition); err != nil {
		return nil, err
	}
	result, err := callWithTimeout(ctx, b.catalog.metadata.Put, request)
	i.recordOutcome(err)
	failure, _ := errors.AsType[*client.Error](err)
	switch {
	case err == nil:
		return &Object{Record: result.Object, Properties: write.Properties}, nil
	case !errors.Is(err, client.ErrFailedPrecondition):
		return nil, err
	case isAttachmentConflict(err), write.Condition.needsRead():
		return nil, errConflict
	case failure.Reason == client.ReasonExists:
		return nil, ErrKeyExists
	case failure.Reason == client.ReasonAbsent:
		return nil, client.ErrNotFound
	}
	return nil, ErrMismatch
}
