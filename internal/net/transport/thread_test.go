package transport

import (
	"runtime"
	"testing"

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

func TestLoopsArePinnedAndPrioritizedOnlyIfTheyFillTheCPUs(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	cpus, err := cpuset.GetAllowed()
	require.NoError(t, err)
	for _, loopCount := range []int{len(cpus), len(cpus) + 1} {
		original, loops := getThreadSettings(t), make([]*Loop, loopCount)
		for index := range loops {
			loops[index] = startLoop(t, LoopConfig{})
		}
		require.NoError(t, PinLoops(loops))

		for index, loop := range loops {
			expected := original
			if loopCount == len(cpus) {
				expected.cpus.Zero()
				expected.cpus.Set(cpus[index])
			}
			loop.Run(func() { assert.Equal(t, expected, getThreadSettings(t)) })
		}
		background := original
		if loopCount == len(cpus) {
			background.niceness = min(original.niceness+backgroundNiceness, 19)
		}
		require.Equal(t, background, getThreadSettings(t))
		for range 20 { // A loop that waits in a raw system call must let a collection run.
			loops[0].Run(func() {})
			runtime.GC()
		}
	}
}
