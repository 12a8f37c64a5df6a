package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// The latency does not depend on the work in the pipeline, so less of it only lowers the throughput.
func TestKnownBugLatencyWithoutAQueueTakesTheCredit(t *testing.T) {
	const demandCost = 1000
	var pipeline admission.Pipeline
	now := time.Second
	runRounds := func(latency time.Duration) {
		for range 50 {
			usedCost := min(demandCost, pipeline.GetLimit())
			now += latency
			for range usedCost {
				pipeline.RecordLatency(admission.Passage{Cost: 1, UsedCost: int32(usedCost)}, usedCost, latency, now)
			}
		}
	}
	runRounds(5 * time.Millisecond)
	require.GreaterOrEqual(t, pipeline.GetLimit(), demandCost)
	runRounds(80 * time.Millisecond)
	require.Less(t, pipeline.GetLimit(), demandCost/10, "the bug is gone")
}
