package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// IntentLifetime is the age at which the collector takes an intent for that of a crashed request, and so
// limits the duration of an upload. A wrong clock can fail an upload, and cannot lose its bytes.
const IntentLifetime = 12 * time.Hour

// ErrIntentExpired means that the collector has taken the blob of a request for garbage.
var ErrIntentExpired = fmt.Errorf("the upload has taken longer than %v", IntentLifetime)

// maxConcurrentFences limits the writes that one fenceIntents call has in progress.
const maxConcurrentFences = 64

// fencedValue is the value of an intent that its request must renew. Any other intent has none.
const fencedValue = "fenced"

// intent is an attachment that announces a write of its key. It is stored before the blob, and its location is
// the blob's ID. Either that write deletes it, or the collector does and enqueues the blob. Each requires that it
// still exists, so at most one succeeds.
//
// A write of an object reads the bucket after it has stored its intent, and requires the intent's revision too.
// So fenceIntents makes every write in progress read the bucket again.
type intent struct {
	// bucket has the settings that the write must follow.
	bucket   *Bucket
	key      string
	blobID   blobstore.ID
	revision uint64
	// isConsumed is set once the write has been applied, or may still be.
	isConsumed bool
}

// createIntent stores an intent for a new blob ID. Its caller defers release.
func (b *Bucket) createIntent(ctx context.Context, key string) (*intent, error) {
	created := &intent{bucket: b, key: key, blobID: blobstore.NewID()}
	return created, created.writeRecord(ctx, false)
}

// createOptionalIntent is createIntent for a write that can go on after client.ErrResourceExhausted. The client repeats
// a refused call until its deadline, so the first call has a short one, and only an unanswered call gets a longer one.
func (b *Bucket) createOptionalIntent(ctx context.Context, key string) (*intent, error) {
	const initialTimeout, timeoutFactor = 500 * time.Millisecond, 4
	created := &intent{bucket: b, key: key, blobID: blobstore.NewID()}
	for timeout := initialTimeout; ; timeout *= timeoutFactor {
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		err := created.sendRecord(callCtx, false)
		cancel()
		if timeout >= metadataTimeout || ctx.Err() != nil || !errors.Is(err, client.ErrDeadlineExceeded) && !errors.Is(err, client.ErrUnavailable) {
			return created, err
		}
	}
}

// createObjectIntent is createIntent with a reading of the bucket that follows the intent.
func (b *Bucket) createObjectIntent(ctx context.Context, key string) (*intent, error) {
	created, err := b.createIntent(ctx, key)
	if err != nil {
		return nil, err
	}
	if err := created.confirmBucket(ctx); err != nil {
		created.release(ctx)
		return nil, err
	}
	return created, nil
}

func (i *intent) getName() string { return intentPrefix + i.blobID.String() }

func (i *intent) writeRecord(ctx context.Context, ifExists bool) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	return i.sendRecord(ctx, ifExists)
}

// sendRecord is writeRecord under the deadline of ctx.
func (i *intent) sendRecord(ctx context.Context, ifExists bool) error {
	b := i.bucket
	result, err := b.catalog.metadata.WriteAttachments(ctx, client.WriteAttachmentsRequest{
		Bucket: b.namespace, Key: i.key, Account: getAccount(ctx, b.Name),
		Attachments: []client.AttachmentWrite{{Name: i.getName(), Action: client.AttachmentPut, Location: i.blobID[:], IfExists: ifExists}},
	})
	if errors.Is(err, client.ErrFailedPrecondition) {
		return ErrIntentExpired
	}
	if err == nil {
		i.revision = result.Revision
	}
	return err
}

func (i *intent) confirmBucket(ctx context.Context) error {
	current, err := i.bucket.confirm(ctx)
	if err == nil {
		i.bucket = current
	}
	return err
}

// renew makes a fenced intent usable again.
func (i *intent) renew(ctx context.Context) error {
	if err := i.writeRecord(ctx, true); err != nil {
		return err
	}
	return i.confirmBucket(ctx)
}

// storeContent makes the intent's blob durable, and every copy of the directory stale that lacks it.
func (i *intent) storeContent(ctx context.Context, content Content) (summary Summary, err error) {
	c := i.bucket.catalog
	if err = watchBlobWork(ctx, func() (err error) {
		summary, err = content(c.blobs, i.blobID)
		return err
	}); err == nil {
		err = c.recordStoredBlobs()
	}
	if err != nil {
		return summary, err
	}
	// The directory may have been replaced meanwhile, by a current copy without the blob. Or the collector has removed it.
	if err := c.verifyBlob(i.blobID[:], summary.Size); err != nil {
		return summary, cmp.Or(i.writeRecord(ctx, true), err)
	}
	return summary, nil
}

// storeObjectContent is storeContent with a reading of the bucket that follows it. The content can take hours, and a
// change of the bucket that has failed before its fence is visible meanwhile.
func (i *intent) storeObjectContent(ctx context.Context, content Content) (Summary, error) {
	summary, err := i.storeContent(ctx, content)
	if err == nil {
		err = i.confirmBucket(ctx)
	}
	return summary, err
}

// newConsumption returns the attachment that a write of an object must have.
func (i *intent) newConsumption() client.AttachmentWrite {
	return client.AttachmentWrite{Name: i.getName(), Action: client.AttachmentDelete, IfRevision: new(i.revision)}
}

// recordOutcome takes the error of a write that deletes the intent.
func (i *intent) recordOutcome(err error) {
	i.isConsumed = i.isConsumed || !isRefusal(err)
}

// isRefusal reports whether a write with err has not been applied, and never will be.
func isRefusal(err error) bool {
	return errors.Is(err, client.ErrFailedPrecondition) || errors.Is(err, client.ErrInvalidArgument) ||
		errors.Is(err, client.ErrResourceExhausted) || errors.Is(err, errWriteNotSent)
}

// release removes the blob and then the intent, unless the intent is consumed. A failure only leaves work for the collector.
func (i *intent) release(ctx context.Context) {
	if i.isConsumed {
		return
	}
	_, err := i.bucket.catalog.blobs.Remove(i.blobID)
	if err == nil {
		_, err = i.bucket.writeAttachments(withoutWriteCheck(ctx), i.key, client.AttachmentWrite{Name: i.getName(), Action: client.AttachmentDelete})
	}
	if err != nil {
		slog.Warn("could not release an intent", "blob", i.blobID, "error", err)
	}
}

// fenceIntents returns nil once each write of an object that has read the bucket before the call has been
// applied, or must read it again.
func (b *Bucket) fenceIntents(ctx context.Context) error {
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentFences)
	err := visitItems(b.listAttachments(ctx, client.ListAttachmentsRequest{NamePrefix: intentPrefix}), func(record client.Attachment) error {
		// Rewriting it again would keep the intent of a crashed request from ever expiring.
		if string(record.Value) == fencedValue {
			return nil
		}
		writes.Go(func() error {
			_, err := b.writeAttachments(ctx, record.Key, client.AttachmentWrite{
				Name: record.Name, Action: client.AttachmentPut, Value: []byte(fencedValue), Location: record.Location, IfRevision: &record.Revision,
			})
			return ignoreConflict(err)
		})
		return nil
	})
	return cmp.Or(writes.Wait(), err, b.fenceAnnouncedDeletions(ctx, nil))
}

// ExpireAttachments deletes the intents, the announcements and the results of completions that are older than IntentLifetime at now.
// The blobs of the intents enter the garbage queue. An attachment that fails stays, and does not delay the others.
func (c *Catalog) ExpireAttachments(ctx context.Context, now time.Time) (firstErr error) {
	ctx = withMaintenanceAccount(ctx)
	for _, prefix := range []string{intentPrefix, completionPrefix} {
		// The request names no bucket, because those of deleted S3 buckets have attachments too.
		request := client.ListAttachmentsRequest{Account: collectorAccount, NamePrefix: prefix, ModifiedBefore: now.Add(-IntentLifetime)}
		err := visitItems(c.listAttachments(ctx, request), func(record client.Attachment) error {
			if bucket := c.parseNamespace(record.Bucket); bucket != nil {
				_, err := bucket.writeAttachments(ctx, record.Key, client.AttachmentWrite{
					Name: record.Name, Action: client.AttachmentDelete, IfRevision: &record.Revision, EnqueuePrevious: prefix == intentPrefix,
				})
				firstErr = cmp.Or(firstErr, ignoreConflict(err))
			}
			return ctx.Err()
		})
		firstErr = cmp.Or(firstErr, err)
	}
	return cmp.Or(firstErr, c.expireAnnouncements(ctx, now))
}
