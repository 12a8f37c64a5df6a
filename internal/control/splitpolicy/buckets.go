package splitpolicy

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

const (
	// bucketSampleStride is the cost per sample. It is prime, so that few periodic access patterns alias with it.
	bucketSampleStride = 31
	// A bucket that has more than 1/bucketSlotCount of the samples is certain to hold a slot.
	bucketSlotCount = 6
	// A busy bucket has at least 1/busyBucketDivisor of the samples.
	busyBucketDivisor = 10
	// An evaluation halves the counts once there are minDecayingSampleCount samples.
	minDecayingSampleCount = 32
)

// bucketCounter finds the buckets with the most load on a range, by the Space-Saving algorithm.
type bucketCounter struct {
	remainingCost, sampleCount int
	slots                      []bucketSlot
}

type bucketSlot struct {
	name []byte
	// The bucket has at least count samples, and at most inheritedCount more.
	count, inheritedCount int
}

func (c *bucketCounter) recordOperation(key []byte, cost int) {
	if c.remainingCost -= cost; c.remainingCost < 0 {
		sampleCount := 1 + (-c.remainingCost-1)/bucketSampleStride
		c.remainingCost += sampleCount * bucketSampleStride
		c.addSamples(key, sampleCount)
	}
}

func (c *bucketCounter) addSamples(key []byte, sampleCount int) {
	if keys.IsSystem(key) {
		return
	}
	name, _ := keys.Decode(key)
	c.sampleCount += sampleCount
	var rarest *bucketSlot
	for index := range c.slots {
		slot := &c.slots[index]
		if bytes.Equal(slot.name, name) {
			slot.count += sampleCount
			return
		}
		if rarest == nil || slot.count+slot.inheritedCount < rarest.count+rarest.inheritedCount {
			rarest = slot
		}
	}
	if len(c.slots) < bucketSlotCount {
		c.slots = append(c.slots, bucketSlot{name: bytes.Clone(name), count: sampleCount})
	} else {
		*rarest = bucketSlot{name: append(rarest.name[:0], name...), count: sampleCount, inheritedCount: rarest.count + rarest.inheritedCount}
	}
}

func (c *bucketCounter) finishInterval(isIdle bool) {
	if isIdle {
		*c = bucketCounter{}
	} else if c.sampleCount >= minDecayingSampleCount {
		c.sampleCount /= 2
		for index := range c.slots {
			c.slots[index].count /= 2
			c.slots[index].inheritedCount /= 2
		}
	}
}

// ListBusyBuckets returns the buckets that have caused a tenth of the range's recent load, the busiest first.
func (t *Tracker) ListBusyBuckets() (names [][]byte) {
	slots := t.buckets.slots
	slices.SortStableFunc(slots, func(a, b bucketSlot) int { return cmp.Compare(b.count, a.count) })
	for _, slot := range slots {
		if slot.count > 1 && slot.count*busyBucketDivisor >= t.buckets.sampleCount {
			names = append(names, bytes.Clone(slot.name))
		}
	}
	return names
}
