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

func TestLoopsArePinnedAndPrioritized(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	cpus, err := cpuset.GetAllowed()
	require.NoError(t, err)
	original, pins := getThreadSettings(t), make([]Pin, len(cpus))
	for index := range pins {
		pins[index] = Pin{startLoop(t, LoopConfig{}), cpus[index : index+1]}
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
