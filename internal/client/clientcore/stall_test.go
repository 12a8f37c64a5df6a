package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The stalled cache alone has the spare capacity to serve its backlog in 2.2 s. See journal/bugs/stall-leaves-backlog.md.
func TestShortStallOfABusyCacheLeavesNoLastingBacklog(t *testing.T) {
	const utilization, stall, recoveryDuration, maxOverdueShare = 0.88, 300 * time.Millisecond, 4 * time.Second, 0.02
	for phase := range 4 {
		f := newFleetFixtureWithGap(t, 1, 12, utilization, 4*time.Millisecond)
		f.missCost = 25
		f.world.RunFor(time.Second + time.Duration(phase)*137*time.Millisecond)
		stalled := f.cells[0][0].process
		stalled.Pause()
		f.world.RunFor(stall)
		stalled.Resume()
		f.world.RunFor(recoveryDuration)
		counts := f.measureCounts(2 * time.Second)
		require.Less(t, counts.getRatio(counts.overdueAttempts), maxOverdueShare, "phase %d: %+v", phase, counts)
	}
}
