package entrytable

import (
	"bytes"
	"sync"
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
)

// shard is an independent S3-FIFO cache. mutex guards all fields and the shard's records.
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
	s.index.insertSlot(newSlot(hash, at))
}

// evictUntilFree reports whether the shard can now take one more record of any size.
func (s *shard) evictUntilFree() bool {
	for step := 0; s.index.count >= s.maxEntries || s.pool.availableCount <= reservedBlockCount; step++ {
		probationBlocks := len(s.queues[probationQueue].blocks)
		totalBlocks := probationBlocks + len(s.queues[mainQueue].blocks)
		switch {
		case step == maxEvictionSteps || totalBlocks == 0:
			return false
		case probationBlocks*probationDivisor > totalBlocks:
			s.processHead(&s.queues[probationQueue])
		default:
			s.processHead(&s.queues[mainQueue])
		}
	}
	return true
}

// processHead pops the oldest record of q, and either moves it to the main queue or evicts it.
func (s *shard) processHead(q *queue) {
	at := q.getHead()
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

// locateGhost picks the cell by the upper bits of hash. The fingerprint is never 0.
func (s *shard) locateGhost(hash uint32) (cell *uint16, fingerprint uint16) {
	return &s.ghosts[uint64(hash)*uint64(len(s.ghosts))>>32], max(1, uint16(hash))
}
