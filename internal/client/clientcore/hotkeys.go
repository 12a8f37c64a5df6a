package clientcore

import "time"

const (
	hotKeySlotCount = 64
	hotKeyHalfLife  = 100 * time.Millisecond
	// hotKeyCount is the count at which a key gains a cache. With the half-life above, one client
	// reaches it by reading the key about 160 times per second.
	hotKeyCount = 16
	// maxHotKeyCaches bounds the fills that one write to a hot key causes.
	maxHotKeyCaches = 16
)

// hotKeyDetector finds the keys that one client reads most. Each slot runs a majority vote among
// the keys that hash to it, so cold keys cancel each other out.
type hotKeyDetector struct {
	slots     [hotKeySlotCount]hotKeySlot
	decayedAt time.Duration
}

type hotKeySlot struct{ fingerprint, count uint32 }

// recordRead returns the number of caches over which reads of the key should be spread.
func (d *hotKeyDetector) recordRead(keyHash uint64, now time.Duration) (cacheCount int) {
	if halfLives := int64((now - d.decayedAt) / hotKeyHalfLife); halfLives > 0 {
		d.decayedAt += time.Duration(halfLives) * hotKeyHalfLife
		for index := range d.slots {
			d.slots[index].count >>= halfLives
		}
	}
	slot, fingerprint := &d.slots[keyHash%hotKeySlotCount], uint32(keyHash>>32)
	if slot.fingerprint != fingerprint && slot.count > 0 {
		slot.count--
		return 1
	}
	slot.fingerprint = fingerprint
	slot.count++
	return min(1+int(slot.count/hotKeyCount), maxHotKeyCaches)
}
