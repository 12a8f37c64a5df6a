package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

type commitFixture struct {
	pipeline admission.CommitPipeline
	now      time.Duration
}

// runRounds fills the pipeline up to demandCost in each of 100 rounds, and returns the cost of the last.
func (f *commitFixture) runRounds(demandCost int, getLatency func(usedCost int) time.Duration) (usedCost int) {
	for range 60 {
		for usedCost = 0; usedCost < demandCost && !f.pipeline.CheckFullness(usedCost, f.now); {
			usedCost++
		}
		latency := getLatency(usedCost)
		if f.now += latency; usedCost < demandCost {
			f.pipeline.CheckFullness(usedCost, f.now) // A store offers its backlog every 2 ms.
		}
		for range usedCost {
			f.pipeline.RecordLatency(admission.Passage{Cost: 1, UsedCost: int32(usedCost)}, usedCost, latency, f.now)
		}
	}
	return usedCost
}

func getQueueLatency(usedCost int) time.Duration {
	return time.Duration(usedCost) * 50 * time.Microsecond
}

func TestLatencyWithoutAQueueTakesNoCredit(t *testing.T) {
	for _, latency := range []time.Duration{80 * time.Millisecond, 200 * time.Millisecond} {
		f := &commitFixture{now: time.Second}
		f.runRounds(20_000, getQueueLatency) // After a flood there is no steady rate.
		assert.Equal(t, 1000, f.runRounds(1000, func(int) time.Duration { return latency }), "latency %v", latency)
	}
}

func TestFloodAfterASteadyRateEndsWithAShortQueue(t *testing.T) {
	f := &commitFixture{now: time.Second}
	f.runRounds(500, getQueueLatency)
	assert.Less(t, getQueueLatency(f.runRounds(20_000, getQueueLatency)), 100*time.Millisecond)
}

func TestNewPipelineAdmitsTheToleratedLatencyOfItsRate(t *testing.T) {
	const costPerMillisecond = 10
	var pipeline admission.CommitPipeline
	now := time.Second
	for range 1000 {
		now += time.Millisecond
		pipeline.RecordLatency(admission.Passage{Cost: costPerMillisecond, UsedCost: costPerMillisecond}, 0, time.Millisecond, now)
	}
	assert.False(t, pipeline.CheckFullness(350*costPerMillisecond, now))
	assert.True(t, pipeline.CheckFullness(400*costPerMillisecond, now))
}
