package witness

// maxWays is the number of keys that fit in a cache line beside the floor.
const maxWays = 7

// bucket is one cache line of a table. It remembers the packed positions of the most recently written keys
// that hash to it, and an upper bound for all the others.
type bucket struct {
	// A fingerprint is the lower half of a key hash. It is meaningless while its packed position is 0.
	fingerprints [maxWays]uint32
	positions    [maxWays]packedPosition
	// floor is at least the packed position of every key that was evicted.
	floor packedPosition
	_     uint32
}

func (b *bucket) getBound(fingerprint uint32) packedPosition {
	bound := b.floor
	for i, stored := range &b.fingerprints {
		if stored == fingerprint {
			bound = max(bound, b.positions[i])
		}
	}
	return bound
}

// raiseBound raises the packed position of fingerprint within the first wayCount ways, and reports whether
// that evicted a key. The oldest key goes, which may be the new one.
func (b *bucket) raiseBound(fingerprint uint32, value packedPosition, wayCount int) (hasEvicted bool) {
	if value <= b.floor {
		return false
	}
	oldest := 0
	for i := range wayCount {
		if b.fingerprints[i] == fingerprint {
			b.positions[i] = max(b.positions[i], value)
			return false
		}
		if b.positions[i] < b.positions[oldest] {
			oldest = i
		}
	}
	evicted := min(value, b.positions[oldest])
	if value > evicted {
		b.fingerprints[oldest], b.positions[oldest] = fingerprint, value
	}
	b.floor = max(b.floor, evicted)
	return evicted != 0
}

// splitInto moves the keys whose fingerprint has bit set to target, which it overwrites.
func (b *bucket) splitInto(target *bucket, bit uint32) {
	*target = *b
	for i, fingerprint := range &b.fingerprints {
		if fingerprint&bit == 0 {
			target.positions[i] = 0
		} else {
			b.positions[i] = 0
		}
	}
}

// mergeFrom adds the keys and the floor of source.
func (b *bucket) mergeFrom(source *bucket, wayCount int) {
	b.floor = max(b.floor, source.floor)
	for i, fingerprint := range &source.fingerprints {
		b.raiseBound(fingerprint, source.positions[i], wayCount)
	}
}
