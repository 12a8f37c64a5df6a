package transport

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWatchedDescriptorRunsItsCallbackOncePerEvent(t *testing.T) {
	loop, events := startLoop(t, LoopConfig{}), make(chan struct{}, 100)
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	signalDescriptor := func() {
		_, err := unix.Write(descriptor, binary.NativeEndian.AppendUint64(nil, 1))
		require.NoError(t, err)
	}
	var stop func()
	loop.Run(func() { stop, err = loop.WatchDescriptor(descriptor, func() { events <- struct{}{} }) })
	require.NoError(t, err)
	for range 3 {
		signalDescriptor()
		receiveValue(t, events)
	}
	loop.Run(stop)
	signalDescriptor()
	for range 3 {
		loop.Run(func() {})
	}
	require.Empty(t, events)
}
