package catalog

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// generationKey is the record of settingsNamespace that tells the directory from its copies. Its location
// names a marker. Within generationInterval of storing a blob, a gateway replaces it with a new marker, so no
// request waits for this one key.
const generationKey = "generation"

// The user metadata of that record.
const (
	// identityField has the identity of the directory with the marker.
	identityField = "identity"
	// advanceRequestField asks the running gateways for an advance, which removes it.
	advanceRequestField = "is-advance-requested"
)

// claimTimeout is how long ClaimDirectory waits for that advance.
const claimTimeout = 8 * generationInterval

// ErrStaleDirectory means that a gateway has used another copy of the directory.
var ErrStaleDirectory = errors.New("the object directory is an outdated copy: a gateway has since used another")

// readGeneration returns a record with version 0 if no generation exists.
func (c *Catalog) readGeneration(ctx context.Context) (*client.Object, error) {
	record, err := c.metadata.Get(ctx, client.GetRequest{Bucket: settingsNamespace, Key: generationKey})
	if errors.Is(err, client.ErrNotFound) {
		return &client.Object{}, nil
	}
	return record, err
}

// verifyGeneration returns a generation that was current during the call, or ErrStaleDirectory if the
// directory does not have it.
func (c *Catalog) verifyGeneration(ctx context.Context) (*client.Object, error) {
	for version := uint64(0); ; {
		record, err := c.readGeneration(ctx)
		if err != nil || record.Version == 0 {
			return record, err
		}
		if record.Version == version {
			return nil, ErrStaleDirectory // A marker is removed only after its record is replaced.
		}
		version = record.Version
		markers, err := c.blobs.ListMarkers(c.metadata.GetClusterID())
		// The creator of a marker has verified its base version in this directory.
		if err != nil || slices.ContainsFunc(markers, func(marker blobstore.Marker) bool {
			return marker.Name == string(record.Location) || marker.BaseVersion >= version
		}) {
			return record, err
		}
	}
}

// ClaimDirectory must precede a process's first write. It returns ErrStaleDirectory if another gateway runs on
// another copy of the directory, even an equal one, because both would acknowledge writes until one has advanced.
//
// Unless the generation has this directory's identity, it asks the running gateways for an advance, whose marker shows
// whether they use this directory. If none answers within claimTimeout, it makes every other copy stale.
func (c *Catalog) ClaimDirectory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	record, err := c.verifyGeneration(ctx)
	if err != nil {
		return err
	}
	if identity := c.blobs.GetIdentity(); record.Version == 0 || identity != "" && identity == record.UserMetadata[identityField] {
		return c.advanceGeneration(ctx)
	}
	requested, err := c.metadata.Update(ctx, client.UpdateRequest{
		Bucket: settingsNamespace, Key: generationKey, SetMetadata: map[string]string{advanceRequestField: "true"},
	})
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(claimTimeout); time.Now().Before(deadline); {
		if err := sleep(ctx, generationInterval/4); err != nil {
			return err
		}
		if current, err := c.verifyGeneration(ctx); err != nil || current.Version != requested.Version {
			return err
		}
	}
	return c.advanceGeneration(ctx)
}

// generationState connects the requests of a process with SyncGeneration.
type generationState struct {
	// hasChange is set if a blob has been stored since the last advance began.
	hasChange atomic.Bool
	// isStale is set while the last check has found the directory outdated.
	isStale atomic.Bool
}

// recordChange follows the storing of a blob. No record may refer to the blob if it fails.
func (s *generationState) recordChange() error {
	if s.isStale.Load() {
		return ErrStaleDirectory
	}
	s.hasChange.Store(true)
	return nil
}

// SyncGeneration makes every copy stale that lacks a blob which this process has stored before the call. It returns
// ErrStaleDirectory if the directory is stale itself, and later writes then fail. Of two equal copies, the first to advance wins.
func (c *Catalog) SyncGeneration(ctx context.Context) (err error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	record, err := c.verifyGeneration(ctx)
	if err == nil && (c.generation.hasChange.Swap(false) || record.UserMetadata[advanceRequestField] != "") {
		if err = c.advanceGeneration(ctx); err != nil {
			c.generation.hasChange.Store(true)
		}
	}
	if isStale := errors.Is(err, ErrStaleDirectory); isStale || err == nil {
		c.generation.isStale.Store(isStale)
	}
	return err
}

func (c *Catalog) advanceGeneration(ctx context.Context) error {
	// After one conflict, the winner's marker may be older than the call. After two it is not, because the
	// second winner has read the first one's record. So several processes need no lock, and none starves.
	const maxConflictCount = 2
	for conflictCount := 0; ; conflictCount++ {
		record, err := c.verifyGeneration(ctx)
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
	marker := blobstore.NewMarker(c.metadata.GetClusterID(), baseVersion)
	if err := c.blobs.CreateMarker(marker); err != nil {
		return err
	}
	request := client.PutRequest{
		Bucket: settingsNamespace, Key: generationKey, Location: []byte(marker.Name), UserMetadata: map[string]string{identityField: c.blobs.GetIdentity()},
	}
	if request.IfAbsent = baseVersion == 0; !request.IfAbsent {
		request.IfVersion = &baseVersion
	}
	if _, err := c.metadata.Put(ctx, request); err != nil {
		return err
	}
	return c.blobs.RemoveEarlierMarkers(c.metadata.GetClusterID(), marker)
}
