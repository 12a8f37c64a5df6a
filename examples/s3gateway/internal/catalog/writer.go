package catalog

import (
	"context"
	"errors"
	"sync"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// writerPrefix precedes a random ID in the key of a writer record. See generationKey.
const writerPrefix = "writer/"

// writer is the state of this process's writer record. The process replaces the record with if_revision, so an
// update or a delete by another process fences it.
type writer struct {
	key string

	// mutex is held during each call for the record, and guards the next three fields.
	mutex sync.Mutex
	// record is the last known state, which a new generation has followed. It is nil until excludeOtherCopies has
	// succeeded, and after the directory has been found stale.
	record *client.Object
	// directoryIdentity is that of the directory which record belongs to.
	directoryIdentity string
	// completeOrigin is that of the directory which has last passed verifyCompleteness.
	completeOrigin string

	nextCommitMutex sync.Mutex
	// nextCommit, unless it is nil, has not started yet. It is one replacement of the record, which all requests share
	// that arrive during the previous one. So it makes no call under the account of a bucket.
	nextCommit func() error
}

// recordStoredBlobs makes every copy stale that lacks a blob which this process has stored before the call. No
// record may refer to such a blob if it fails, as it does with ErrStaleDirectory on a stale copy.
func (c *Catalog) recordStoredBlobs() error {
	w := &c.writer
	w.nextCommitMutex.Lock()
	if w.nextCommit == nil {
		ctx, cancel := withTimeout(context.Background()) // The running commit has an earlier deadline.
		w.nextCommit = sync.OnceValue(func() error {
			defer cancel()
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.nextCommitMutex.Lock()
			w.nextCommit = nil
			w.nextCommitMutex.Unlock()
			return c.commitWriter(ctx)
		})
	}
	commit := w.nextCommit
	w.nextCommitMutex.Unlock()
	return commit()
}

// commitWriter replaces the writer record, or else the generation, which has the same effect on copies.
func (c *Catalog) commitWriter(ctx context.Context) error {
	w := &c.writer
	// The directory may have been replaced under the process.
	if w.record == nil || w.directoryIdentity != c.blobs.GetIdentity() || len(w.record.Location) > 0 && !c.blobs.HasMarker(string(w.record.Location)) {
		return c.claimDirectory(ctx)
	}
	series := c.getMarkerSeries(w.key)
	marker, err := c.blobs.CreateMarker(series, w.record.Version)
	if err != nil {
		return err
	}
	result, err := c.metadata.Put(ctx, client.PutRequest{
		Bucket: settingsNamespace, Key: w.key, Location: []byte(marker.Name), IfRevision: &w.record.Revision,
	})
	if errors.Is(err, client.ErrFailedPrecondition) {
		return c.registerWriter(ctx)
	}
	if err != nil {
		return err
	}
	w.record = &result.Object
	return c.blobs.RemoveEarlierMarkers(series, marker)
}

// ClaimDirectory does what the first write of a process would. It returns ErrStaleDirectory if another gateway
// runs on another copy of the directory, even an equal one. Otherwise no gateway can write to another copy afterwards.
func (c *Catalog) ClaimDirectory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	return c.claimDirectory(ctx)
}

func (c *Catalog) claimDirectory(ctx context.Context) error {
	c.writer.record, c.writer.directoryIdentity = nil, c.blobs.GetIdentity()
	fenced, err := c.excludeOtherCopies(ctx)
	if err == nil {
		err = c.registerWriter(ctx)
	}
	if err != nil {
		return err
	}
	return c.deleteWriters(ctx, fenced)
}

// registerWriter learns the revision of the writer record, which it creates if necessary, and then advances the
// generation. So a process that claims another copy either fences that revision or fails.
func (c *Catalog) registerWriter(ctx context.Context) error {
	// The record keeps its marker, because a new one would make the current directory stale if this one is a copy.
	record, err := c.updateWriter(ctx, c.writer.key)
	if errors.Is(err, client.ErrNotFound) {
		var result *client.PutResult
		if result, err = c.metadata.Put(ctx, client.PutRequest{Bucket: settingsNamespace, Key: c.writer.key, IfAbsent: true}); err == nil {
			record = &result.Object
		}
	}
	if err == nil {
		err = c.advanceGeneration(ctx)
	}
	switch {
	case err == nil:
		c.writer.record = record
	case errors.Is(err, ErrStaleDirectory):
		c.writer.record = nil
	}
	return err
}

// AnswerFence advances the generation if another process has fenced this one. See excludeOtherCopies.
func (c *Catalog) AnswerFence(ctx context.Context) error {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	w := &c.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.record == nil || w.directoryIdentity != c.blobs.GetIdentity() {
		return nil
	}
	if current, err := c.readSetting(ctx, w.key); err != nil || current.Revision == w.record.Revision {
		return err
	}
	return c.registerWriter(ctx)
}

// updateWriter changes only the revision of a writer record.
func (c *Catalog) updateWriter(ctx context.Context, key string) (*client.Object, error) {
	return c.metadata.Update(ctx, client.UpdateRequest{Bucket: settingsNamespace, Key: key, SetMetadata: map[string]string{"updated-by": c.writer.key}})
}

func (c *Catalog) listWriters(ctx context.Context) (records []*client.Object, err error) {
	for item, err := range c.metadata.ListAll(ctx, client.ListRequest{Bucket: settingsNamespace, Prefix: writerPrefix}) {
		if err != nil {
			return nil, err
		}
		records = append(records, item.Object)
	}
	return records, nil
}

func (c *Catalog) verifyWriters(ctx context.Context, records []*client.Object) error {
	for _, record := range records {
		if _, err := c.verifyMarker(ctx, record); err != nil {
			return err
		}
	}
	return nil
}

// fenceWriters returns the writer records as it has left them. No process replaces one before its next registerWriter.
func (c *Catalog) fenceWriters(ctx context.Context) (fenced []*client.Object, err error) {
	records, err := c.listWriters(ctx)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record, err = c.updateWriter(ctx, record.Key); err == nil {
			fenced = append(fenced, record)
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
	}
	return fenced, nil
}

// deleteWriters deletes the records that are unchanged since their fence, as those of ended processes are, and
// their markers. A new generation must have followed the fence.
func (c *Catalog) deleteWriters(ctx context.Context, fenced []*client.Object) error {
	for _, record := range fenced {
		_, err := c.metadata.Delete(ctx, client.DeleteRequest{Bucket: settingsNamespace, Key: record.Key, IfRevision: &record.Revision})
		if err == nil {
			err = c.blobs.RemoveEarlierMarkers(c.getMarkerSeries(record.Key), blobstore.Marker{BaseVersion: record.Version})
		}
		if err := ignoreConflict(err); err != nil {
			return err
		}
	}
	return nil
}
