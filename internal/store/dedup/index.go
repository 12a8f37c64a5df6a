package dedup

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

const (
	// shardCount keeps a rebuild, which blocks the lookups in its shard, short.
	shardCount = 256
	// The rest of a slot is the fingerprint. With 8 million records, one new request in 30 million
	// has that of another, and so costs the read of a blob.
	sequenceBits = 24
	sequenceMask = 1<<sequenceBits - 1
	slotBytes    = 8
	minSlotCount = 32
	// A rebuild keeps a shard's memory if its size is right within 1/resizeDivisor, so a steady load leaves no garbage.
	resizeDivisor = 16
)

// scratchPool has buffers for the live slots of one shard.
var scratchPool = sync.Pool{New: func() any { return new([]slot) }}

// fingerprintSeed keeps clients from choosing requests with equal fingerprints.
var fingerprintSeed = maphash.MakeSeed()

// fingerprint is a hash of a request. Its lowest bits select the shard, and a slot has those above
// sequenceBits, which are not all 0.
type fingerprint uint64

func (h requestHash) getFingerprint() fingerprint {
	return fingerprint(maphash.Comparable(fingerprintSeed, h) | 1<<sequenceBits)
}

// slot is 0, or a fingerprint above the low bits of a blob's sequence number.
type slot uint64

// index maps requests to the blobs that may have their records. It is safe for concurrent use.
//
// Expiry only moves the window. The slots of expired blobs stay until their shard is rebuilt, so a
// lookup reads about one cache line, whatever the number of time buckets.
type index struct {
	shards    [shardCount]shard
	window    sequenceWindow
	slotCount atomic.Int64
}

// shard is an open-addressing multiset.
type shard struct {
	mutex     sync.Mutex
	slots     []slot
	usedCount int
}

// sequenceWindow is the sequence numbers [first, next) of the blobs that have not expired.
type sequenceWindow struct{ first, next atomic.Uint64 }

// getLowestSequence returns the first sequence number from first on that s may refer to.
func (s slot) getLowestSequence(first uint64) uint64 { return first + (uint64(s)-first)&sequenceMask }

func (s *shard) getHome(content slot) int {
	home, _ := bits.Mul64(uint64(content)&^sequenceMask, uint64(len(s.slots)))
	return int(home)
}

func (s *shard) getNext(position int) int {
	if position++; position < len(s.slots) {
		return position
	}
	return 0
}

func (s *shard) addSlot(content slot) {
	position := s.getHome(content)
	for s.slots[position] != 0 {
		position = s.getNext(position)
	}
	s.slots[position] = content
	s.usedCount++
}

func (x *index) prefetchShard(f fingerprint) { prefetch.ForWrite(&x.shards[f%shardCount]) }

func (x *index) prefetchSlot(f fingerprint) {
	s := &x.shards[f%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.slots) > 0 {
		prefetch.ForWrite(&s.slots[s.getHome(slot(f))])
	}
}

// insert requires that sequence is in the window.
func (x *index) insert(f fingerprint, sequence uint64) {
	s := &x.shards[f%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedCount >= len(s.slots)*13/16 {
		x.rebuildShard(int(f % shardCount))
	}
	s.addSlot(slot(uint64(f)&^sequenceMask | sequence&sequenceMask))
}

// findSequences returns those of all blobs in the window that may have a record with f.
func (x *index) findSequences(f fingerprint) (sequences []uint64) {
	s := &x.shards[f%shardCount]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position := s.getHome(slot(f)); len(s.slots) > 0 && s.slots[position] != 0; position = s.getNext(position) {
		if content := s.slots[position]; (content^slot(f))>>sequenceBits == 0 {
			for sequence := content.getLowestSequence(x.window.first.Load()); sequence < x.window.next.Load(); sequence += 1 << sequenceBits {
				sequences = append(sequences, sequence)
			}
		}
	}
	return sequences
}

// rebuildShard drops the expired slots, and gives each other one about RecordBytes. It requires the shard's mutex.
func (x *index) rebuildShard(shardIndex int) {
	s, first, next := &x.shards[shardIndex], x.window.first.Load(), x.window.next.Load()
	scratch := scratchPool.Get().(*[]slot)
	defer scratchPool.Put(scratch)
	live := (*scratch)[:0]
	for _, content := range s.slots {
		if content != 0 && content.getLowestSequence(first) < next {
			live = append(live, content)
		}
	}
	// The shards start with different sizes, or they would all grow at the same moment.
	slotCount := max(len(live)*RecordBytes/slotBytes, minSlotCount+minSlotCount/2*shardIndex/shardCount)
	if growth := slotCount - len(s.slots); max(growth, -growth) > slotCount/resizeDivisor {
		x.slotCount.Add(int64(growth))
		s.slots = make([]slot, slotCount)
	} else {
		clear(s.slots)
	}
	s.usedCount, *scratch = 0, live
	for _, content := range live {
		s.addSlot(content)
	}
}

func (x *index) rebuildAll() {
	for shardIndex := range x.shards {
		x.shards[shardIndex].mutex.Lock()
		x.rebuildShard(shardIndex)
		x.shards[shardIndex].mutex.Unlock()
	}
}
