package entrytable

import (
	"bytes"
	"sync"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	maxFrequency = 3
	// Eviction takes from the probation queue while it has over 1/probationDivisor of the blocks.
	probationDivisor = 10
	// reservedBlockCount blocks stay free for the records that eviction moves.
	reservedBlockCount = 2
	// maxEvictionSteps bounds the latency of one insertion. If that many records in a row deserve
	// to stay, the new entry is dropped, and the next insertion continues from there.
	maxEvictionSteps = 512
	// Eviction takes one record per entriesPerEvictedRecord at a time, up to maxEvictionBatch, so that
	// their cache misses overlap.
	entriesPerEvictedRecord = 256
	maxEvictionBatch        = 16
)

// shard is an independent S3-FIFO cache. mutex guards all fields and the shard's records.
// It fills three cache lines, and a lookup reads only the first.
type shard struct {
	mutex sync.Mutex
	index index // has one slot for each record that is not marked noQueue
	pool  blockPool

	queues     [noQueue]queue
	maxEntries int
	// ghosts is a direct-mapped table of fingerprints of entries that were evicted on probation.
	// The first eviction allocates it, with one cell per entry.
	ghosts        []uint16
	evictionCount int64
	_             [8]byte
}

func (s *shard) initialize(memory *arena, blockCount, maxEntries int) {
	s.index = index{slots: make([]slot, initialSlotCount)}
	s.pool = blockPool{arena: memory, availableCount: blockCount}
	s.queues, s.ghosts, s.maxEntries = [noQueue]queue{}, nil, maxEntries
}

// findRecord returns the record of key and the index of its slot, or nil.
func (s *shard) findRecord(hash uint32, key []byte) (slotIndex int, found *record) {
	for i := s.index.getInitialIndex(newSlot(hash, 0)); s.index.slots[i] != 0; i = s.index.wrap(i + 1) {
		if candidate := s.index.slots[i]; candidate.hasHash(hash) {
			if r := s.pool.arena.getRecord(candidate.getAddress()); bytes.Equal(r.getKey(), key) {
				return i, r
			}
		}
	}
	return 0, nil
}

// prefetchRecord prefetches the first record that findRecord would read.
func (s *shard) prefetchRecord(hash uint32) {
	for i := s.index.getInitialIndex(newSlot(hash, 0)); s.index.slots[i] != 0; i = s.index.wrap(i + 1) {
		if candidate := s.index.slots[i]; candidate.hasHash(hash) {
			prefetch.BytesForRead(s.pool.arena.getRecord(candidate.getAddress()), typicalRecordBytes)
			return
		}
	}
}

// prefetchInsertion prefetches what storeEntry writes for a new key, apart from its slot.
func (s *shard) prefetchInsertion(hash uint32, sizeBytes int) {
	s.prefetchGhost(hash)
	if tail := s.queues[probationQueue].tail; tail.usedBytes > 0 && int(tail.usedBytes)+sizeBytes <= blockBytes {
		prefetch.BytesForWrite(s.pool.arena.getRecord(tail.getEnd()), sizeBytes)
	}
}

func (s *shard) storeEntry(hash uint32, key []byte, entry Entry) {
	sizeBytes := getRecordSize(len(key), len(entry.Value))
	header := record{hash: hash, sizeBytes: uint16(sizeBytes), keyBytes: uint16(len(key))}
	switch slotIndex, old := s.findRecord(hash, key); {
	case old == nil:
		if s.removeGhost(hash) {
			header.queue = mainQueue
		}
	case old.getTag() == entry.Tag && old.position >= entry.Position:
		return
	case sizeBytes <= int(old.sizeBytes):
		old.setEntry(entry)
		return
	default:
		header.queue, header.frequency = old.queue, old.frequency
		old.queue = noQueue
		s.index.deleteSlot(slotIndex)
	}
	if sizeBytes > blockBytes || !s.evictUntilFree() {
		return
	}
	at, _ := s.queues[header.queue].pushRecord(&s.pool, sizeBytes)
	r := s.pool.arena.getRecord(at)
	*r = header
	copy(r.getKey(), key)
	r.setEntry(entry)
	s.index.insertSlot(newSlot(hash, at), s.pool.arena)
}

// evictUntilFree reports whether the shard can now take one more record of any size.
func (s *shard) evictUntilFree() bool {
	for stepCount := 0; s.index.count >= s.maxEntries || s.pool.availableCount <= reservedBlockCount; {
		probationBlocks := s.queues[probationQueue].countBlocks()
		totalBlocks := probationBlocks + s.queues[mainQueue].countBlocks()
		switch {
		case stepCount >= maxEvictionSteps || totalBlocks == 0:
			return false
		case probationBlocks*probationDivisor > totalBlocks:
			stepCount += s.processHeads(&s.queues[probationQueue])
		default:
			stepCount += s.processHeads(&s.queues[mainQueue])
		}
	}
	return true
}

// processHeads processes a batch of records from the oldest block of q, and returns their count.
func (s *shard) processHeads(q *queue) (count int) {
	maxCount := min(1+s.index.count/entriesPerEvictedRecord, maxEvictionBatch)
	at, remainingBytes := q.getHead()
	prefetch.BytesForRead(s.pool.arena.getRecord(at), min(remainingBytes, maxCount*typicalRecordBytes))
	for offset := 0; offset < remainingBytes && count < maxCount; count++ {
		r := s.pool.arena.getRecord(at.add(offset))
		s.index.prefetchSlots(r.hash)
		s.prefetchGhost(r.hash)
		offset += int(r.sizeBytes)
	}
	for range count {
		s.processHead(q)
	}
	return count
}

// processHead pops the oldest record of q, and either moves it to the main queue or evicts it.
func (s *shard) processHead(q *queue) {
	at, _ := q.getHead()
	head := s.pool.arena.getRecord(at)
	defer q.popRecord(&s.pool, int(head.sizeBytes))
	if head.queue == noQueue {
		return
	}
	headSlot := newSlot(head.hash, at)
	slotIndex := s.index.findSlot(headSlot, headSlot)
	if head.frequency > 0 {
		sizeBytes := getRecordSize(int(head.keyBytes), int(head.valueBytes))
		if newAddress, ok := s.queues[mainQueue].pushRecord(&s.pool, sizeBytes); ok {
			moved := s.pool.arena.getRecord(newAddress)
			moved.sizeBytes = uint16(sizeBytes)
			copy(moved.getBytes(), head.getBytes())
			moved.sizeBytes, moved.frequency, moved.queue = uint16(sizeBytes), head.frequency-1, mainQueue
			s.index.slots[slotIndex] = newSlot(head.hash, newAddress)
			return
		}
	}
	if head.queue == probationQueue {
		s.addGhost(head.hash)
	}
	s.index.deleteSlot(slotIndex)
	s.evictionCount++
}

func (s *shard) addGhost(hash uint32) {
	if s.ghosts == nil {
		s.ghosts = make([]uint16, s.index.count)
	}
	cell, fingerprint := s.locateGhost(hash)
	*cell = fingerprint
}

// removeGhost reports whether hash was in the ghost table.
func (s *shard) removeGhost(hash uint32) bool {
	if s.ghosts == nil {
		return false
	}
	cell, fingerprint := s.locateGhost(hash)
	if *cell != fingerprint {
		return false
	}
	*cell = 0
	return true
}

func (s *shard) prefetchGhost(hash uint32) {
	if s.ghosts != nil {
		cell, _ := s.locateGhost(hash)
		prefetch.ForWrite(cell)
	}
}

// locateGhost picks the cell by the upper bits of hash. The fingerprint is never 0.
func (s *shard) locateGhost(hash uint32) (cell *uint16, fingerprint uint16) {
	return &s.ghosts[uint64(hash)*uint64(len(s.ghosts))>>32], max(1, uint16(hash))
}
