package dedup

import (
	"slices"
	"sync"
)

// BlobID identifies a blob that the caller has stored.
type BlobID struct{ Bucket, Number uint64 }

// blobDirectory maps the sequence numbers of the index, which start anew with each table, to blobs.
// Both ascend together within a bucket. It is safe for concurrent use.
type blobDirectory struct {
	mutex sync.Mutex
	// starts has the first blob of each bucket, in ascending order.
	starts []bucketStart
}

type bucketStart struct {
	BlobID
	sequence uint64
}

// addBlob extends window by id, which is above all earlier ones, and returns its sequence number.
func (d *blobDirectory) addBlob(id BlobID, window *sequenceWindow) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.starts) == 0 || d.starts[len(d.starts)-1].Bucket != id.Bucket {
		d.starts = append(d.starts, bucketStart{id, window.next.Load()})
	}
	start := d.starts[len(d.starts)-1]
	sequence := start.sequence + id.Number - start.Number
	window.next.Store(sequence + 1)
	return sequence
}

// findBlob returns false if the blob has expired.
func (d *blobDirectory) findBlob(sequence uint64) (id BlobID, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, start := range slices.Backward(d.starts) {
		if start.sequence <= sequence {
			return BlobID{start.Bucket, start.Number + sequence - start.sequence}, true
		}
	}
	return BlobID{}, false
}

// removeBucketsBefore also removes their blobs from window.
func (d *blobDirectory) removeBucketsBefore(bucketNumber uint64, window *sequenceWindow) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.starts = slices.DeleteFunc(d.starts, func(start bucketStart) bool { return start.Bucket < bucketNumber }); len(d.starts) > 0 {
		window.first.Store(d.starts[0].sequence)
	} else {
		window.first.Store(window.next.Load())
	}
}
