package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newBusyRoundTimer returns the timer of a store that only follows, and whose last round started at
// 1 s on its loop and 2 ms after a multiple of maxPause on the wall clock.
func newBusyRoundTimer() *roundTimer {
	timer := &roundTimer{}
	for range 10 {
		timer.recordApplied(10_000)
		timer.tick()
	}
	timer.startRound(time.Second, time.Unix(1000, int64(2*time.Millisecond)))
	return timer
}

func TestBusyStoreAlignsRoundsAndSyncsWithTheWallClock(t *testing.T) {
	timer := newBusyRoundTimer()
	timer.recordArrival(time.Second, 1, true)
	require.Equal(t, time.Second-2*time.Millisecond+maxPause, timer.getNextStart())
	require.Equal(t, roundSpread, timer.getSyncDelay(time.Unix(1000, 0)))
	require.Zero(t, timer.getSyncDelay(time.Unix(1000, int64(2*roundSpread))))
}

func TestPauseEndsEarlyIfAllCallersWaitedForTheLastRound(t *testing.T) {
	timer := newBusyRoundTimer()
	timer.recordArrival(time.Second, 1, false)
	require.Equal(t, time.Second+maxArrivalGap, timer.getNextStart())
}

func TestIdleStoreDelaysNeitherRoundsNorSyncs(t *testing.T) {
	var timer roundTimer
	timer.startRound(time.Second, time.Unix(1000, 0))
	timer.recordArrival(time.Second, 1, true)
	require.Equal(t, time.Second, timer.getNextStart())
	require.Zero(t, timer.getSyncDelay(time.Unix(1000, 0)))
}
