package keyspace

import (
	"cmp"
	"slices"
)

// samplesPerPart makes the sizes of parts with pseudo-random keys vary by about an eighth.
const samplesPerPart = 64

// FindQuantiles returns the partCount-1 preloaded keys, in ascending order, that divide the dataset
// into parts with about equally many keys. partCount must be 1 to the number of preloaded keys.
func (d Dataset) FindQuantiles(partCount int) []Key {
	type sample struct {
		Key
		text string
	}
	keyCount := d.CountPreloadedKeys()
	sampleCount := int(min(keyCount, uint64(partCount)*samplesPerPart))
	samples := make([]sample, 0, sampleCount)
	var accountStart uint64
	for _, space := range d {
		for index := range space.AccountCount {
			account := space.GetAccount(index)
			accountEnd := accountStart + uint64(account.GetPreloadedCount())
			for len(samples) < sampleCount {
				// A random position in each stratum, as a fixed stride could align with {mod:M:W}.
				start, end := Share{Index: len(samples), Count: sampleCount}.getBounds(0, keyCount)
				position := start + hash(0, start)%(end-start)
				if position >= accountEnd {
					break
				}
				key := account.GetKey(uint32(position - accountStart))
				samples = append(samples, sample{key, key.GetText()})
			}
			accountStart = accountEnd
		}
	}
	slices.SortFunc(samples, func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.GetBucket(), b.GetBucket()), cmp.Compare(a.text, b.text))
	})
	var quantiles []Key
	for part := 1; part < partCount; part++ {
		quantiles = append(quantiles, samples[part*sampleCount/partCount].Key)
	}
	return quantiles
}
