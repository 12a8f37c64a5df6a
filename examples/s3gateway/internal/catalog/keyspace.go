package catalog

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// maxCommitDelay is the greatest age of a blob when the write of its record is first sent. Zephyr
// applies no write more than 30 s after that, which Sweep relies on.
const maxCommitDelay = 10 * time.Minute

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
	return k.catalog.metadata.Get(ctx, client.GetRequest{Bucket: k.namespace, Key: key, Account: k.account})
}

// open returns the current record of key with its bytes.
func (k keyspace) open(ctx context.Context, key string) (*client.Object, *os.File, error) {
	var staleVersion uint64
	for deadline := time.Now().Add(metadataTimeout); time.Now().Before(deadline); {
		record, err := k.get(ctx, key)
		if err != nil {
			return nil, nil, err
		}
		id, err := blobstore.ParseID(record.Location)
		if err != nil {
			return nil, nil, err
		}
		file, err := k.catalog.blobs.OpenBlob(id)
		// Reads are linearizable, so the same version twice means that the blob is lost.
		if !errors.Is(err, fs.ErrNotExist) || record.Version == staleVersion {
			return record, file, err
		}
		staleVersion = record.Version
	}
	return nil, nil, fmt.Errorf("every version of %q was replaced before it was opened: %w", key, client.ErrDeadlineExceeded)
}

// writeBlob stores the bytes of content, and returns the request that makes key refer to them.
func (k keyspace) writeBlob(key string, content Content) (blobstore.Blob, client.PutRequest, error) {
	digest := md5.New()
	blob, err := k.catalog.blobs.Write(io.TeeReader(content.Body, digest))
	return blob, client.PutRequest{
		Bucket: k.namespace, Key: key, Account: k.account, ReturnPrevious: true,
		Size: uint64(blob.Size), Location: blob.ID[:], UserMetadata: content.Attributes,
		Checksum: []byte(cmp.Or(content.ETag, fmt.Sprintf(`"%x"`, digest.Sum(nil)))),
	}, err
}

// validateCommitDelay fails if blob is too old for a write that is first sent at firstSentAt.
func validateCommitDelay(blob blobstore.Blob, firstSentAt time.Time) error {
	if age := firstSentAt.Round(0).Sub(blob.WrittenAt); age > maxCommitDelay {
		return fmt.Errorf("the blob is %v old, the limit is %v: %w", age, maxCommitDelay, client.ErrDeadlineExceeded)
	}
	return nil
}

// isRefusal reports whether err proves that a write was not applied, whatever its condition.
func isRefusal(err error) bool {
	return errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrResourceExhausted)
}

// put stores content under key, and frees the bytes that it replaces.
func (k keyspace) put(ctx context.Context, key string, content Content, condition Condition) (*client.Object, error) {
	blob, request, err := k.writeBlob(key, content)
	if err != nil {
		return nil, err
	}
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		request.IfVersion, err = k.evaluateCondition(ctx, key, condition)
		request.IfAbsent = condition != nil && request.IfVersion == nil
		request.FirstSentAt = time.Now()
		if err = cmp.Or(err, validateCommitDelay(blob, request.FirstSentAt)); err != nil {
			k.catalog.removeBlob(request.Location)
			return nil, err
		}
		result, err := k.catalog.metadata.Put(ctx, request)
		switch {
		case err == nil:
			k.freeRecord(result.Previous)
			return &result.Object, nil
		case errors.Is(err, client.ErrFailedPrecondition):
			continue
		case isRefusal(err):
			k.catalog.removeBlob(request.Location)
		}
		// After any other error the record may exist, so the blob stays.
		return nil, err
	}
}

// remove deletes key and frees its bytes.
func (k keyspace) remove(ctx context.Context, key string, condition Condition) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	for {
		version, err := k.evaluateCondition(ctx, key, condition)
		if err != nil || condition != nil && version == nil {
			return err
		}
		result, err := k.catalog.metadata.Delete(ctx, client.DeleteRequest{
			Bucket: k.namespace, Key: key, Account: k.account, IfVersion: version, ReturnPrevious: true,
		})
		if err == nil {
			k.freeRecord(result.Previous)
		}
		if !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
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
	current, err := k.get(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return nil, condition(nil)
	}
	if err != nil {
		return nil, err
	}
	return &current.Version, condition(current)
}

// freeRecord frees the bytes, if any, of a record that no longer exists. record may be nil.
func (k keyspace) freeRecord(record *client.Object) {
	if record != nil && len(record.Location) > 0 {
		k.catalog.removeBlob(record.Location)
	}
}
