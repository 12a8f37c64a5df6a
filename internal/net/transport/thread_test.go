package transport

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
)

type threadSettings struct {
	cpus     unix.CPUSet
	niceness int32
}

func getThreadSettings(t *testing.T) (settings threadSettings) {
	attributes, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	require.NoError(t, unix.SchedGetaffinity(0, &settings.cpus))
	settings.niceness = attributes.Nice
	return settings
}

func TestLoopsArePinnedAndPrioritized(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	cpus, err := cpuset.GetAllowed()
	require.NoError(t, err)
	original, pins := getThreadSettings(t), make([]Pin, len(cpus))
	for index := range pins {
		pins[index] = Pin{Loop: startLoop(t, LoopConfig{}), CPUs: cpus[index : index+1], HasPriority: true}
	}
	require.NoError(t, PinLoops(pins))

	for _, pin := range pins {
		expected := threadSettings{niceness: original.niceness}
		expected.cpus.Set(pin.CPUs[0])
		pin.Loop.Run(func() { assert.Equal(t, expected, getThreadSettings(t)) })
	}
	require.Equal(t, threadSettings{original.cpus, min(original.niceness+backgroundNiceness, 19)}, getThreadSettings(t))
	for range 20 { // A loop that waits in a raw system call must let a collection run.
		pins[0].Loop.Run(func() {})
		runtime.GC()
	}
}

func TestReservationFollowsTheUtilization(t *testing.T) {
	r, now := &reservation{}, time.Duration(0)
	for _, step := range []struct {
		utilization          float64
		isScarce, isExpected bool
	}{
		{0.4, false, false}, {0.6, false, true}, {0.4, false, true}, {0.2, false, false}, {0.4, false, false},
		{0.8, true, false}, {0.9, true, true}, {0.8, true, true}, {0.6, true, false},
	} {
		r.isCPUScarce = step.isScarce
		wasActive := r.isActive()
		now += utilizationWindow
		hasChanged := r.recordIteration(now-time.Duration(step.utilization*float64(utilizationWindow)), now)
		require.Equal(t, step.isExpected, r.isActive())
		require.Equal(t, step.isExpected != wasActive, hasChanged)
	}
}

func TestPeersOnOtherMachinesOutweighTheLocalOnes(t *testing.T) {
	var peers peerDistances
	for _, step := range []struct {
		roundTrip  time.Duration
		isExpected bool
	}{{20 * time.Microsecond, false}, {2 * time.Millisecond, false}, {distantRoundTrip, true}, {0, false}} {
		peers.recordPath(step.roundTrip)
		require.Equal(t, step.isExpected, peers.areMostlyDistant(), "after a round trip of %v", step.roundTrip)
	}
}

func TestLoadedLoopReservesItsCPUAndReturnsIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	cpus, err := cpuset.GetAllowed()
	require.NoError(t, err)
	if len(cpus) < 2 {
		t.Skip("needs 2 CPUs")
	}
	loop := startLoop(t, LoopConfig{})
	require.NoError(t, PinLoops([]Pin{{Loop: loop, CPUs: cpus[:1], MayReserve: true}}))
	hasOtherThreadCPUs := func(expected []int) bool {
		allowed, err := cpuset.GetAllowed()
		return err == nil && slices.Equal(expected, allowed)
	}
	require.Eventually(t, func() bool {
		loop.Run(func() { time.Sleep(utilizationWindow) })
		time.Sleep(time.Millisecond) // A goroutine that the loop has woken can start on its thread.
		return hasOtherThreadCPUs(cpus[1:])
	}, time.Minute, time.Millisecond)

	hasFired := make(chan struct{})
	loop.Post(func() { loop.After(time.Millisecond, func() { close(hasFired) }) })
	<-hasFired
	runtime.GC() // A polling loop must let a collection run.
	require.Eventually(t, func() bool { return hasOtherThreadCPUs(cpus) }, time.Minute, time.Millisecond)
}

func TestLoopKeepsItsCPUsWhenItChangesThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	original := getThreadSettings(t)
	cpus, err := cpuset.GetAllowed()
	require.NoError(t, err)
	loop := startLoop(t, LoopConfig{})
	require.NoError(t, PinLoops([]Pin{{Loop: loop, CPUs: cpus[:1]}}))
	expected := threadSettings{niceness: original.niceness}
	expected.cpus.Set(cpus[0])

	var firstID, currentID int
	loop.Run(func() { firstID = unix.Gettid() })
	require.Eventually(t, func() bool {
		loop.Run(func() {
			currentID = unix.Gettid()
			assert.Equal(t, expected, getThreadSettings(t))
			go func() { // It precedes the loop in the local queue, unless another thread takes it.
				for start := time.Now(); time.Since(start) < time.Millisecond; {
					continue
				}
			}()
			loop.yieldedAt = 0
			loop.avoidPreemption()
		})
		return currentID != firstID
	}, time.Minute, time.Millisecond)
	require.Eventually(t, func() (isReleased bool) {
		loop.Run(func() {
			var set unix.CPUSet
			assert.NoError(t, unix.SchedGetaffinity(firstID, &set))
			isReleased = set == original.cpus || unix.Gettid() == firstID
		})
		return isReleased
	}, time.Minute, time.Millisecond)
}

func TestLoopKeepsItsCPUsOnTheFormerThreadOfAnother(t *testing.T) {
	cpus, err := cpuset.GetAllowed()
	require.NoError(t, err)
	if len(cpus) < 2 {
		t.Skip("needs 2 CPUs")
	}
	others := &backgroundThreads{cpus: cpus}
	first, second := &pinnedThread{others: others, pin: Pin{CPUs: cpus[:1]}}, &pinnedThread{others: others, pin: Pin{CPUs: cpus[1:2]}}
	others.loopThreads = []*pinnedThread{first, second}
	threads := [...]*Loop{startLoop(t, LoopConfig{}), startLoop(t, LoopConfig{})}
	resumeOn := func(index int, resumed *pinnedThread) {
		threads[index].Run(func() {
			runtime.LockOSThread()
			assert.NoError(t, resumed.replace())
		})
	}
	resumeOn(0, first)
	resumeOn(1, second)
	resumeOn(1, first)
	resumeOn(0, second)
	for index, expected := range [][]int{second.pin.CPUs, first.pin.CPUs} {
		threads[index].Run(func() {
			allowed, _ := cpuset.GetAllowed()
			assert.Equal(t, expected, allowed)
		})
	}
}
