package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// usageHistory holds the usages of the last migrationDelay.
type usageHistory struct {
	samples []usageSample // oldest first
	// minimum and maximum are the newest sample with the extremes of each rate, size and range count.
	minimum, maximum *wire.CellUsage
	// mean is the same with the averages.
	mean *wire.CellUsage
}

type usageSample struct {
	usage   *wire.CellUsage
	takenAt time.Duration
}

func (h *usageHistory) addSample(usage *wire.CellUsage, now time.Duration) {
	if h.samples == nil { // The unknown usage before the first sample counts as zero.
		h.samples = []usageSample{{&wire.CellUsage{}, now}}
	}
	h.samples = append(h.samples, usageSample{usage, now})
	for now-h.samples[0].takenAt > migrationDelay {
		h.samples = h.samples[1:]
	}
	low, high := proto.CloneOf(usage), proto.CloneOf(usage)
	var reads, writes, sizeBytes, rangeCount float64
	for _, sample := range h.samples {
		u := sample.usage
		reads, writes = reads+u.ReadsPerSecond, writes+u.WritesPerSecond
		sizeBytes, rangeCount = sizeBytes+float64(u.SizeBytes), rangeCount+float64(u.RangeCount)
		low.ReadsPerSecond, high.ReadsPerSecond = min(low.ReadsPerSecond, u.ReadsPerSecond), max(high.ReadsPerSecond, u.ReadsPerSecond)
		low.WritesPerSecond, high.WritesPerSecond = min(low.WritesPerSecond, u.WritesPerSecond), max(high.WritesPerSecond, u.WritesPerSecond)
		low.SizeBytes, high.SizeBytes = min(low.SizeBytes, u.SizeBytes), max(high.SizeBytes, u.SizeBytes)
		low.RangeCount, high.RangeCount = min(low.RangeCount, u.RangeCount), max(high.RangeCount, u.RangeCount)
	}
	mean, count := proto.CloneOf(usage), float64(len(h.samples))
	mean.ReadsPerSecond, mean.WritesPerSecond, mean.SizeBytes, mean.RangeCount = reads/count, writes/count, uint64(sizeBytes/count), uint32(rangeCount/count)
	h.minimum, h.maximum, h.mean = low, high, mean
}

// shiftSamples makes the samples so far include the ranges that have migrated since. Otherwise each
// step of a rebalancing would count as noise, and delay the next one by migrationDelay.
func (h *usageHistory) shiftSamples(migrated *wire.LoadChange) {
	for index, sample := range h.samples {
		h.samples[index].usage = addLoad(sample.usage, migrated)
	}
}

// addLoad returns a copy of usage with change.
func addLoad(usage *wire.CellUsage, change *wire.LoadChange) *wire.CellUsage {
	sum := proto.CloneOf(usage)
	sum.ReadsPerSecond = max(0, usage.ReadsPerSecond+change.ReadsPerSecond)
	sum.WritesPerSecond = max(0, usage.WritesPerSecond+change.WritesPerSecond)
	sum.SizeBytes = uint64(max(0, int64(usage.SizeBytes)+change.SizeBytes))
	return sum
}

func scaleUsage(usage *wire.CellUsage, factor float64) *wire.CellUsage {
	scaled := proto.CloneOf(usage)
	scaled.ReadsPerSecond, scaled.WritesPerSecond = factor*usage.ReadsPerSecond, factor*usage.WritesPerSecond
	scaled.SizeBytes = uint64(factor * float64(usage.SizeBytes))
	return scaled
}

// migratedLoad sums the ranges that have begun to count in a cell's usage through a migration, less
// those that have ceased to.
type migratedLoad struct {
	reads, writes float64
	sizeBytes     int64
}

// addRange takes 1 or -1 as sign.
func (m *migratedLoad) addRange(load placement.Load, sign int64) {
	m.reads, m.writes = m.reads+float64(sign)*load.Reads, m.writes+float64(sign)*load.Writes
	m.sizeBytes += sign * int64(load.SizeBytes)
}

// getChangeSince returns nil if m equals earlier.
func (m *migratedLoad) getChangeSince(earlier migratedLoad) *wire.LoadChange {
	if *m == earlier {
		return nil
	}
	return &wire.LoadChange{ReadsPerSecond: m.reads - earlier.reads, WritesPerSecond: m.writes - earlier.writes, SizeBytes: m.sizeBytes - earlier.sizeBytes}
}
