package dedup

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// Above Table.MaxBytes, the oldest buckets are spilled: their records remain only in the caller's
// blobs, and the table keeps a digest of each request hash. A new write is still admitted from memory.
// A retry of a spilled request is refused as UNAVAILABLE until the caller has inserted its record again.

const (
	// SpilledRecordBytes is the memory of one spilled record: a digest in a set that is 80% full.
	SpilledRecordBytes = 10
	digestBytes        = 8
	// maxMissCount bounds the retries that wait for their records. Further ones repeat their lookup.
	maxMissCount = 1 << 14
)

// getDigest is never 0. A collision refuses a new write until the bucket expires.
func (h requestHash) getDigest() uint64 { return h.high ^ h.low | 1 }

// digestSet is an open-addressing set with at least one empty slot, which is 0.
type digestSet []uint64

func newDigestSet(count int) digestSet {
	return make(digestSet, count*SpilledRecordBytes/digestBytes+1)
}

// findSlot returns the slot of digest, or the empty slot that ends its probe sequence.
func (s digestSet) findSlot(digest uint64) *uint64 {
	index, _ := bits.Mul64(digest, uint64(len(s)))
	for s[index] != 0 && s[index] != digest {
		if index++; index == uint64(len(s)) {
			index = 0
		}
	}
	return &s[index]
}

// spillIndex finds the spilled bucket of a request, and collects the lookups that need its record.
type spillIndex struct {
	// buckets points to an immutable prefix of the table's closed buckets, or is nil. A bucket is
	// added before its records leave the shards, and removed after the history covers it.
	buckets   atomic.Pointer[[]*bucket]
	byteCount atomic.Int64

	mutex sync.Mutex
	// misses has the requests that were looked up since the last TakeMisses, with their bucket numbers.
	misses map[requestHash]uint64
}

func (s *spillIndex) getBuckets() []*bucket {
	if buckets := s.buckets.Load(); buckets != nil {
		return *buckets
	}
	return nil
}

func (s *spillIndex) addBucket(b *bucket) {
	s.buckets.Store(new(append(slices.Clip(s.getBuckets()), b)))
	s.byteCount.Add(int64(len(b.digests) * digestBytes))
}

func (s *spillIndex) removeOldestBucket() {
	buckets := s.getBuckets()
	s.buckets.Store(new(slices.Clone(buckets[1:])))
	s.byteCount.Add(-int64(len(buckets[0].digests) * digestBytes))
}

// requestRecord reports whether hash is in a spilled bucket, and then adds it to the misses.
func (s *spillIndex) requestRecord(hash requestHash) bool {
	for _, b := range slices.Backward(s.getBuckets()) {
		if *b.digests.findSlot(hash.getDigest()) != 0 {
			s.addMiss(hash, b.number)
			return true
		}
	}
	return false
}

func (s *spillIndex) addMiss(hash requestHash, bucketNumber uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.misses == nil {
		s.misses = map[requestHash]uint64{}
	}
	if len(s.misses) < maxMissCount {
		s.misses[hash] = bucketNumber
	}
}

// spillBuckets spills the oldest closed buckets while the table exceeds MaxBytes.
func (t *Table) spillBuckets() {
	for _, b := range t.closedBuckets[len(t.spilled.getBuckets()):] {
		if liveBytes, _ := t.GetMemoryUse(); t.MaxBytes == 0 || liveBytes <= t.MaxBytes {
			return
		}
		count := 0
		for index, endSequence := range b.endSequences {
			count += t.shards[index].countRecordsBefore(endSequence)
		}
		b.digests = newDigestSet(count)
		for index, endSequence := range b.endSequences {
			t.shards[index].addDigestsBefore(endSequence, b.digests)
		}
		t.spilled.addBucket(b)
		t.evictRecords(b)
	}
}

// Misses is a set of spilled requests that have been retried.
type Misses struct {
	// BucketNumbers has the buckets of their records, in ascending order.
	BucketNumbers []uint64
	hashes        map[requestHash]uint64
}

// TakeMisses returns the requests for which Lookup has returned UNAVAILABLE since the last call.
func (t *Table) TakeMisses() Misses {
	t.spilled.mutex.Lock()
	defer t.spilled.mutex.Unlock()
	misses := Misses{hashes: t.spilled.misses}
	t.spilled.misses = nil
	for _, number := range misses.hashes {
		if index, exists := slices.BinarySearch(misses.BucketNumbers, number); !exists {
			misses.BucketNumbers = slices.Insert(misses.BucketNumbers, index, number)
		}
	}
	return misses
}

// AppendRecords appends to output the sections of blob, reduced to the records of the misses.
func (m Misses) AppendRecords(output, blob []byte) ([]byte, error) {
	err := visitSections(blob, func(s section) error {
		selected := SectionBuilder{minKey: s.minKeyPrefix, maxKey: s.maxKeyPrefix, maxFirstSent: s.maxFirstSent}
		err := s.visitRecords(func(r record, previous []byte) {
			if _, isMiss := m.hashes[r.hash]; isMiss {
				selected.addRecord(r, previous)
			}
		})
		output = selected.Finish(output)
		return err
	})
	return output, err
}
