package goheap

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeLoad struct {
	isLoaded        atomic.Bool
	collectionCount atomic.Int32
}

func (l *fakeLoad) IsLoaded() bool { return l.isLoaded.Load() }

func (l *fakeLoad) RunCollection(collect func()) {
	collect()
	l.collectionCount.Add(1)
}

func TestCollectorStartsTheCyclesOnlyUnderLoad(t *testing.T) {
	startPacing()
	var load fakeLoad
	var collector sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer collector.Wait()
	defer cancel()
	collector.Go(func() { RunCollector(ctx, &load) })
	isGOGCOff := func() bool { return readMetric("/gc/gogc:percent") > math.MaxInt32 }

	load.isLoaded.Store(true)
	require.Eventually(t, isGOGCOff, time.Minute, time.Millisecond)
	runtime.GC()
	require.Zero(t, load.collectionCount.Load())
	for range testHeadroomBytes >> 20 {
		garbage = make([]byte, 1<<20)
	}
	require.Eventually(t, func() bool { return load.collectionCount.Load() == 1 }, time.Minute, time.Millisecond)
	require.True(t, isGOGCOff())

	load.isLoaded.Store(false)
	require.Eventually(t, func() bool { return !isGOGCOff() }, time.Minute, time.Millisecond)
}
