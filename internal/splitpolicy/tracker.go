// Package splitpolicy decides when and where the leader of a range splits it by load.
//
// A split invalidates the range's cached entries, and more ranges mean smaller Raft batches. So a
// range splits only under sustained load, into all the parts that it needs at once, and not at all
// if no split can spread the load. The package is pure: it has no clock and no random source.
package splitpolicy

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/routing"
)

const (
	// minSampleCount is the fewest samples from which split keys are chosen.
	minSampleCount = 64
	// minReportedRate is the rate per second below which a decaying rate becomes 0.
	minReportedRate = 0.5
	// streamDurationFactor delays the split of ascending keys that disturb no other load. It gains
	// no throughput, and a bulk load will have moved on to another bucket by then.
	streamDurationFactor = 3
)

// Config holds the thresholds. The load of a range is writes/MaxWritesPerSecond plus
// reads/MaxReadsPerSecond, and the range is hot at a load of 1. A zero field selects the default.
type Config struct {
	MaxWritesPerSecond float64
	// MaxReadsPerSecond is in units of the cost that RecordRead is given.
	MaxReadsPerSecond float64
	// MinHotDuration is how long a range must be continuously hot before it splits.
	MinHotDuration time.Duration
}

// DefaultConfig returns the default thresholds.
func DefaultConfig() Config {
	// The duration is slightly less than two evaluation intervals.
	return Config{MaxWritesPerSecond: 30_000, MaxReadsPerSecond: 60_000, MinHotDuration: 900 * time.Millisecond}
}

func (c Config) applyDefaults() Config {
	defaults := DefaultConfig()
	return Config{
		MaxWritesPerSecond: cmp.Or(c.MaxWritesPerSecond, defaults.MaxWritesPerSecond),
		MaxReadsPerSecond:  cmp.Or(c.MaxReadsPerSecond, defaults.MaxReadsPerSecond),
		MinHotDuration:     cmp.Or(c.MinHotDuration, defaults.MinHotDuration),
	}
}

// Decision is the result of one evaluation.
type Decision struct {
	// The rates are smoothed, and reach exactly 0 some evaluations after the last operation.
	ReadsPerSecond, WritesPerSecond float64
	// SplitKeys are ascending and strictly inside the range. They are usually empty.
	SplitKeys [][]byte
}

// Tracker measures the load of one range. The zero value is ready to use. Only a busy range holds
// samples.
type Tracker struct {
	reads, writes meter
	// hotDuration is how long the load has been at least 1. The samples cover that period and the
	// current interval.
	hotDuration time.Duration
}

// RecordWrite counts a write. It does not retain key.
func (t *Tracker) RecordWrite(key []byte) { t.writes.recordOperation(key, 1) }

// RecordRead counts a read that costs as much as cost point reads. It does not retain key.
func (t *Tracker) RecordRead(key []byte, cost int) { t.reads.recordOperation(key, cost) }

// Evaluate ends an interval of length elapsed. The leader calls it about every 500 ms, while the
// range is active and until both rates are 0.
func (t *Tracker) Evaluate(elapsed time.Duration, d *wire.Descriptor, config Config) Decision {
	var splitKeys [][]byte
	if elapsed > 0 {
		splitKeys = t.finishInterval(elapsed, d, config.applyDefaults())
	}
	return Decision{ReadsPerSecond: t.reads.smoothedRate, WritesPerSecond: t.writes.smoothedRate, SplitKeys: splitKeys}
}

func (t *Tracker) finishInterval(elapsed time.Duration, d *wire.Descriptor, config Config) (splitKeys [][]byte) {
	readLoad := t.reads.finishInterval(elapsed) / config.MaxReadsPerSecond
	writeLoad := t.writes.finishInterval(elapsed) / config.MaxWritesPerSecond
	if readLoad+writeLoad >= 1 && !routing.IsSystem(d) && d.FrozenFor == nil {
		t.hotDuration += elapsed
		readKeys, writeKeys := t.reads.ensureSampler(1).keys, t.writes.ensureSampler(1).keys
		if t.hotDuration < config.MinHotDuration || len(readKeys)+len(writeKeys) < minSampleCount {
			return nil
		}
		units := slices.DeleteFunc(buildLoadUnits(d, readKeys, readLoad, writeKeys, writeLoad), loadUnit.isSweep)
		if isSingleStream(units) && t.hotDuration < streamDurationFactor*config.MinHotDuration {
			return nil
		}
		if sumLoad(units) > partLoad {
			splitKeys = chooseSplitKeys(d, units)
		}
	}
	t.hotDuration, t.reads.sampler, t.writes.sampler = 0, nil, nil
	return splitKeys
}
