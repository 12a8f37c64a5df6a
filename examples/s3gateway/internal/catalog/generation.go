package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// Two kinds of records of settingsNamespace tell the directory from its copies. The location of each names a
// marker, and a directory is current if it has the markers of all of them.
//
//   - Each process has a writer record, which it replaces between storing a blob and referring to it. So a copy
//     that lacks a blob lacks a marker. See writer.
//   - The generation decides between equal copies. A process fences all writer records and then replaces the
//     generation, and a fenced process replaces the generation before it writes again. Both replacements are
//     conditional, so the processes that can write all use one directory.
const generationKey = "generation"

// identityField, in the user metadata of the generation, has the identity of the directory with its marker.
const identityField = "identity"

// claimTimeout is how long a process waits for fenced processes to replace the generation.
const claimTimeout = 8 * fenceCheckInterval

// maxConflictCount ends the attempts to replace the generation. After one conflict, the winner's marker may be
// older than the first attempt. After two it is not, because the second winner has read the first one's record.
// So several processes need no lock, and none starves.
const maxConflictCount = 2

// ErrStaleDirectory means that a gateway has used another copy of the directory.
var ErrStaleDirectory = errors.New("the object directory is an outdated copy: a gateway has since used another")

// readSetting returns a record with version 0 if key does not exist.
func (c *Catalog) readSetting(ctx context.Context, key string) (*client.Object, error) {
	record, err := c.metadata.Get(ctx, client.GetRequest{Bucket: settingsNamespace, Key: key})
	if errors.Is(err, client.ErrNotFound) {
		return &client.Object{Key: key}, nil
	}
	return record, err
}

// getMarkerSeries returns the series of the markers that the record with key names.
func (c *Catalog) getMarkerSeries(key string) string {
	if key == generationKey {
		return "GENERATION." + c.metadata.GetClusterID()
	}
	return "WRITER." + c.metadata.GetClusterID() + "." + key[len(writerPrefix):]
}

// verifyMarker returns record or a later state of it, or ErrStaleDirectory if the directory lacks its marker.
func (c *Catalog) verifyMarker(ctx context.Context, record *client.Object) (*client.Object, error) {
	for len(record.Location) > 0 {
		markers, err := c.blobs.ListMarkers(c.getMarkerSeries(record.Key))
		// The creator of a marker has verified its base version in this directory.
		if err != nil || slices.ContainsFunc(markers, func(marker blobstore.Marker) bool {
			return marker.Name == string(record.Location) || marker.BaseVersion >= record.Version
		}) {
			return record, err
		}
		version := record.Version
		if record, err = c.readSetting(ctx, record.Key); err != nil {
			return nil, err
		}
		if record.Version == version {
			return nil, ErrStaleDirectory // A marker is removed only after its record is replaced or deleted.
		}
	}
	return record, nil
}

// verifyGeneration returns a generation that was current during the call, or ErrStaleDirectory.
func (c *Catalog) verifyGeneration(ctx context.Context) (*client.Object, error) {
	record, err := c.readSetting(ctx, generationKey)
	if err != nil {
		return nil, err
	}
	return c.verifyMarker(ctx, record)
}

// verifyDirectory is verifyGeneration, and also returns ErrStaleDirectory if the directory lacks a blob to which
// a record has referred before the call.
func (c *Catalog) verifyDirectory(ctx context.Context) (*client.Object, error) {
	writers, err := c.listWriters(ctx)
	if err == nil {
		err = c.verifyWriters(ctx, writers)
	}
	if err != nil {
		return nil, err
	}
	return c.verifyGeneration(ctx) // It stands for the writer records that have been deleted, so it is read last.
}

// excludeOtherCopies stops the writes of all processes on other copies of the directory, or returns
// ErrStaleDirectory. It returns the writer records that it has fenced.
//
// A running process answers a fence with a new generation, whose marker shows whether it uses this directory.
// Waiting for that is not needed for safety. It makes the copy lose, instead of the directory that is in use.
func (c *Catalog) excludeOtherCopies(ctx context.Context) (fenced []*client.Object, err error) {
	for range maxConflictCount {
		generation, err := c.verifyDirectory(ctx)
		if err == nil {
			err = c.verifyCompleteness(ctx, generation)
		}
		if err != nil {
			return nil, err
		}
		if fenced, err = c.fenceWriters(ctx); err == nil {
			err = c.verifyWriters(ctx, fenced)
		}
		if identity := c.blobs.GetIdentity(); err == nil && len(fenced) > 0 && (identity == "" || identity != generation.UserMetadata[identityField]) {
			err = c.waitForGeneration(ctx, generation.Version)
		}
		if err != nil {
			return nil, err
		}
		err = c.replaceGeneration(ctx, generation.Version)
		if blobstore.IsDiskFull(err) || errors.Is(err, client.ErrResourceExhausted) { // No conflict could show an answer to the fence.
			_, verificationErr := c.verifyDirectory(ctx)
			return nil, cmp.Or(verificationErr, err)
		}
		if !errors.Is(err, client.ErrFailedPrecondition) {
			return fenced, err
		}
	}
	_, err = c.verifyGeneration(ctx)
	return fenced, err
}

// waitForGeneration returns once the generation no longer has version, or after claimTimeout.
func (c *Catalog) waitForGeneration(ctx context.Context, version uint64) error {
	for deadline := time.Now().Add(claimTimeout); time.Now().Before(deadline); {
		if err := sleep(ctx, fenceCheckInterval/4); err != nil {
			return err
		}
		if current, err := c.readSetting(ctx, generationKey); err != nil || current.Version != version {
			return err
		}
	}
	return nil
}

// advanceGeneration makes every copy stale that is older than the call, or returns ErrStaleDirectory.
func (c *Catalog) advanceGeneration(ctx context.Context) error {
	for conflictCount := 0; ; conflictCount++ {
		record, err := c.verifyDirectory(ctx)
		if err != nil || conflictCount == maxConflictCount {
			return err
		}
		if err := c.replaceGeneration(ctx, record.Version); !errors.Is(err, client.ErrFailedPrecondition) {
			return err
		}
	}
}

// replaceGeneration makes a new marker the generation, if that still has baseVersion. After a failure, the
// marker stays until a later one succeeds.
func (c *Catalog) replaceGeneration(ctx context.Context, baseVersion uint64) error {
	series := c.getMarkerSeries(generationKey)
	marker, err := c.blobs.CreateMarker(series, baseVersion)
	if err != nil {
		return err
	}
	request := client.PutRequest{
		Bucket: settingsNamespace, Key: generationKey, Location: []byte(marker.Name),
		UserMetadata: map[string]string{identityField: c.blobs.GetIdentity(), originField: c.blobs.GetOrigin()},
	}
	if request.IfAbsent = baseVersion == 0; !request.IfAbsent {
		request.IfVersion = &baseVersion
	}
	if _, err := c.metadata.Put(ctx, request); err != nil {
		return err
	}
	return c.blobs.RemoveEarlierMarkers(series, marker)
}
