package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/control/settings"
)

func TestChangeOfLeaderDoesNotLowerTheLoad(t *testing.T) {
	var estimate loadEstimate
	now, original := time.Hour, placement.Load{Writes: 1000, SizeBytes: 900}
	estimate.addReport(1, original)
	require.True(t, estimate.hold(now, time.Hour))
	estimate.addReport(2, placement.Load{Writes: 400, SizeBytes: 500})
	require.Equal(t, original, estimate.getLoad(now+time.Second))
	require.Equal(t, placement.Load{Writes: 400, SizeBytes: 900}, estimate.getLoad(now+rateHoldPeriod))
	require.Equal(t, placement.Load{Writes: 400, SizeBytes: 500}, estimate.getLoad(now+maxSizeHoldPeriod))

	estimate.addReport(2, placement.Load{SizeBytes: 100})
	require.Equal(t, placement.Load{SizeBytes: 100}, estimate.getLoad(now+rateHoldPeriod), "the leader has seen deletions")
}

func TestSizeOfAnEmptiedRangeIsHeldNoLongerThanTheMergeDelay(t *testing.T) {
	const now, maxMergeDelay = time.Hour, 5 * time.Second
	var estimate loadEstimate
	estimate.addReport(1, placement.Load{SizeBytes: 4 << 20})
	require.True(t, estimate.hold(now, maxMergeDelay))
	estimate.addReport(2, placement.Load{}) // store 2 compacted the range before it became the leader
	require.Positive(t, estimate.getLoad(now+maxMergeDelay-1).SizeBytes)
	require.Zero(t, estimate.getLoad(now+maxMergeDelay))
}

func TestHotRangeIsLeftAloneOnlyForTheGracePeriod(t *testing.T) {
	var estimate loadEstimate
	var summary placement.Range
	estimate.addReport(1, placement.Load{Writes: 200_000})
	estimate.fillSummary(&summary, time.Hour, settings.MergeMaxRate.Default, nil)
	require.True(t, summary.IsAboutToSplit)
	estimate.fillSummary(&summary, time.Hour+splitGracePeriod, settings.MergeMaxRate.Default, nil)
	require.False(t, summary.IsAboutToSplit)
	require.False(t, summary.IsCold)
}

func TestLoadFluctuatesUntilItHasBeenSteadyForAPeriod(t *testing.T) {
	var estimate loadEstimate
	var summary placement.Range
	for index, step := range []struct {
		writes        float64
		isFluctuating bool
	}{{1000, true}, {1200, true}, {900, false}, {2000, true}} {
		estimate.addReport(1, placement.Load{Writes: step.writes})
		estimate.fillSummary(&summary, time.Hour+time.Duration(index)*minSteadyPeriod/2, settings.MergeMaxRate.Default, nil)
		require.Equal(t, step.isFluctuating, summary.IsFluctuating, "step %d", index)
	}
}

func TestLoadEstimateSmoothsNoiseAndFollowsSteps(t *testing.T) {
	var estimate loadEstimate
	for range unsmoothedReportCount {
		estimate.addReport(1, placement.Load{Reads: 1000, Writes: 1000})
	}
	estimate.addReport(1, placement.Load{Reads: 1300, Writes: 50_000})
	require.Equal(t, placement.Load{Reads: 1030, Writes: 50_000}, estimate.getLoad(time.Hour))
	estimate.addReport(1, placement.Load{})
	require.Zero(t, estimate.getLoad(time.Hour))
}

func TestSurgeAfterAPauseIsLeftToItsLeader(t *testing.T) {
	isAboutToSplit := func(estimate *loadEstimate, writes float64, now time.Duration) bool {
		var summary placement.Range
		estimate.addReport(1, placement.Load{Writes: writes})
		estimate.fillSummary(&summary, now, settings.MergeMaxRate.Default, nil)
		return summary.IsAboutToSplit
	}
	var tail, part loadEstimate
	require.False(t, isAboutToSplit(&tail, 0, time.Second))
	require.True(t, isAboutToSplit(&tail, 15_000, time.Minute))
	require.False(t, isAboutToSplit(&tail, 15_000, time.Minute+splitGracePeriod))

	require.False(t, isAboutToSplit(&part, 0, time.Minute))
	require.False(t, isAboutToSplit(&part, 15_000, time.Minute+minSurgePause/2), "the part of a split must move at once")
}
