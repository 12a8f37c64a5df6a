package goheap

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testHeadroomBytes = 64 << 20

var startPacing = sync.OnceFunc(func() { adjustGCPercent(testHeadroomBytes) })

var garbage []byte

func TestPostponedCollectionWaitsForItsGarbageAndRestoresThePacing(t *testing.T) {
	const chunkBytes, garbageBytes = 1 << 20, 4 * testHeadroomBytes
	startPacing()
	memoryLimit := debug.SetMemoryLimit(-1)
	PostponeCollection(garbageBytes)
	cycleCount, allocatedBytes := readMetric("/gc/cycles/total:gc-cycles"), 0
	for ; readMetric("/gc/cycles/total:gc-cycles") == cycleCount; allocatedBytes += chunkBytes {
		require.Less(t, allocatedBytes, 8*garbageBytes)
		garbage = make([]byte, chunkBytes)
	}
	require.Greater(t, allocatedBytes, garbageBytes/2)
	require.Eventually(t, func() bool {
		runtime.GC()
		return debug.SetMemoryLimit(-1) == memoryLimit && readMetric("/gc/gogc:percent") <= 1600
	}, time.Minute, time.Millisecond)
}

func TestHeadroomFollowsTheLiveHeap(t *testing.T) {
	waitForGCPercent := func(lowest, highest uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			percent := readMetric("/gc/gogc:percent")
			return lowest <= percent && percent <= highest
		}, time.Minute, time.Millisecond)
	}
	startPacing()
	waitForGCPercent(800, 1600)
	live := make([]byte, 8*testHeadroomBytes)
	waitForGCPercent(MinGCPercent, MinGCPercent)
	runtime.KeepAlive(live)
	waitForGCPercent(800, 1600)
}
