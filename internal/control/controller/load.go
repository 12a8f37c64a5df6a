package controller

import (
	"math"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const (
	// splitGracePeriod is how long a leader has to split a range that has become hot.
	splitGracePeriod = 3 * time.Second
	// A range that was cold for minSurgePause and now has minSurgeWriteRate gets that period too. On a slow store it is
	// hot only by saturation, which its leader ignores during a move and after a transfer.
	minSurgePause     = time.Second
	minSurgeWriteRate = 1000
	// A new leader measures rates from zero, so the previous leader's count for rateHoldPeriod.
	rateHoldPeriod = 3 * time.Second
	// A size leaves out the store's memtables, so replicas disagree about it. The previous
	// leader's counts for up to maxSizeHoldPeriod, unless the new one sees the range shrink.
	maxSizeHoldPeriod = 5 * time.Minute

	// A leader's rates cover about a second. After its first unsmoothedReportCount reports, each
	// has the weight smoothingWeight, unless it differs by more than the factor maxSmoothedRatio.
	unsmoothedReportCount = 4
	smoothingWeight       = 0.1
	maxSmoothedRatio      = 1.7

	// A range's load is steady once its rate has stayed within the factor maxSteadyRatio for minSteadyPeriod.
	maxSteadyRatio  = 1.3
	minSteadyPeriod = 4 * time.Second

	// A range has its usual load up to maxUsualRatio of its average rate, whose time constant is usualRatePeriod. So
	// new load counts as such for 14 s, which outlasts lastingOverloadPeriod, and the backlog of a stall does not.
	maxUsualRatio   = 2
	usualRatePeriod = 20 * time.Second

	// A range is cooling if its last report is below coolingRatio of the one before, or of the held rates.
	coolingRatio = 0.6

	// coldMigrationDelay keeps a range in its cell after its load has ended. During a pause in the
	// load it would migrate for its bytes, and afterwards again for its load.
	coldMigrationDelay = time.Minute
)

// loadEstimate turns the reports of a range's successive leaders into steady figures. Without it,
// the change of leader that balancing causes would itself look like a change of load.
type loadEstimate struct {
	reported   placement.Load
	reporterID uint32
	// previousRate is that of the report before the last, or 0 if the reporter or the range's keys have changed since.
	previousRate float64
	// reportCount counts the reports since the reporter or the range's keys changed.
	reportCount int
	// held is a lower bound that was taken at heldAt. Its size counts for sizeHoldPeriod.
	held                   placement.Load
	heldAt, sizeHoldPeriod time.Duration

	isCold, isHot       bool
	coldSince, hotSince time.Duration
	// surgeEndsAt is splitGracePeriod after the end of the last pause, unless the range has split since.
	surgeEndsAt time.Duration
	// wasWarm means that the range has not always been cold.
	wasWarm bool
	// The rate has been near steadyRate from steadySince on.
	steadyRate  float64
	steadySince time.Duration
	// usualRate is the average up to averagedAt, since when the rate has been lastRate.
	usualRate, lastRate float64
	averagedAt          time.Duration
}

func (e *loadEstimate) addReport(storeID uint32, load placement.Load) {
	if storeID == e.reporterID && load.SizeBytes < e.reported.SizeBytes {
		e.held.SizeBytes = 0
	}
	if storeID != e.reporterID {
		e.reportCount = 0
	}
	if e.reportCount++; e.reportCount > unsmoothedReportCount {
		previous := e.reported
		if e.reportCount == unsmoothedReportCount+1 && e.held.Reads+e.held.Writes > 0 {
			previous = e.held // the previous leader's average has less noise than one report
		}
		load.Reads, load.Writes = smoothRate(previous.Reads, load.Reads), smoothRate(previous.Writes, load.Writes)
	}
	e.previousRate = 0
	if e.reportCount > 1 {
		e.previousRate = e.reported.Reads + e.reported.Writes
	}
	e.reported, e.reporterID = load, storeID
}

func smoothRate(previous, current float64) float64 {
	if max(previous, current) > maxSmoothedRatio*min(previous, current) {
		return current
	}
	return previous + smoothingWeight*(current-previous)
}

// hold keeps the current figures as a lower bound. It returns false if they are all zero.
//
// A new leader that has already compacted the range's deleted keys never sees it shrink. The held
// size would then prevent a merge, so it lasts no longer than maxMergeDelay.
func (e *loadEstimate) hold(now, maxMergeDelay time.Duration) bool {
	e.held = e.getLoad(now)
	e.heldAt, e.sizeHoldPeriod = now, min(maxSizeHoldPeriod, maxMergeDelay)
	// Rates that were themselves held decay, or frequent transfers would keep them for ever.
	e.held.Reads, e.held.Writes = (e.held.Reads+e.reported.Reads)/2, (e.held.Writes+e.reported.Writes)/2
	return e.held != placement.Load{}
}

// release drops the lower bound, because the range's keys have changed.
func (e *loadEstimate) release() {
	e.held, e.reportCount, e.surgeEndsAt, e.usualRate, e.lastRate = placement.Load{}, 0, 0, 0, 0
}

func (e *loadEstimate) getLoad(now time.Duration) placement.Load {
	load := e.reported
	if now-e.heldAt < rateHoldPeriod {
		load.Reads, load.Writes = max(load.Reads, e.held.Reads), max(load.Writes, e.held.Writes)
	}
	if now-e.heldAt < e.sizeHoldPeriod {
		load.SizeBytes = max(load.SizeBytes, e.held.SizeBytes)
	}
	return load
}

// fillSummary sets the fields of summary that follow from the load.
func (e *loadEstimate) fillSummary(summary *placement.Range, now time.Duration, coldRate float64, total *wire.CellUsage) {
	load := e.getLoad(now)
	if isCold := load.Reads+load.Writes <= coldRate; isCold != e.isCold {
		// The first report of a split's part can take that long.
		if e.isCold && now-e.coldSince >= minSurgePause && e.reportCount > 1 {
			e.surgeEndsAt = now + splitGracePeriod
		}
		e.isCold, e.coldSince = isCold, now
	}
	if !e.isCold {
		e.wasWarm = true
	} else if e.wasWarm {
		summary.MigratableAt = max(summary.MigratableAt, e.coldSince+coldMigrationDelay)
	}
	if isHot := load.IsHot(total); isHot != e.isHot {
		e.isHot, e.hotSince = isHot, now
	}
	if rate := load.Reads + load.Writes; max(rate, e.steadyRate) > maxSteadyRatio*min(rate, e.steadyRate) {
		e.steadyRate, e.steadySince = rate, now
	}
	e.usualRate = e.lastRate + (e.usualRate-e.lastRate)*math.Exp(-float64(now-e.averagedAt)/float64(usualRatePeriod))
	e.lastRate, e.averagedAt = load.Reads+load.Writes, now
	summary.HasUsualLoad = e.lastRate <= maxUsualRatio*e.usualRate
	// An idle range sends no report that would end the period.
	summary.IsFluctuating = e.steadyRate > 0 && now-e.steadySince < minSteadyPeriod
	summary.Load, summary.IsCold, summary.ColdSince = load, e.isCold, e.coldSince
	summary.IsCooling = e.reported.Reads+e.reported.Writes < coolingRatio*max(e.previousRate, load.Reads+load.Writes)
	summary.IsAboutToSplit = e.isHot && now-e.hotSince < splitGracePeriod || now < e.surgeEndsAt && load.Writes >= minSurgeWriteRate
}
