package salvage

// version is one that the range has issued, or its version counter. After a put whose outcome is unknown,
// the log shows only an interval.
type version struct {
	base uint64
	// offset is nil if base is exact. All versions between two such puts share one.
	offset *versionOffset
}

type versionOffset struct{ min, max uint64 }

func newVersionInterval(lowest, highest uint64) version {
	if lowest == highest {
		return version{base: lowest}
	}
	return version{lowest, &versionOffset{max: highest - lowest}}
}

func (v version) getBounds() (lowest, highest uint64) {
	if v.offset == nil {
		return v.base, v.base
	}
	return v.base + v.offset.min, v.base + v.offset.max
}

func (v version) mayEqual(number uint64) bool {
	lowest, highest := v.getBounds()
	return lowest <= number && number <= highest
}

func (v version) addCount(count uint64) version { return version{v.base + count, v.offset} }

// resolveOffset records that v is number, which makes every version with the same offset exact.
func (v version) resolveOffset(number uint64) {
	if v.offset != nil {
		*v.offset = versionOffset{number - v.base, number - v.base}
	}
}

// raiseLowerBound records that v is at least number, if that lies in its interval.
func (v version) raiseLowerBound(number uint64) {
	if v.offset != nil && v.mayEqual(number) {
		v.offset.min = number - v.base
	}
}

func getMaxVersion(a, b version) version {
	lowestA, highestA := a.getBounds()
	lowestB, highestB := b.getBounds()
	switch {
	case highestB <= lowestA, a.offset == b.offset && b.base <= a.base:
		return a
	case highestA <= lowestB, a.offset == b.offset:
		return b
	}
	return newVersionInterval(max(lowestA, lowestB), max(highestA, highestB))
}
