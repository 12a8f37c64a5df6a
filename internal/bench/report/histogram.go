package report

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"
)

const (
	// subBucketBits gives each power of two 64 buckets, so a quantile is at most 1.6% too high.
	subBucketBits  = 6
	maxBucketCount = (64 - subBucketBits + 1) << subBucketBits
)

// Histogram counts durations in log-linear buckets of microseconds. The zero value is empty. It
// grows only to its highest bucket, so a run can keep one per class, operation and second.
type Histogram struct {
	counts []uint64
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) {
	microseconds := uint64(max(0, duration.Microseconds()))
	shift := max(0, bits.Len64(microseconds)-subBucketBits-1)
	h.addToBucket(shift<<subBucketBits+int(microseconds>>shift), 1)
}

func (h *Histogram) addToBucket(index int, count uint64) {
	if index >= len(h.counts) {
		h.counts = append(h.counts, make([]uint64, index+1-len(h.counts))...)
	}
	h.counts[index] += count
}

// Add adds the durations of other.
func (h *Histogram) Add(other *Histogram) {
	for index := len(other.counts) - 1; index >= 0; index-- {
		h.addToBucket(index, other.counts[index])
	}
}

// Reset empties the histogram and keeps its memory.
func (h *Histogram) Reset() { h.counts = h.counts[:0] }

// GetMilliseconds returns the upper bound of the bucket that holds the given quantile, or 0 if
// the histogram is empty.
func (h *Histogram) GetMilliseconds(quantile float64) float64 {
	var total, cumulative uint64
	for _, count := range h.counts {
		total += count
	}
	rank := max(1, uint64(math.Ceil(quantile*float64(total))))
	for index, count := range h.counts {
		if cumulative += count; cumulative >= rank {
			shift := max(0, index>>subBucketBits-1)
			return float64(uint64(index-shift<<subBucketBits+1)<<shift) / 1000
		}
	}
	return 0
}

// MarshalJSON encodes the buckets that are not empty as a flat array: index, count, index, count.
func (h Histogram) MarshalJSON() ([]byte, error) {
	pairs := []uint64{}
	for index, count := range h.counts {
		if count > 0 {
			pairs = append(pairs, uint64(index), count)
		}
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var pairs []uint64
	if err := json.Unmarshal(data, &pairs); err != nil {
		return err
	}
	h.Reset()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if len(pairs) == 1 || pairs[0] >= maxBucketCount {
			return fmt.Errorf("histogram bucket %d is out of range or has no count", pairs[0])
		}
		h.addToBucket(int(pairs[0]), pairs[1])
	}
	return nil
}
