package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestTransfersShareAQuarterOfTheCPUs(t *testing.T) {
	const jobDuration, runDuration = 2 * time.Millisecond, 4 * time.Second
	for _, cpuCount := range []int{1, 2, 6, 8} {
		world := simloop.NewWorld(1)
		loop := world.StartProcess("store")
		throttle, busyTimes := newThrottle(loop, cpuCount), [maxOutgoingSnapshots]time.Duration{}
		var runJobs func(index int)
		runJobs = func(index int) {
			throttle.run(func(finish func()) {
				loop.After(jobDuration, func() {
					busyTimes[index] += jobDuration
					finish()
					runJobs(index)
				})
			})
		}
		for index := range busyTimes {
			runJobs(index)
		}
		world.RunFor(runDuration)
		for _, busyTime := range busyTimes {
			require.InEpsilon(t, float64(cpuCount)/4/maxOutgoingSnapshots, busyTime.Seconds()/runDuration.Seconds(), 0.05, "%d CPUs", cpuCount)
		}
	}
}
