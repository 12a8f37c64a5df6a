package importhistory

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// These give 0.24% false positives for up to 16,384 buckets. Every replica must use the same probes.
const (
	filterBytesPerBucket, filterProbeCount = 2, 4
	minFilterBytes, maxFilterBytes         = 64, maxBytes / 8
)

// HashBucket returns the hash of the bucket of storageKey, for [NewBucketFilter].
func HashBucket(storageKey []byte) uint64 {
	bucket, _ := keys.Decode(storageKey)
	return xxh3.Hash(bucket)
}

// NewBucketFilter returns a wire.LoadedSpan.BucketFilter that accepts the buckets with hashes.
func NewBucketFilter(hashes []uint64) []byte {
	byteCount := minFilterBytes // It stays a power of two, for shrinkFilters.
	for byteCount < min(filterBytesPerBucket*len(hashes), maxFilterBytes) {
		byteCount *= 2
	}
	filter := make([]byte, byteCount)
	for _, hash := range hashes {
		for probe := range filterProbeCount {
			index, mask := locateBit(filter, hash, probe)
			filter[index] |= mask
		}
	}
	return filter
}

// shrinkFilters halves the largest filters of history until it fits in maxBytes, so that no filter displaces an
// input. A smaller filter accepts every bucket that the larger one did.
func shrinkFilters(history *wire.ImportHistory) {
	for history.SizeVT() > maxBytes {
		largest := slices.MaxFunc(history.Spans, func(a, b *wire.LoadedSpan) int { return cmp.Compare(len(a.BucketFilter), len(b.BucketFilter)) })
		filter, shrunk := largest.BucketFilter, NewSpan(largest.Run, largest.Kind, getSpan(largest))
		if len(filter) == 0 {
			return
		}
		if len(filter)%2 == 0 {
			shrunk.BucketFilter = make([]byte, len(filter)/2)
			for index, bits := range filter {
				shrunk.BucketFilter[index%len(shrunk.BucketFilter)] |= bits
			}
		}
		history.Spans[slices.Index(history.Spans, largest)] = shrunk
	}
}

// mayHaveBucket reports whether filter, which may be empty, accepts the bucket of storageKey.
func mayHaveBucket(filter, storageKey []byte) bool {
	hash := HashBucket(storageKey)
	for probe := 0; probe < filterProbeCount && len(filter) > 0; probe++ {
		if index, mask := locateBit(filter, hash, probe); filter[index]&mask == 0 {
			return false
		}
	}
	return true
}

func locateBit(filter []byte, hash uint64, probe int) (index uint64, mask byte) {
	bit := (hash>>32 + uint64(probe)*uint64(uint32(hash)|1)) % uint64(8*len(filter))
	return bit / 8, 1 << (bit % 8)
}
