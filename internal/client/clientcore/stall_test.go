package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The stalled cache alone has the spare capacity to serve its backlog in 2.2 s. See journal/bugs/stall-leaves-backlog.md.
func TestKnownBugShortStallOfABusyCacheLeavesABacklogOfSeconds(t *testing.T) {
	const utilization, recoveryDuration, maxOverdueShare = 0.88, 4 * time.Second, 0.02
	getOverdueShareAfter := func(stall time.Duration) float64 {
		f := newFleetFixtureWithGap(t, 1, 12, utilization, 4*time.Millisecond)
		f.missCost = 25
		f.world.RunFor(time.Second)
		stalled := f.cells[0][0].process
		stalled.Pause()
		f.world.RunFor(stall)
		stalled.Resume()
		f.world.RunFor(recoveryDuration)
		counts := f.measureCounts(2 * time.Second)
		t.Logf("stall=%v: %+v", stall, counts)
		return counts.getRatio(counts.overdueAttempts)
	}
	require.Less(t, getOverdueShareAfter(0), maxOverdueShare, "control: no cache stalls")
	require.GreaterOrEqual(t, getOverdueShareAfter(300*time.Millisecond), maxOverdueShare)
}
