package dedup

import (
	"bytes"
	"math/bits"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	recordsPerChunk = 64
	minSlotCount    = 16
)

type requestHash struct{ high, low uint64 }

func getRequestHash(write *wire.Write) requestHash {
	return requestHash{high: write.RequestHashHigh, low: write.RequestHashLow}
}

// getFingerprint returns the bits that a slot stores. They also select the first slot to probe,
// so a rebuild reads no record. They are never 0.
func (h requestHash) getFingerprint() uint32 { return uint32(h.low) | 1<<31 }

// record is the first result of one request.
type record struct {
	hash                    requestHash
	payloadHash             uint64
	version                 uint64
	modifiedUnixNanoseconds int64
	code                    wire.Code
	// previousEnd is the offset in chunk.previousValues at which the record's previous value ends.
	// The value starts where that of the preceding record ends.
	previousEnd uint32
}

// chunk starts with its only pointer, so the garbage collector scans none of its records.
type chunk struct {
	previousValues []byte
	records        [recordsPerChunk]record
}

// slot is an entry of the hash index. The fingerprint of an empty slot is 0.
type slot struct {
	fingerprint uint32
	sequence    uint32
}

// shard is a FIFO queue of records with an open-addressing index.
//
// Eviction advances firstSequence and does not touch the index: a slot that refers to an evicted
// record is skipped, and dropped by the next rebuild. A lookup of a new request therefore reads
// about one cache line, regardless of the number of time buckets.
type shard struct {
	mutex sync.Mutex
	// Records have the sequence numbers [firstSequence, nextSequence), modulo 2^32.
	firstSequence, nextSequence uint32
	// chunks[0] contains firstSequence.
	chunks []*chunk
	// lastChunk is the last element of chunks, which it spares a cache miss, or has no free record.
	lastChunk *chunk
	// slots has a power-of-two length, and at most three quarters of it are used.
	slots         []slot
	usedSlotCount int
}

func (s *shard) isLive(sequence uint32) bool {
	return sequence-s.firstSequence < s.nextSequence-s.firstSequence
}

// locateRecord returns the chunk of a live record and its index in that chunk.
func (s *shard) locateRecord(sequence uint32) (*chunk, uint32) {
	offset := sequence - s.firstSequence + s.firstSequence%recordsPerChunk
	return s.chunks[offset/recordsPerChunk], sequence % recordsPerChunk
}

// findSlot returns the slot of hash, or the empty slot that ends its probe sequence.
func (s *shard) findSlot(hash requestHash) *slot {
	fingerprint, mask := hash.getFingerprint(), uint32(len(s.slots)-1)
	for index := fingerprint & mask; ; index = (index + 1) & mask {
		candidate := &s.slots[index]
		if candidate.fingerprint == 0 {
			return candidate
		}
		if candidate.fingerprint == fingerprint && s.isLive(candidate.sequence) {
			if c, recordIndex := s.locateRecord(candidate.sequence); c.records[recordIndex].hash == hash {
				return candidate
			}
		}
	}
}

// prefetchFor starts loading what a lookup of hash reads, and what an insertion writes too.
func (s *shard) prefetchFor(hash requestHash, isInsertion bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.slots) == 0 {
		return
	}
	home := &s.slots[hash.getFingerprint()&uint32(len(s.slots)-1)]
	if !isInsertion {
		prefetch.ForRead(home)
		return
	}
	prefetch.ForWrite(home)
	prefetch.ForWrite(&s.lastChunk.previousValues)
	prefetch.ForWrite(&s.lastChunk.records[s.nextSequence%recordsPerChunk])
}

// findRecord returns the newest record of hash, with previousEnd cleared, and a copy of its
// previous value.
func (s *shard) findRecord(hash requestHash) (r record, previous []byte, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.slots) == 0 {
		return record{}, nil, false
	}
	found := s.findSlot(hash)
	if found.fingerprint == 0 {
		return record{}, nil, false
	}
	c, index := s.locateRecord(found.sequence)
	var previousStart uint32
	if index > 0 {
		previousStart = c.records[index-1].previousEnd
	}
	r = c.records[index]
	if previousStart < r.previousEnd {
		previous = bytes.Clone(c.previousValues[previousStart:r.previousEnd])
	}
	r.previousEnd = 0
	return r, previous, true
}

// insertRecord adds r, which supersedes any record with the same hash.
func (s *shard) insertRecord(r record, previous []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedSlotCount >= len(s.slots)/4*3 {
		s.rebuildIndex()
	}
	target := s.findSlot(r.hash)
	if target.fingerprint == 0 {
		s.usedSlotCount++
	}
	*target = slot{fingerprint: r.hash.getFingerprint(), sequence: s.nextSequence}

	if s.nextSequence%recordsPerChunk == 0 {
		s.lastChunk = new(chunk)
		s.chunks = append(s.chunks, s.lastChunk)
	}
	c := s.lastChunk
	c.previousValues = append(c.previousValues, previous...)
	r.previousEnd = uint32(len(c.previousValues))
	c.records[s.nextSequence%recordsPerChunk] = r
	s.nextSequence++
}

// rebuildIndex replaces the index with one that has only live slots and is at most half full.
func (s *shard) rebuildIndex() {
	oldSlots := s.slots
	s.slots = make([]slot, max(minSlotCount, 2<<bits.Len32(s.nextSequence-s.firstSequence)))
	s.usedSlotCount = 0
	mask := uint32(len(s.slots) - 1)
	for _, old := range oldSlots {
		if old.fingerprint == 0 || !s.isLive(old.sequence) {
			continue
		}
		index := old.fingerprint & mask
		for s.slots[index].fingerprint != 0 {
			index = (index + 1) & mask
		}
		s.slots[index] = old
		s.usedSlotCount++
	}
}

func (s *shard) getNextSequence() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextSequence
}

func (s *shard) countRecordsBefore(endSequence uint32) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(endSequence - s.firstSequence)
}

// addDigestsBefore adds the records that precede endSequence to digests.
func (s *shard) addDigestsBefore(endSequence uint32, digests digestSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sequence := s.firstSequence; sequence != endSequence; sequence++ {
		c, index := s.locateRecord(sequence)
		digest := c.records[index].hash.getDigest()
		*digests.findSlot(digest) = digest
	}
}

// evictBefore drops the records that precede sequence.
func (s *shard) evictBefore(sequence uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunkCount := (sequence - s.firstSequence + s.firstSequence%recordsPerChunk) / recordsPerChunk
	clear(s.chunks[:chunkCount])
	s.chunks, s.firstSequence = s.chunks[chunkCount:], sequence
	if s.firstSequence == s.nextSequence {
		s.slots, s.usedSlotCount = nil, 0
	}
}
