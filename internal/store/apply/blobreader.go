package apply

import (
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/dedup"
)

const (
	// maxRequestedBlobCount bounds the blobs that wait to be loaded. Further retries ask again.
	maxRequestedBlobCount = 256
	maxLoadedBlobBytes    = 2 << 20
	// loadedBlobOverheadBytes is that of an entry of the map and the queue.
	loadedBlobOverheadBytes = 100
)

// blobReader gives an event loop the blobs of deduplication records. Most retries find theirs in a
// memtable or in the engine's cache. It is safe for concurrent use.
type blobReader struct {
	engine storage.Engine

	mutex sync.Mutex
	// requestedIDs has the blobs that tryRead has not found in memory.
	requestedIDs []dedup.BlobID
	// loaded keeps blobs for the next retry, which the engine's cache does not promise. loadedIDs has
	// its keys, oldest first.
	loaded      map[dedup.BlobID][]byte
	loadedIDs   []dedup.BlobID
	loadedBytes int
}

func encodeBlobKey(id dedup.BlobID) []byte {
	return encodeLocalKey(kindRequestBlob, id.Bucket, id.Number)
}

// tryRead implements dedup.BlobReader without waiting. A blob that it lacks is left to loadRequested.
func (r *blobReader) tryRead(id dedup.BlobID) (blob []byte, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if blob, isLoaded := r.loaded[id]; isLoaded {
		return blob, true
	}
	lookups := []storage.Lookup{{Key: encodeBlobKey(id)}}
	r.engine.TryGet(lookups, nil)
	if !lookups[0].IsDone && len(r.requestedIDs) < maxRequestedBlobCount && !slices.Contains(r.requestedIDs, id) {
		r.requestedIDs = append(r.requestedIDs, id)
	}
	return lookups[0].Value, lookups[0].IsDone
}

// read implements dedup.BlobReader, and may wait for the disk.
func (r *blobReader) read(id dedup.BlobID) (blob []byte, isKnown bool) {
	lookups := []storage.Lookup{{Key: encodeBlobKey(id)}}
	_, err := r.engine.Get(lookups, nil)
	return lookups[0].Value, err == nil
}

func (r *blobReader) loadRequested() error {
	for {
		r.mutex.Lock()
		ids := r.requestedIDs
		r.requestedIDs = nil
		r.mutex.Unlock()
		lookups := make([]storage.Lookup, len(ids))
		for index, id := range ids {
			lookups[index].Key = encodeBlobKey(id)
		}
		if _, err := r.engine.Get(lookups, nil); err != nil || len(ids) == 0 {
			return err
		}
		for index, id := range ids {
			r.keepBlob(id, lookups[index].Value)
		}
	}
}

// keepBlob copies blob.
func (r *blobReader) keepBlob(id dedup.BlobID, blob []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isLoaded := r.loaded[id]; isLoaded {
		return
	}
	for ; r.loadedBytes > maxLoadedBlobBytes; r.loadedIDs = r.loadedIDs[1:] {
		r.loadedBytes -= len(r.loaded[r.loadedIDs[0]]) + loadedBlobOverheadBytes
		delete(r.loaded, r.loadedIDs[0])
	}
	r.loaded[id], r.loadedIDs = slices.Clone(blob), append(r.loadedIDs, id)
	r.loadedBytes += len(blob) + loadedBlobOverheadBytes
}
