package cpuset

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStealRisesSoonAndOutlastsAPauseOfTheLoad(t *testing.T) {
	var meter StealMeter
	steal, total := 5000.0, 10000.0
	runSamples := func(count int, share float64) int {
		for range count {
			steal, total = steal+8*share, total+8
			meter.recordTimes(steal, total)
		}
		return int(meter.percent.Load())
	}
	assert.Zero(t, runSamples(3, 0), "the time before the first sample counts")
	assert.InDelta(t, 55, runSamples(10, 0.6), 5)
	assert.Greater(t, runSamples(5, 0), 40)
	assert.Less(t, runSamples(100, 0), 5)
}
