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
			throttle.run(priorityCold, func(finish func()) {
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

func TestHotTransferPreemptsAColdOneWithoutStarvingIt(t *testing.T) {
	const jobDuration, runDuration = 2 * time.Millisecond, 10 * time.Second
	world := simloop.NewWorld(1)
	loop := world.StartProcess("store")
	throttle, jobCounts := newThrottle(loop, 1), map[priority]int{}
	var runJobs func(priority priority)
	runJobs = func(priority priority) {
		throttle.run(priority, func(finish func()) {
			loop.After(jobDuration, func() {
				jobCounts[priority]++
				finish()
				runJobs(priority)
			})
		})
	}
	for _, priority := range []priority{priorityCold, priorityHot, priorityHotAndSmall} {
		runJobs(priority)
	}
	world.RunFor(runDuration)
	require.InDelta(t, runDuration.Seconds()/maxPreemptionTime.Seconds(), jobCounts[priorityCold], 1)
	require.InEpsilon(t, int(runDuration/jobDuration)/cpusPerBusySlot, jobCounts[priorityHot], 0.05)
	require.InEpsilon(t, int(runDuration/jobDuration), jobCounts[priorityHotAndSmall], 0.05)
}
