package catalog

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// Condition returns an error if a write must not replace current, which is nil for a missing key.
// It is evaluated again if the key changes before the write. A nil Condition always holds.
type Condition func(current *client.Object) error

// Content is what an object or a part consists of.
type Content struct {
	Body io.Reader
	// ETag becomes the record's Checksum. It defaults to the quoted hexadecimal MD5 of Body.
	ETag string
	// Attributes become the record's UserMetadata.
	Attributes map[string]string
	// uploadID is set if the object completes a multipart upload.
	uploadID string
}

// keyspace is one Zephyr bucket. In a record that has bytes, Location is the ID of the blob.
type keyspace struct {
	catalog   *Catalog
	namespace string
	// account is the S3 bucket, so that its objects, uploads and parts share one fair queue.
	account string
}

func (k keyspace) get(ctx context.Context, key string) (*client.Object, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	return k.readRecord(ctx, key)
}

// readRecord is get within the deadline of ctx.
func (k keyspace) readRecord(ctx context.Context, key string) (*client.Object, error) {
	return k.catalog.metadata.Get(ctx, client.GetRequest{Bucket: k.namespace, Key: key, Account: k.account})
}

// open returns the current record of key with its bytes.
func (k keyspace) open(ctx context.Context, key string) (*client.Object, *os.File, error) {
	var staleRevision uint64
	for deadline := time.Now().Add(metadataTimeout); time.Now().Before(deadline); {
		record, err := k.get(ctx, key)
		if err != nil {
			return nil, nil, err
		}
		file, err := k.catalog.openBlob(record)
		// Reads are linearizable, so the same version twice means that the blob is lost.
		if !errors.Is(err, fs.ErrNotExist) || record.Revision == staleRevision {
			return record, file, err
		}
		staleRevision = record.Revision
	}
	return nil, nil, fmt.Errorf("every version of %q was replaced before it was opened: %w", key, client.ErrDeadlineExceeded)
}

func (c *Catalog) openBlob(record *client.Object) (*os.File, error) {
	id, err := blobstore.ParseID(record.Location)
	if err != nil {
		return nil, err
	}
	return c.blobs.OpenBlob(id, record.Size)
}

// writeBlob stores the bytes of content, and returns the request that makes key refer to them.
func (k keyspace) writeBlob(ctx context.Context, key string, content Content) (intent, client.PutRequest, error) {
	pending, err := k.createIntent(ctx, key, content.uploadID)
	if err != nil {
		return intent{}, client.PutRequest{}, err
	}
	digest := md5.New()
	notifyBlobWatch(ctx, true)
	size, err := k.catalog.blobs.Write(pending.blobID, io.TeeReader(content.Body, digest))
	notifyBlobWatch(ctx, false)
	if err == nil {
		err = k.catalog.advanceGeneration()
	}
	if err != nil {
		pending.abandon(ctx)
	}
	return pending, client.PutRequest{
		Bucket: k.namespace, Key: key, Account: k.account, EnqueuePrevious: true,
		Size: uint64(size), Location: pending.blobID[:], UserMetadata: content.Attributes,
		Checksum: []byte(cmp.Or(content.ETag, fmt.Sprintf(`"%x"`, digest.Sum(nil)))),
	}, err
}

// isRefusal reports whether err proves that a write was not applied, whatever its condition.
func isRefusal(err error) bool {
	return errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrResourceExhausted)
}

// put stores content under key. It then calls confirm, which deletes the record again if its bucket or
// upload is gone.
func (k keyspace) put(ctx context.Context, key string, content Content, condition Condition, confirm func(intent) error) (*client.Object, error) {
	pending, request, err := k.writeBlob(ctx, key, content)
	if err != nil {
		return nil, err
	}
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		request.IfVersion, err = k.evaluateCondition(ctx, key, condition)
		request.IfAbsent = condition != nil && request.IfVersion == nil
		if err == nil {
			request.FirstSentAt, err = beginWrite(ctx)
		}
		if err = cmp.Or(err, pending.validateCommitDelay(request.FirstSentAt)); err != nil {
			pending.abandon(ctx)
			return nil, err
		}
		result, err := k.catalog.metadata.Put(ctx, request)
		switch {
		case err == nil:
			if err = confirm(pending); err == nil {
				pending.finish(ctx)
			}
			return &result.Object, err
		case errors.Is(err, client.ErrFailedPrecondition):
			continue
		case isRefusal(err):
			pending.abandon(ctx)
		}
		// After any other error the record may exist, so the blob and its intent stay.
		return nil, err
	}
}

// remove deletes key even if the request's client has gone, and leaves its bytes to the collector.
func (k keyspace) remove(ctx context.Context, key string, condition Condition) error {
	return k.removeForRequest(context.WithValue(ctx, WriteCheckKey{}, nil), key, condition, time.Now())
}

// removeForRequest is remove for a request that began at startedAt, and whose client still waits. Its timeout counts
// from then, and so does Zephyr's retry window, after which no leader accepts the write, wherever it was delayed.
func (k keyspace) removeForRequest(ctx context.Context, key string, condition Condition, startedAt time.Time) error {
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), startedAt.Add(metadataTimeout))
	defer cancel()
	for {
		version, err := k.evaluateCondition(ctx, key, condition)
		if err != nil || condition != nil && version == nil {
			return err
		}
		if _, err := beginWrite(ctx); err != nil {
			return err
		}
		_, err = k.catalog.metadata.Delete(ctx, client.DeleteRequest{
			Bucket: k.namespace, Key: key, Account: k.account, IfVersion: version, EnqueuePrevious: true, FirstSentAt: startedAt,
		})
		if !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
}

// awaitEarlierWrites returns nil once each write of key that a leader has accepted is applied or lost for
// good. No delay proves that, because such a write can wait in the log of a leader that is cut off.
func (k keyspace) awaitEarlierWrites(ctx context.Context, key string) error {
	return ignoreConflict(k.sendFailingWrite(ctx, key, "", time.Time{}))
}

// sendFailingWrite passes a write through the log of key's range. Its condition never holds.
func (k keyspace) sendFailingWrite(ctx context.Context, key, requestID string, firstSentAt time.Time) error {
	_, err := k.catalog.metadata.Delete(ctx, client.DeleteRequest{
		Bucket: k.namespace, Key: key, Account: k.account,
		IfVersion: new(uint64(math.MaxUint64)), RequestID: requestID, FirstSentAt: firstSentAt,
	})
	return err
}

func (k keyspace) removeAll(ctx context.Context, prefix string) error {
	records, err := k.listAll(ctx, prefix)
	for index := 0; err == nil && index < len(records); index++ {
		err = k.remove(ctx, records[index].Key, nil)
	}
	return err
}

func (k keyspace) listAll(ctx context.Context, prefix string) (records []client.Object, err error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for item, err := range k.catalog.metadata.ListAll(ctx, client.ListRequest{Bucket: k.namespace, Account: k.account, Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		records = append(records, *item.Object)
	}
	return records, nil
}

// evaluateCondition returns the version for which condition holds. It returns nil if condition is
// nil, or holds for the missing key.
func (k keyspace) evaluateCondition(ctx context.Context, key string, condition Condition) (*uint64, error) {
	if condition == nil {
		return nil, nil
	}
	current, err := k.readRecord(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return nil, condition(nil)
	}
	if err != nil {
		return nil, err
	}
	return &current.Version, condition(current)
}
