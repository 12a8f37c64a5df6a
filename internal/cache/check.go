package cache

import (
	"cmp"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// witnessStatus is how far one witness has come with a check.
type witnessStatus uint8

const (
	witnessNotQueried witnessStatus = iota
	witnessPending
	witnessAnswered // with a bound
	witnessUninitialized
	witnessFailed
)

// check collects the bounds of a range's witnesses for one read. The zero value has asked none.
type check struct {
	statuses [routing.WitnessCount]witnessStatus
	bounds   [routing.WitnessCount]routing.Position // 0 unless the status is witnessAnswered
}

func (c *check) countStatus(status witnessStatus) int {
	count := 0
	for _, s := range c.statuses {
		if s == status {
			count++
		}
	}
	return count
}

// getBarrier returns the lowest barrier that any quorum of the bounds supports, or 0 without a
// quorum. That is the larger of two bounds, and the median of three.
func (c *check) getBarrier() routing.Position {
	a, b, d := c.bounds[0], c.bounds[1], c.bounds[2]
	median := getMedian(a, b, d)
	switch {
	case median == 0:
		return 0
	case min(a, b, d) == 0:
		return max(a, b, d)
	default:
		return median
	}
}

func getMedian[T cmp.Ordered](a, b, c T) T { return max(min(a, b), min(max(a, b), c)) }

// findTieBreaker returns the index of the witness whose bound could still lower the barrier to
// position, or -1. It requires a barrier above position.
func (c *check) findTieBreaker(position routing.Position) int {
	tieBreaker, isSupported := -1, false
	for index, status := range c.statuses {
		if status == witnessNotQueried || status == witnessPending {
			tieBreaker = index
		}
		isSupported = isSupported || status == witnessAnswered && c.bounds[index] <= position
	}
	if !isSupported {
		return -1
	}
	return tieBreaker
}
