package witness

import (
	"math/bits"

	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// table holds the bounds of the keys of one tag. No operation lowers the bound of a key below the
// position of its last recorded write.
//
// It grows and shrinks by linear hashing, one page at a time, because rehashing a large table at
// once would stall every commit that waits for this witness. Without pages it is a single version
// for the whole range.
type table struct {
	floor       routing.Position
	maxPosition routing.Position

	arena *arena
	// pages holds bucketCount buckets. Only the last page can be partly used.
	pages       []uint32
	bucketCount uint32
	wayCount    int
	codec       positionCodec
}

// getBound returns the bound of a key, or maxPosition for the hash 0.
func (t *table) getBound(keyHash uint64) routing.Position {
	if keyHash == 0 || t.bucketCount == 0 {
		return t.maxPosition
	}
	fingerprint := uint32(keyHash)
	return max(t.floor, t.codec.decode(t.findBucket(fingerprint).getBound(fingerprint)))
}

// prefetchPageIndex prefetches what prefetchBucket reads.
func (t *table) prefetchPageIndex(keyHash uint64) {
	if t.bucketCount > 0 {
		prefetch.ForRead(&t.pages[t.getBucketIndex(uint32(keyHash))/bucketsPerPage])
	}
}

func (t *table) prefetchBucket(keyHash uint64) {
	if t.bucketCount > 0 {
		prefetch.ForRead(t.findBucket(uint32(keyHash)))
	}
}

func (t *table) raiseFloor(position routing.Position) {
	t.floor, t.maxPosition = max(t.floor, position), max(t.maxPosition, position)
}

// recordWrite raises the bound of a key, and reports whether that raised the bound of other keys.
func (t *table) recordWrite(keyHash uint64, position routing.Position) (hasEvicted bool) {
	if t.codec.isExhausted() {
		t.releasePages()
	}
	if t.bucketCount == 0 {
		t.raiseFloor(position)
		return true
	}
	t.maxPosition = max(t.maxPosition, position)
	fingerprint := uint32(keyHash)
	return t.findBucket(fingerprint).raiseBound(fingerprint, t.codec.encode(position), t.wayCount)
}

// addPage takes a page from the arena and uses it, up to a total of maxBucketCount buckets.
func (t *table) addPage(maxBucketCount uint32) {
	t.pages = append(t.pages, t.arena.allocatePage())
	newCount := min(maxBucketCount, t.bucketCount+bucketsPerPage)
	for index := max(1, t.bucketCount); index < newCount; index++ {
		bit := getHighestBit(index)
		t.getBucket(index-bit).splitInto(t.getBucket(index), bit)
	}
	t.bucketCount = newCount
}

// removePage returns the last page to the arena.
func (t *table) removePage() {
	last := len(t.pages) - 1
	if last == 0 {
		t.releasePages()
		return
	}
	for t.bucketCount > uint32(last)*bucketsPerPage {
		t.bucketCount--
		index := t.bucketCount
		t.getBucket(index-getHighestBit(index)).mergeFrom(t.getBucket(index), t.wayCount)
	}
	t.arena.freePage(t.pages[last])
	t.pages = t.pages[:last]
}

// releasePages returns all pages to the arena.
func (t *table) releasePages() {
	for _, index := range t.pages {
		t.arena.freePage(index)
	}
	t.floor, t.pages, t.bucketCount, t.codec = t.maxPosition, nil, 0, positionCodec{}
}

func (t *table) findBucket(fingerprint uint32) *bucket {
	return t.getBucket(t.getBucketIndex(fingerprint))
}

func (t *table) getBucketIndex(fingerprint uint32) uint32 {
	bit := getHighestBit(t.bucketCount)
	index := fingerprint & (2*bit - 1)
	if index >= t.bucketCount {
		index -= bit // That bucket has not been split off yet.
	}
	return index
}

func (t *table) getBucket(index uint32) *bucket {
	return &t.arena.pages[t.pages[index/bucketsPerPage]][index%bucketsPerPage]
}

func getHighestBit(value uint32) uint32 { return 1 << (bits.Len32(value) - 1) }

// tableKey is a key in the table of a tag. state is nil if the tag has no table to use.
type tableKey struct {
	state   *tagState
	keyHash uint64
	// isTagEnded asks for a bound that ignores the split that ended the tag.
	isTagEnded bool
}

// prefetchBuckets overlaps the two dependent cache misses of each key with those of the others.
func prefetchBuckets(keys []tableKey) {
	for _, key := range keys {
		if key.state != nil {
			key.state.prefetchPageIndex(key.keyHash)
		}
	}
	for _, key := range keys {
		if key.state != nil {
			key.state.prefetchBucket(key.keyHash)
		}
	}
}
