package controller

import (
	"time"

	"github.com/zephyrline/zephyr/internal/controller/placement"
)

const (
	// splitGracePeriod is how long a leader has to split a range that has become hot.
	splitGracePeriod = 3 * time.Second
	// A new leader measures rates from zero, so the previous leader's count for rateHoldPeriod.
	rateHoldPeriod = 3 * time.Second
	// A size leaves out the store's memtables, so replicas disagree about it. The previous
	// leader's counts for sizeHoldPeriod, unless the new one sees the range shrink.
	sizeHoldPeriod = 5 * time.Minute
)

// loadEstimate turns the reports of a range's successive leaders into steady figures. Without it,
// the change of leader that balancing causes would itself look like a change of load.
type loadEstimate struct {
	reported   placement.Load
	reporterID uint32
	// held is a lower bound that was taken at heldAt.
	held   placement.Load
	heldAt time.Duration

	isCold, isHot       bool
	coldSince, hotSince time.Duration
}

func (e *loadEstimate) addReport(storeID uint32, load placement.Load) {
	if storeID == e.reporterID && load.SizeBytes < e.reported.SizeBytes {
		e.held.SizeBytes = 0
	}
	e.reported, e.reporterID = load, storeID
}

// hold keeps the current figures as a lower bound. It returns false if they are all zero.
func (e *loadEstimate) hold(now time.Duration) bool {
	e.held, e.heldAt = e.getLoad(now), now
	return e.held != placement.Load{}
}

// release drops the lower bound, because the range's keys have changed.
func (e *loadEstimate) release() { e.held = placement.Load{} }

func (e *loadEstimate) getLoad(now time.Duration) placement.Load {
	load := e.reported
	if now-e.heldAt < rateHoldPeriod {
		load.Reads, load.Writes = max(load.Reads, e.held.Reads), max(load.Writes, e.held.Writes)
	}
	if now-e.heldAt < sizeHoldPeriod {
		load.SizeBytes = max(load.SizeBytes, e.held.SizeBytes)
	}
	return load
}

// fillSummary sets the fields of summary that follow from the load.
func (e *loadEstimate) fillSummary(summary *placement.Range, now time.Duration, coldRate float64) {
	load := e.getLoad(now)
	if isCold := load.Reads+load.Writes <= coldRate; isCold != e.isCold {
		e.isCold, e.coldSince = isCold, now
	}
	if isHot := load.IsHot(); isHot != e.isHot {
		e.isHot, e.hotSince = isHot, now
	}
	summary.Load, summary.IsCold, summary.ColdSince = load, e.isCold, e.coldSince
	summary.IsAboutToSplit = e.isHot && now-e.hotSince < splitGracePeriod
}
