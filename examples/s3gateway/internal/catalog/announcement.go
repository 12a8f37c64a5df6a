package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// fenceField is in no record. An update that removes it changes only the revision.
const fenceField = ":fence"

// announcedDeletion is a deletion that cannot have an intent: a full store has refused that, or it is a DeleteVersion,
// which takes no attachment. It is announced in the directory before the reading that it depends on, and requires
// Revision. So a request that outdates that reading finds it afterwards, and fences it by changing the revision.
type announcedDeletion struct {
	Key      string `json:"key"`
	Version  uint64 `json:"version"`
	Revision uint64 `json:"revision"`
}

// countAnnounceable returns how many of the first items fit into one announcement, which is at least one if there are any.
func countAnnounceable[Item any](items []Item, getKey func(Item) string) int {
	byteCount := len("[]")
	for index, item := range items {
		encoded, _ := json.Marshal(announcedDeletion{getKey(item), math.MaxUint64, math.MaxUint64}) // It cannot fail for this type.
		if byteCount += len(encoded) + len(","); byteCount > blobstore.MaxAnnouncementBytes && index > 0 {
			return index
		}
	}
	return len(items)
}

// announceDeletions announces those of records. The caller of withdraw must know that none can be applied any more.
// After an error, withdraw does nothing.
func (b *Bucket) announceDeletions(ctx context.Context, records []client.Object) (withdraw func(), _ error) {
	if len(records) == 0 {
		return func() {}, nil
	}
	deletions := make([]announcedDeletion, len(records))
	for index, record := range records {
		deletions[index] = announcedDeletion{record.Key, record.Version, record.Revision}
	}
	content, err := json.Marshal(deletions)
	if err != nil {
		return func() {}, err
	}
	ctx, cancel := withTimeout(withoutWriteCheck(ctx))
	defer cancel()
	name, err := b.catalog.blobs.CreateAnnouncement(ctx, b.namespace, content, b.catalog.revokeAnnouncement)
	if err != nil {
		return func() {}, err
	}
	return func() {
		if err := b.catalog.blobs.RemoveAnnouncement(name); err != nil {
			slog.Warn("could not remove an announcement", "name", name, "error", err)
		}
	}, nil
}

// fenceAnnouncedDeletions returns nil once no deletion that was announced before the call can be applied any more.
// Unless keys is nil, it fences only the deletions of those.
func (b *Bucket) fenceAnnouncedDeletions(ctx context.Context, keys []string) error {
	announcements, err := b.catalog.blobs.ListAnnouncements()
	for _, announcement := range announcements {
		if err == nil && announcement.Topic == b.namespace {
			err = b.fenceAnnouncement(ctx, announcement, keys)
		}
	}
	return err
}

func (b *Bucket) fenceAnnouncement(ctx context.Context, announcement blobstore.Announcement, keys []string) error {
	content, err := b.catalog.blobs.ReadAnnouncement(announcement.Name)
	var deletions []announcedDeletion
	// The reading of an incomplete announcement's deletions is still to come.
	if err != nil || json.Unmarshal(content, &deletions) != nil {
		return err
	}
	var fences errgroup.Group
	fences.SetLimit(maxConcurrentFences)
	for _, deletion := range deletions {
		if keys == nil || slices.Contains(keys, deletion.Key) {
			fences.Go(func() error { return b.changeRevision(ctx, deletion) })
		}
	}
	return fences.Wait()
}

// changeRevision changes that of a delete marker only from cluster version 6 on. No marker expires by a count before.
func (b *Bucket) changeRevision(ctx context.Context, deletion announcedDeletion) error {
	// A full store would refuse the update even if it is not needed.
	object, err := callWithTimeout(ctx, b.requestVersion, client.GetVersionRequest{Key: deletion.Key, Version: &deletion.Version})
	if err == nil && object.Record.Revision == deletion.Revision {
		_, err = callWithTimeout(ctx, b.catalog.metadata.Update, client.UpdateRequest{
			Bucket: b.namespace, Key: deletion.Key, Account: getAccount(ctx, b.Name),
			Version: &deletion.Version, IfRevision: &deletion.Revision, RemoveMetadata: []string{fenceField},
		})
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return ignoreConflict(err)
}

// expireAnnouncements fences and removes those that are older than IntentLifetime at now, and replaces missing spare files.
func (c *Catalog) expireAnnouncements(ctx context.Context, now time.Time) error {
	announcements, firstErr := c.blobs.ListAnnouncements()
	for _, announcement := range announcements {
		if now.Sub(announcement.CreatedAt) > IntentLifetime {
			firstErr = cmp.Or(firstErr, c.revokeAnnouncement(ctx, announcement))
		}
	}
	return cmp.Or(firstErr, c.blobs.AllocateSpareFiles())
}

// revokeAnnouncement fences and removes announcement. That is safe at any time once its content is complete.
func (c *Catalog) revokeAnnouncement(ctx context.Context, announcement blobstore.Announcement) error {
	bucket := c.parseNamespace(announcement.Topic)
	if bucket == nil {
		return nil
	}
	if err := bucket.fenceAnnouncement(ctx, announcement, nil); err != nil {
		return err
	}
	return c.blobs.RemoveAnnouncement(announcement.Name)
}
