// Package splitpolicy decides when and where the leader of a range splits it by load.
//
// A split makes caches check the range's entries twice, and more ranges mean smaller Raft batches. So a
// range splits only under sustained load, at once into as many parts as there are stores to take
// them, and not at all if no split can spread the load. The package is pure: it has no clock and no
// random source.
package splitpolicy

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// The load of a range is the sum of its rates, each divided by its constant. Reads count with the
	// cost that RecordRead is given. The range is hot at a load of 1, or at twice the mean load of a
	// store's leaders if that is more: a smaller range fits on one store whole.
	hotWritesPerSecond = 30_000
	hotReadsPerSecond  = 60_000
	// MinSaturatedWait is the least mean wait of the writes of a saturated store. Admission control holds it near 50 ms.
	MinSaturatedWait = 15 * time.Millisecond
	// DominantWriteFraction of the writes that a saturated store applies also make a range hot, from
	// MinHotWriteRate on. The rates above assume a fast machine, and a slow one never serves as much.
	DominantWriteFraction = 0.5
	MinHotWriteRate       = 5000
	// That requires minSaturatedExcess times the writes that a store applies on average.
	minSaturatedExcess, typicalReplicaCount = 1.5, 3
	// minHotDuration is how long a range must be continuously hot before it splits. It is slightly less
	// than two evaluation intervals.
	minHotDuration = 900 * time.Millisecond

	// A range whose writes have risen by surgeFactor, and that saturates its store, splits after one interval. Each
	// further one would add as much to the copies of its parts.
	surgeFactor = 3
	// For surgeDuration, the usage of all stores may still show where the flood was before.
	surgeDuration = 2 * time.Second

	// minSampleCount is the fewest samples from which split keys are chosen.
	minSampleCount = 64
	// minReportedRate is the rate per second below which a decaying rate becomes 0.
	minReportedRate = 0.5
	// streamDurationFactor delays the split of ascending keys that disturb no other load. It gains
	// no throughput, and a bulk load will have moved on to another bucket by then.
	streamDurationFactor = 3
	// minHalvingSampleCount puts the sampled median within about 3% of the load from the true one.
	minHalvingSampleCount = 256
	// maxHalvingDuration is how long a range has to collect these samples.
	maxHalvingDuration = 2 * time.Second
)

// IsHot reports whether the leader of a range with the given rates looks for split keys. total is the
// recent usage of all stores, or nil if it is unknown.
func IsHot(readsPerSecond, writesPerSecond float64, total *wire.CellUsage) bool {
	readLoad, writeLoad := getLoads(readsPerSecond, writesPerSecond, Environment{Total: total})
	return readLoad+writeLoad >= 1
}

// Environment is what a range's load is compared with.
type Environment struct {
	// Total is as in IsHot.
	Total *wire.CellUsage
	// SaturatedWriteRate is the writes per second that the leader's store applies, of all ranges, or 0 unless it is saturated.
	SaturatedWriteRate float64
}

// hasIdlerStores reports whether the store is saturated, and others could take parts of its ranges. The parts of
// a flood that has spread would otherwise split again, since each dominates its stores.
func (e Environment) hasIdlerStores() bool {
	meanRate := e.Total.GetWritesPerSecond() * typicalReplicaCount / float64(max(1, e.Total.GetStoreCount()))
	return e.SaturatedWriteRate > minSaturatedExcess*meanRate
}

// getLoads converts the rates of a range to fractions of the load at which it is hot.
func getLoads(readsPerSecond, writesPerSecond float64, environment Environment) (readLoad, writeLoad float64) {
	readLoad, writeLoad = readsPerSecond/hotReadsPerSecond, writesPerSecond/hotWritesPerSecond
	threshold, total := 1.0, environment.Total
	if storeCount := total.GetStoreCount(); storeCount > 0 {
		// total lags by a second or two, so it may not include this range's load yet.
		totalLoad := max(total.ReadsPerSecond/hotReadsPerSecond+total.WritesPerSecond/hotWritesPerSecond, readLoad+writeLoad)
		threshold = max(threshold, totalLoad/float64(storeCount)/partLoad)
	}
	if environment.SaturatedWriteRate > 0 && writesPerSecond >= MinHotWriteRate {
		threshold = min(threshold, DominantWriteFraction*max(environment.SaturatedWriteRate, writesPerSecond)/hotWritesPerSecond)
	}
	return readLoad / threshold, writeLoad / threshold
}

// Decision is the result of one evaluation.
type Decision struct {
	// The rates are smoothed, and reach exactly 0 some evaluations after the last operation.
	ReadsPerSecond, WritesPerSecond float64
	// ScanShare is the smoothed fraction of ReadsPerSecond that was recorded with isShared.
	ScanShare float64
	// SplitKeys are ascending and strictly inside the range. They are usually empty.
	SplitKeys [][]byte
	// LoadShares has the expected fraction of the load for each part that SplitKeys delimit.
	LoadShares []float64
	// EndsHalving is set once after StartHalving. SplitKeys is then empty if no key divides the load.
	EndsHalving bool
}

// Tracker measures the load of one range. The zero value is ready to use. Only a busy range holds
// samples.
type Tracker struct {
	reads, writes meter
	// scans counts the shared part of reads, and takes no samples.
	scans   meter
	buckets bucketCounter
	// hotDuration is how long the load has been at least 1. The samples cover that period and the
	// current interval.
	hotDuration            time.Duration
	remainingSurgeDuration time.Duration
	// remainingHalvingDuration is positive from StartHalving to its decision. The samples then cover
	// that period instead.
	remainingHalvingDuration time.Duration
}

// StartHalving makes one of the next evaluations return the key that halves the load, or those that cut out hot load that no key divides.
func (t *Tracker) StartHalving() {
	t.remainingHalvingDuration = maxHalvingDuration
	t.reads.sampler, t.writes.sampler = &sampler{stride: 1}, &sampler{stride: 1}
}

// RecordWrite counts a write. It does not retain key.
func (t *Tracker) RecordWrite(key []byte) {
	t.writes.recordOperation(key, 1)
	t.buckets.recordOperation(key, 1)
}

// RecordRead counts reads that cost as much as cost point reads. isShared means that their replica does not depend on
// which one leads. It does not retain key.
func (t *Tracker) RecordRead(key []byte, cost int, isShared bool) {
	t.reads.recordOperation(key, cost)
	t.buckets.recordOperation(key, cost)
	if isShared {
		t.scans.count += cost
	}
}

// Evaluate ends an interval of length elapsed. The leader calls it about every 500 ms, while the
// range is active and until both rates are 0.
func (t *Tracker) Evaluate(elapsed time.Duration, d *wire.Descriptor, environment Environment) Decision {
	var decision Decision
	if elapsed > 0 {
		previousWriteRate := t.writes.smoothedRate
		writeRate := t.writes.finishInterval(elapsed)
		hasRisen := writeRate > surgeFactor*previousWriteRate
		if t.remainingSurgeDuration = max(0, t.remainingSurgeDuration-elapsed); hasRisen {
			t.remainingSurgeDuration = surgeDuration
		}
		if t.remainingSurgeDuration == 0 && !environment.hasIdlerStores() {
			environment.SaturatedWriteRate = 0
		}
		readLoad, writeLoad := getLoads(t.reads.finishInterval(elapsed), writeRate, environment)
		isSurge := environment.SaturatedWriteRate > 0 && hasRisen
		t.scans.finishInterval(elapsed)
		t.buckets.finishInterval(t.reads.smoothedRate+t.writes.smoothedRate == 0)
		var units []loadUnit
		var isFinished bool
		if t.remainingHalvingDuration > 0 {
			units, isFinished = t.sampleForHalving(elapsed, d, readLoad, writeLoad)
			decision.SplitKeys, decision.EndsHalving = chooseHalvingKeys(d, units, readLoad+writeLoad >= 1), isFinished
		} else if units, isFinished = t.sampleLoad(elapsed, d, readLoad, writeLoad, isSurge); sumLoad(units) > partLoad {
			decision.SplitKeys = chooseSplitKeys(d, units)
		}
		decision.LoadShares = getLoadShares(units, decision.SplitKeys)
		if isFinished {
			t.hotDuration, t.remainingHalvingDuration, t.reads.sampler, t.writes.sampler = 0, 0, nil, nil
		}
	}
	decision.ReadsPerSecond, decision.WritesPerSecond = t.reads.smoothedRate, t.writes.smoothedRate
	if t.reads.smoothedRate > 0 {
		decision.ScanShare = min(t.scans.smoothedRate/t.reads.smoothedRate, 1)
	}
	return decision
}

// sampleLoad returns the load of a range that has been hot for long enough, and isFinished unless
// the next evaluation needs the samples.
func (t *Tracker) sampleLoad(
	elapsed time.Duration, d *wire.Descriptor, readLoad, writeLoad float64, isSurge bool,
) (units []loadUnit, isFinished bool) {
	if readLoad+writeLoad < 1 || routing.IsSystem(d) || d.FrozenFor != nil {
		return nil, true
	}
	t.hotDuration += elapsed
	readKeys, writeKeys := t.reads.ensureSampler(1).keys, t.writes.ensureSampler(1).keys
	if t.hotDuration < minHotDuration && !isSurge || len(readKeys)+len(writeKeys) < minSampleCount {
		return nil, false
	}
	units = slices.DeleteFunc(buildLoadUnits(d, t.hotDuration, readKeys, readLoad, writeKeys, writeLoad), loadUnit.isSweep)
	if isSingleStream(units) && t.hotDuration < streamDurationFactor*minHotDuration {
		return nil, false
	}
	return units, true
}

// sampleForHalving is like sampleLoad, but needs only enough samples, and scales their load to 1.
func (t *Tracker) sampleForHalving(
	elapsed time.Duration, d *wire.Descriptor, readLoad, writeLoad float64,
) (units []loadUnit, isFinished bool) {
	t.remainingHalvingDuration -= elapsed
	readKeys, writeKeys, totalLoad := t.reads.sampler.keys, t.writes.sampler.keys, readLoad+writeLoad
	if len(readKeys)+len(writeKeys) < minHalvingSampleCount || totalLoad == 0 {
		return nil, t.remainingHalvingDuration <= 0
	}
	return buildLoadUnits(d, maxHalvingDuration, readKeys, readLoad/totalLoad, writeKeys, writeLoad/totalLoad), true
}
