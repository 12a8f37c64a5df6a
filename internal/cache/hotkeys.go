package cache

import (
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// A key that has more than 1/keySlotCount of a loop's requests tends to keep its slot.
	keySlotCount = 256
	// A key with fewer samples may have had only as many requests.
	minKeySampleCount = 3
)

// keyCounter finds the most frequent keys among samples, in fixed memory. Each slot holds a majority vote
// among the keys that hash to it. The zero value is empty.
type keyCounter struct{ slots [keySlotCount]keySlot }

type keySlot struct {
	// name is BUCKET/KEY. Its memory is reused.
	name []byte
	hash uint64
	// lead is the samples of name less those of other keys. The counts start when name took the slot.
	lead, sampleCount int
	requestCount
}

// add accepts a target that aliases a message and has not been validated.
func (c *keyCounter) add(target method.Target, reads, writes uint64) {
	hash := xxh3.HashStringSeed(target.Key, xxh3.HashString(target.Bucket))
	slot := &c.slots[hash%keySlotCount]
	if slot.lead == 0 {
		*slot = keySlot{name: append(slot.name[:0], truncateName(target.Bucket)...), hash: hash}
		slot.name = append(append(slot.name, '/'), truncateName(target.Key)...)
	}
	if slot.hash != hash {
		slot.lead--
		return
	}
	slot.lead++
	slot.sampleCount++
	slot.reads += reads
	slot.writes += writes
}

// moveTo adds the frequent keys of c to counts, and empties c.
func (c *keyCounter) moveTo(counts *requestCounts) {
	for index := range c.slots {
		slot := &c.slots[index]
		if slot.sampleCount >= minKeySampleCount {
			counts.add(abbreviateName(slot.name), slot.reads, slot.writes)
		}
		*slot = keySlot{name: slot.name}
	}
}

// abbreviateName ends a name that truncateName would cut with an ellipsis, after a whole character.
func abbreviateName(name []byte) string {
	const ellipsis = "…"
	if len(name) <= keys.MaxAccountBytes {
		return string(name)
	}
	length := keys.MaxAccountBytes - len(ellipsis)
	for length > 0 && !utf8.RuneStart(name[length]) {
		length--
	}
	return string(name[:length]) + ellipsis
}
