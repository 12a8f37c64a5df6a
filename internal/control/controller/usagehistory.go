package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// usageHistory holds the usages of the last migrationDelay.
type usageHistory struct {
	samples []usageSample // oldest first
	// minimum and maximum are the newest sample with the extremes of each rate, size and range count.
	minimum, maximum *wire.CellUsage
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
	for _, sample := range h.samples {
		u := sample.usage
		low.ReadsPerSecond, high.ReadsPerSecond = min(low.ReadsPerSecond, u.ReadsPerSecond), max(high.ReadsPerSecond, u.ReadsPerSecond)
		low.WritesPerSecond, high.WritesPerSecond = min(low.WritesPerSecond, u.WritesPerSecond), max(high.WritesPerSecond, u.WritesPerSecond)
		low.SizeBytes, high.SizeBytes = min(low.SizeBytes, u.SizeBytes), max(high.SizeBytes, u.SizeBytes)
		low.RangeCount, high.RangeCount = min(low.RangeCount, u.RangeCount), max(high.RangeCount, u.RangeCount)
	}
	h.minimum, h.maximum = low, high
}
