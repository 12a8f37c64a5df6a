package splitpolicy

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	maxSampleCount = 1024
	// A range that is not known to be hot starts sampling, with initialStride, after
	// samplingThreshold operations in one interval.
	samplingThreshold = 1024
	initialStride     = 32

	// A rate of at least minCollapsingRate that falls by collapseFactor is not averaged. The ranges
	// that a flood has just left would otherwise be moved for load that they no longer have.
	minCollapsingRate = 1000
	collapseFactor    = 4
)

// meter counts and samples one kind of operation.
type meter struct {
	// count is the total cost in the current interval.
	count        int
	smoothedRate float64
	sampler      *sampler
}

func (m *meter) recordOperation(key []byte, cost int) {
	m.count += cost
	if m.sampler != nil || m.count >= samplingThreshold {
		m.ensureSampler(initialStride).offerKey(key, cost)
	}
}

// ensureSampler returns the sampler. If there is none, it starts one with the given stride.
func (m *meter) ensureSampler(stride int) *sampler {
	if m.sampler == nil {
		m.sampler = &sampler{stride: stride}
	}
	return m.sampler
}

// finishInterval returns the rate per second of the interval.
func (m *meter) finishInterval(elapsed time.Duration) float64 {
	rate := float64(m.count) / elapsed.Seconds()
	m.count = 0
	if m.smoothedRate >= minCollapsingRate && rate < m.smoothedRate/collapseFactor {
		m.smoothedRate = 0
	}
	// Averaging the first rate with 0 would make a new range or leader look half as busy as it is.
	if m.smoothedRate = (cmp.Or(m.smoothedRate, rate) + rate) / 2; m.smoothedRate < minReportedRate {
		m.smoothedRate = 0
	}
	return rate
}

// sampler keeps a uniform sample of keys, weighted by cost. Unlike a reservoir, it preserves the
// order of arrival, which reveals ascending keys.
type sampler struct {
	keys [][]byte
	// stride is the mean cost between two samples. It doubles when keys is full.
	stride        int
	remainingCost int
	// random has a fixed seed. It varies the distance between samples, which would otherwise alias
	// with a periodic access pattern.
	random rand.PCG
}

func (s *sampler) offerKey(key []byte, cost int) {
	for s.remainingCost -= cost; s.remainingCost < 0; {
		s.keys = append(s.keys, bytes.Clone(key))
		if len(s.keys) == maxSampleCount {
			s.halveSamples()
		}
		s.remainingCost += 1 + int(s.random.Uint64()%uint64(2*s.stride-1))
	}
}

func (s *sampler) halveSamples() {
	for index := range len(s.keys) / 2 {
		s.keys[index] = s.keys[2*index+1]
	}
	s.keys = s.keys[:len(s.keys)/2]
	s.stride *= 2
}
