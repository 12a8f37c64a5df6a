package catalog

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

const (
	// maxCommitDelay is the greatest age of an intent when the write of its record is first sent, and so
	// limits the duration of an upload. No leader accepts a write more than 30 s after that.
	maxCommitDelay = 11 * time.Hour
	// IntentLifetime is the age at which the record of an intent has been accepted or never will be. Its
	// excess over maxCommitDelay is the tolerated clock skew.
	IntentLifetime = 12 * time.Hour
)

// The user metadata of an intent's record.
const namespaceField, keyField, uploadIDField = "namespace", "key", "upload-id"

// intent announces that a new blob is meant for one key. It is stored before the blob, and deleted once
// the key's record refers to the blob or the blob is removed. After a crash or an unknown outcome, it
// tells the collector which single key to look at.
type intent struct {
	keys      keyspace
	blobID    blobstore.ID
	createdAt time.Time
}

func (k keyspace) createIntent(ctx context.Context, key, uploadID string) (intent, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	created := intent{keys: k, blobID: blobstore.NewID(), createdAt: time.Now().Round(0)}
	_, err := k.catalog.metadata.Put(ctx, client.PutRequest{
		Bucket: intentsNamespace, Key: created.blobID.String(), Account: k.account,
		Location: created.blobID[:], UserMetadata: map[string]string{namespaceField: k.namespace, keyField: key, uploadIDField: uploadID},
	})
	return created, err
}

// validateCommitDelay fails if i is too old for a write that is first sent at firstSentAt.
func (i intent) validateCommitDelay(firstSentAt time.Time) error {
	if age := firstSentAt.Sub(i.createdAt); age > maxCommitDelay {
		return fmt.Errorf("the upload has taken %v, the limit is %v: %w", age, maxCommitDelay, client.ErrDeadlineExceeded)
	}
	return nil
}

// finish deletes the intent. A failure only leaves work for the collector.
func (i intent) finish(ctx context.Context) {
	if err := i.keys.deleteIntent(ctx, i.blobID.String()); err != nil {
		slog.Warn("could not delete an intent", "blob", i.blobID, "error", err)
	}
}

// checkFinished reports whether finishIntents has deleted the intent.
func (i intent) checkFinished(ctx context.Context) (bool, error) {
	if _, err := i.keys.getIntents().get(ctx, i.blobID.String()); !errors.Is(err, client.ErrNotFound) {
		return false, err
	}
	return true, i.validateCommitDelay(time.Now()) // The collector deletes older intents too.
}

// finishIntents deletes the intents that the records of parts still have. Failed uploads can leave very many
// others, so it skips those between two parts.
func (k keyspace) finishIntents(ctx context.Context, parts []Part) error {
	var keys []string
	for _, part := range parts {
		keys = append(keys, hex.EncodeToString(part.Location))
	}
	slices.Sort(keys)
	request := client.ListRequest{Bucket: intentsNamespace, Account: k.account, SummaryOnly: true}
	for len(keys) > 0 {
		pageCtx, cancel := withTimeout(ctx)
		page, err := k.catalog.metadata.List(pageCtx, request)
		if cancel(); err != nil {
			return err
		}
		for _, record := range page.Objects {
			index, isFound := slices.BinarySearch(keys, record.Key)
			if keys = keys[index:]; isFound {
				if err := k.deleteIntent(ctx, record.Key); err != nil {
					return err
				}
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" || len(keys) == 0 {
			break
		}
		if prefix := keys[0][:len(keys[0])/2]; len(page.Objects) > 0 && page.Objects[len(page.Objects)-1].Key < prefix {
			request.StartAfter, request.PageToken = prefix, ""
		}
	}
	return nil
}

func (k keyspace) deleteIntent(ctx context.Context, key string) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	_, err := k.catalog.metadata.Delete(ctx, client.DeleteRequest{Bucket: intentsNamespace, Key: key, Account: k.account})
	return err
}

func (k keyspace) getIntents() keyspace {
	return keyspace{catalog: k.catalog, namespace: intentsNamespace, account: k.account}
}

// abandon removes the blob, to which no record may ever have referred, and then the intent.
func (i intent) abandon(ctx context.Context) {
	if err := i.keys.catalog.blobs.Remove(i.blobID); err != nil {
		slog.Warn("could not remove a blob", "blob", i.blobID, "error", err)
		return
	}
	i.finish(ctx)
}

// ResolveIntents deletes the intents that are older than IntentLifetime at now. Each blob that is not
// in use enters the garbage queue. It is not removed at once, because a backup may refer to it. An
// intent that fails stays, and does not delay the others.
func (c *Catalog) ResolveIntents(ctx context.Context, now time.Time) (firstErr error) {
	for item, err := range c.metadata.ListAll(ctx, client.ListRequest{Bucket: intentsNamespace}) {
		if err != nil {
			return fmt.Errorf("list the intents: %w", err)
		}
		if now.Sub(item.Object.ModifiedAt) <= IntentLifetime {
			continue
		}
		if err := c.resolveIntent(ctx, item.Object); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("resolve intent %s: %w", item.Object.Key, err)
		}
	}
	return firstErr
}

func (c *Catalog) resolveIntent(ctx context.Context, record *client.Object) error {
	isReferenced, err := c.settleReference(ctx, record)
	if errors.Is(err, errClaimUnresolved) {
		return nil // The intent stays for a later pass.
	}
	if isReferenced {
		bucket, suffix := c.parseNamespace(record.UserMetadata[namespaceField])
		err = bucket.removeIfOrphaned(ctx, suffix, record.UserMetadata[keyField])
	}
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	_, err = c.metadata.Delete(ctx, client.DeleteRequest{Bucket: intentsNamespace, Key: record.Key, EnqueuePrevious: !isReferenced})
	return err
}

// settleReference reports whether the key of an expired intent refers to its blob. If not, it never will.
func (c *Catalog) settleReference(ctx context.Context, record *client.Object) (isReferenced bool, _ error) {
	namespace, key := record.UserMetadata[namespaceField], record.UserMetadata[keyField]
	bucket, suffix := c.parseNamespace(namespace)
	if bucket == nil {
		return false, fmt.Errorf("the namespace %q is invalid", namespace)
	}
	if uploadID := record.UserMetadata[uploadIDField]; uploadID != "" {
		if err := bucket.getUploads().awaitEarlierWrites(ctx, uploadID); err != nil {
			return false, err
		}
		// This resolves the claim of an interrupted completion, which would keep its parts.
		if _, err := bucket.GetUpload(ctx, uploadID); err != nil && !errors.Is(err, ErrNoSuchUpload) && !errors.Is(err, ErrNoSuchBucket) {
			return false, err
		}
	}
	if err := bucket.getKeyspace(suffix).awaitEarlierWrites(ctx, key); err != nil {
		return false, err
	}
	return bucket.getKeyspace(suffix).checkLocation(ctx, key, record.Location)
}

// checkLocation reports whether key has a record with location.
func (k keyspace) checkLocation(ctx context.Context, key string, location []byte) (bool, error) {
	current, err := k.get(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil && bytes.Equal(current.Location, location), err
}

// removeIfOrphaned deletes an object that was written after its bucket had been deleted, or a part
// that was written after its upload had ended.
func (b *Bucket) removeIfOrphaned(ctx context.Context, suffix, key string) error {
	err := b.confirm(ctx)
	if uploadID, _, _ := strings.Cut(key, "/"); err == nil && suffix == partsSuffix {
		_, err = b.getUploads().get(ctx, uploadID)
	}
	if errors.Is(err, ErrNoSuchBucket) || errors.Is(err, client.ErrNotFound) {
		return b.getKeyspace(suffix).remove(ctx, key, nil)
	}
	return err
}
