package goheap

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsTheLiveHeap(t *testing.T) {
	const headroomBytes = 64 << 20
	waitForGCPercent := func(lowest, highest uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			percent := samples[0].Value.Uint64()
			return lowest <= percent && percent <= highest
		}, time.Minute, time.Millisecond)
	}
	adjustGCPercent(headroomBytes)
	waitForGCPercent(800, 1600)
	live := make([]byte, 8*headroomBytes)
	waitForGCPercent(MinGCPercent, MinGCPercent)
	runtime.KeepAlive(live)
	waitForGCPercent(800, 1600)
}
