package admission

import "time"

const (
	// The lateness of a loop is a weighted sum of two moving averages. The slow one keeps the same keys
	// moved. The fast one damps the oscillation that the slow one alone causes behind a queue.
	slowTimeConstant, fastTimeConstant = 8 * time.Second, 250 * time.Millisecond
	slowWeight, fastWeight             = 3, 1
	// Each millisecond of it above toleratedLateness is one percent of the keys.
	toleratedLateness  = 25 * time.Millisecond
	maxOverloadPercent = 75
	maxSlowLateness    = toleratedLateness + maxOverloadPercent*time.Millisecond
)

// OverloadMeter computes the share of its keys that a cache asks its clients to send elsewhere.
// Clients move the difference between two caches' shares, so none move between caches that are
// equally late, or that are both at maxOverloadPercent. The share is proportional to the lateness,
// because an integral also saturates on a cache that is only slightly late.
//
// Refusals and request latency are not inputs: they also rise when one account or range is
// overloaded, which no other cache could help. journal/fleet-overload.md has the measurements.
// The zero value is ready for use.
type OverloadMeter struct {
	slowLateness, fastLateness time.Duration
	sampledAt                  time.Duration
	percent                    uint32
}

// RecordLateness records that work has run at now, lateness after it was due.
func (m *OverloadMeter) RecordLateness(lateness, now time.Duration) {
	// The bound limits the effect of one pause of the process.
	elapsed, sample := now-m.sampledAt, min(max(lateness, 0), fastTimeConstant)
	m.slowLateness = min(updateAverage(m.slowLateness, sample, elapsed, slowTimeConstant), maxSlowLateness)
	m.fastLateness = updateAverage(m.fastLateness, sample, elapsed, fastTimeConstant)
	m.sampledAt = now
	excess := (slowWeight*m.slowLateness+fastWeight*m.fastLateness)/(slowWeight+fastWeight) - toleratedLateness
	m.percent = uint32(min(max(excess.Milliseconds(), 0), maxOverloadPercent))
}

// updateAverage weights a sample of lateness by its own duration, because short iterations outnumber
// long ones. The rest of elapsed counts as punctual.
func updateAverage(average, sample, elapsed, timeConstant time.Duration) time.Duration {
	decay := min(1, float64(elapsed)/float64(timeConstant))
	weight := float64(min(sample, elapsed)) / float64(timeConstant)
	return time.Duration(float64(average)*(1-decay) + float64(sample)*weight)
}

// GetPercent returns the share, from 0 to maxOverloadPercent.
func (m *OverloadMeter) GetPercent() uint32 { return m.percent }
