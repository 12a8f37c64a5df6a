package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// generationKey is the record of settingsNamespace that tells the directory from its copies. Its location
// names a marker, which was created after every change of the directory on which a record relies.
const generationKey = "generation"

// ErrStaleDirectory means that blobs were written in another copy of the directory.
var ErrStaleDirectory = errors.New("the object directory is an outdated copy: the cluster has since written to another")

// readGeneration returns a record with version 0 if no generation exists.
func (c *Catalog) readGeneration(ctx context.Context) (*client.Object, error) {
	record, err := keyspace{catalog: c, namespace: settingsNamespace}.readRecord(ctx, generationKey)
	if errors.Is(err, client.ErrNotFound) {
		return &client.Object{}, nil
	}
	return record, err
}

// verifyGeneration returns the version of a generation that was current during the call, or
// ErrStaleDirectory if the directory does not have it.
func (c *Catalog) verifyGeneration(ctx context.Context) (version uint64, err error) {
	for {
		record, err := c.readGeneration(ctx)
		if err != nil || record.Version == 0 {
			return 0, err
		}
		if record.Version == version {
			return 0, ErrStaleDirectory // A marker is removed only after its record is replaced.
		}
		version = record.Version
		markers, err := c.blobs.ListMarkers(c.metadata.GetClusterID())
		// The creator of a marker has verified its base version in this directory.
		if err != nil || slices.ContainsFunc(markers, func(marker blobstore.Marker) bool {
			return marker.Name == string(record.Location) || marker.BaseVersion >= version
		}) {
			return version, err
		}
	}
}

// advanceGeneration makes every copy stale that lacks a change of the directory from before the call. It
// returns ErrStaleDirectory if the directory is stale itself. Of two equal copies, the first to advance wins.
func (c *Catalog) advanceGeneration() error {
	q := &c.advances
	q.mutex.Lock()
	if q.joinNext == nil {
		ctx, cancel := withTimeout(context.Background()) // The running advance has an earlier deadline.
		q.joinNext = sync.OnceValue(func() error {
			defer cancel()
			q.runMutex.Lock()
			defer q.runMutex.Unlock()
			q.mutex.Lock()
			q.joinNext = nil
			q.mutex.Unlock()
			return c.executeAdvance(ctx)
		})
	}
	join := q.joinNext
	q.mutex.Unlock()
	return join()
}

// advanceQueue lets all calls that arrive during one advance share the next.
type advanceQueue struct {
	// runMutex is held during an advance.
	runMutex sync.Mutex
	mutex    sync.Mutex
	// joinNext, unless it is nil, returns the result of an advance that has not started yet.
	joinNext func() error
}

func (c *Catalog) executeAdvance(ctx context.Context) error {
	// After one conflict, the winner's marker may be older than the call. After two it is not, because the
	// second winner has read the first one's record. So several processes need no lock, and none starves.
	const maxConflictCount = 2
	for conflictCount := 0; ; conflictCount++ {
		version, err := c.verifyGeneration(ctx)
		if err != nil || conflictCount == maxConflictCount {
			return err
		}
		if err := c.replaceGeneration(ctx, version); !errors.Is(err, client.ErrFailedPrecondition) {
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
	request := client.PutRequest{Bucket: settingsNamespace, Key: generationKey, Location: []byte(marker.Name)}
	if request.IfAbsent = baseVersion == 0; !request.IfAbsent {
		request.IfVersion = &baseVersion
	}
	if _, err := c.metadata.Put(ctx, request); err != nil {
		return err
	}
	return c.blobs.RemoveEarlierMarkers(c.metadata.GetClusterID(), marker)
}
