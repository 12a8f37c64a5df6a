package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func TestPinnedLoopKeepsItsPriorityAndLetsCollectionsRun(t *testing.T) {
	original, cpu := getThreadSettings(t), 0
	for !original.cpus.IsSet(cpu) {
		cpu++
	}
	loop := startLoop(t, LoopConfig{})
	require.ErrorContains(t, PinLoops([]*Loop{loop}, []int{1023}), "pin to CPUs [1023]")
	require.NoError(t, PinLoops([]*Loop{loop}, []int{cpu}))

	var pinned threadSettings
	loop.Run(func() { pinned = getThreadSettings(t) })
	require.Equal(t, 1, pinned.cpus.Count())
	require.Equal(t, original.niceness, pinned.niceness)
	require.Equal(t, threadSettings{original.cpus, min(original.niceness+backgroundNiceness, 19)}, getThreadSettings(t))
	for range 100 {
		loop.Run(func() {})
		runtime.GC()
	}
}
