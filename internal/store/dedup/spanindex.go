package dedup

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
)

// Group names the range of consecutive sections. It ends at the offset End in the sections of a batch.
type Group struct {
	// Range contains all keys of the sections, or is nil if none is known. It must be immutable.
	Range *wire.Descriptor
	End   int
}

// NewUnboundedRange returns a Group.Range that has all keys. Unlike nil, it keeps the key bounds of its sections apart from all others.
func NewUnboundedRange() *wire.Descriptor { return &wire.Descriptor{EndKey: []byte{0xff, 0xff}} }

// Partition groups sections whose range is not known, such as those that a boot loads. Their bounds are truncated, and the ranges
// may have changed since, so it only puts sections with near keys together, and claims nothing about their range.
type Partition struct {
	startKeys [][]byte
	// ranges has one more element than startKeys.
	ranges []*wire.Descriptor
}

// NewPartition takes ascending keys.
func NewPartition(startKeys [][]byte) *Partition {
	p := &Partition{startKeys: startKeys, ranges: make([]*wire.Descriptor, len(startKeys)+1)}
	for index := range p.ranges {
		p.ranges[index] = NewUnboundedRange()
	}
	return p
}

// GroupSections returns a group for each section of blob.
func (p *Partition) GroupSections(blob []byte) (groups []Group, err error) {
	offset := 0
	err = visitSections(blob, func(s section) error {
		offset += len(s.encoded)
		index := sort.Search(len(p.startKeys), func(index int) bool { return bytes.Compare(p.startKeys[index], s.minKeyPrefix) > 0 })
		groups = append(groups, Group{p.ranges[index], offset})
		return nil
	})
	return groups, err
}

// SpanIndex finds the blobs that may have records for a span, so that a snapshot reads no others. The zero
// value is empty. It is safe for concurrent use.
type SpanIndex struct {
	mutex sync.Mutex
	// buckets is in ascending order.
	buckets []indexedBucket
}

type indexedBucket struct {
	number uint64
	ranges map[*wire.Descriptor]*indexedRange
}

// indexedRange has the key bounds and the blobs of one descriptor's sections in one bucket. The descriptor alone
// would select the old prefixes of a flood's range, and the bounds alone those of its neighbours, because they are truncated.
type indexedRange struct {
	keyBounds
	blobNumbers []uint32
	// lastNumber repeats the last of blobNumbers. The arrays back the slices, so that a section costs one CPU cache miss.
	lastNumber             uint32
	numberStorage          [16]uint32
	minStorage, maxStorage [6 * boundBytesPerRecord]byte
}

// keyBounds has prefixes of a lowest and a highest key.
type keyBounds struct{ minKeyPrefix, maxKeyPrefix []byte }

// mayOverlap reports whether a key within b can be in [start, end).
func (b keyBounds) mayOverlap(start, end []byte) bool {
	return bytes.Compare(b.minKeyPrefix, end) < 0 && bytes.Compare(truncateKey(start, len(b.maxKeyPrefix)), b.maxKeyPrefix) <= 0
}

// extend widens b, which owns its memory, to include other.
func (b *keyBounds) extend(other keyBounds) {
	if bytes.Compare(other.minKeyPrefix, b.minKeyPrefix) < 0 {
		b.minKeyPrefix = append(b.minKeyPrefix[:0], other.minKeyPrefix...)
	}
	// A shorter prefix admits all keys that a continuation of it does.
	order := bytes.Compare(truncateKey(other.maxKeyPrefix, len(b.maxKeyPrefix)), truncateKey(b.maxKeyPrefix, len(other.maxKeyPrefix)))
	if order > 0 || order == 0 && len(other.maxKeyPrefix) < len(b.maxKeyPrefix) {
		b.maxKeyPrefix = append(b.maxKeyPrefix[:0], other.maxKeyPrefix...)
	}
}

// Add indexes blobs, whose concatenated sections groups divides. Sections after the last group have no range.
func (x *SpanIndex) Add(blobs []Blob, groups []Group) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.buckets) > 0 {
		for _, group := range groups {
			if r := x.buckets[len(x.buckets)-1].ranges[group.Range]; r != nil {
				prefetch.ForWrite(r)
			}
		}
	}
	offset := 0
	for _, blob := range blobs {
		err := visitSections(blob.Sections, func(s section) error {
			for len(groups) > 0 && groups[0].End <= offset {
				groups = groups[1:]
			}
			offset += len(s.encoded)
			var d *wire.Descriptor
			if len(groups) > 0 {
				d = groups[0].Range
			}
			x.addSection(blob.ID, d, s.keyBounds)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addSection requires that id is in the newest bucket or above it.
func (x *SpanIndex) addSection(id BlobID, d *wire.Descriptor, bounds keyBounds) {
	if len(x.buckets) == 0 || x.buckets[len(x.buckets)-1].number != id.Bucket {
		x.buckets = append(x.buckets, indexedBucket{id.Bucket, map[*wire.Descriptor]*indexedRange{}})
	}
	ranges := x.buckets[len(x.buckets)-1].ranges
	r := ranges[d]
	if r == nil {
		r = &indexedRange{}
		r.keyBounds = keyBounds{append(r.minStorage[:0], bounds.minKeyPrefix...), append(r.maxStorage[:0], bounds.maxKeyPrefix...)}
		r.blobNumbers = r.numberStorage[:0]
		ranges[d] = r
	}
	r.extend(bounds)
	if len(r.blobNumbers) == 0 || r.lastNumber != uint32(id.Number) {
		r.blobNumbers, r.lastNumber = append(r.blobNumbers, uint32(id.Number)), uint32(id.Number)
	}
}

// Find returns, in ascending order, the blobs that may have a record for a key in [start, end).
func (x *SpanIndex) Find(start, end []byte) (ids []BlobID) {
	// Commits wait for the mutex, so only slices are copied under it. Their elements never change.
	type match struct {
		bucket  uint64
		numbers []uint32
	}
	var matches []match
	x.mutex.Lock()
	for _, b := range x.buckets {
		for d, r := range b.ranges {
			if r.mayOverlap(start, end) && (d == nil || bytes.Compare(d.StartKey, end) < 0 && bytes.Compare(start, d.EndKey) < 0) {
				matches = append(matches, match{b.number, r.blobNumbers})
			}
		}
	}
	x.mutex.Unlock()
	for _, m := range matches {
		for _, number := range m.numbers {
			ids = append(ids, BlobID{m.bucket, uint64(number)})
		}
	}
	slices.SortFunc(ids, func(a, b BlobID) int { return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Number, b.Number)) })
	return slices.Compact(ids)
}

// RemoveBucketsBefore forgets the blobs of evicted buckets.
func (x *SpanIndex) RemoveBucketsBefore(number uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.buckets = slices.DeleteFunc(x.buckets, func(b indexedBucket) bool { return b.number < number })
}
