package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newBusyRounds returns the rounds of a store that only follows, and whose last round started at
// 1 s on its loop and 2 ms after a multiple of the longest interval on the wall clock.
func newBusyRounds() *Rounds {
	rounds := &Rounds{}
	for now := time.Duration(0); now < time.Second; now += 50 * time.Millisecond {
		rounds.RecordApplied(5000)
		rounds.UpdateInterval(now)
	}
	rounds.StartRound(time.Second, time.Unix(1000, int64(2*time.Millisecond)))
	return rounds
}

func TestBusyStoreAlignsRoundsWithTheWallClock(t *testing.T) {
	rounds := newBusyRounds()
	rounds.RecordArrival(time.Second, 1, true)
	require.Equal(t, time.Second-2*time.Millisecond+proposalRounds.MaxInterval, rounds.GetNextStart())
}

func TestRoundsAreShortOnlyDuringAFlood(t *testing.T) {
	rounds, now := &Rounds{}, time.Duration(0)
	for _, step := range []struct {
		writeRate int
		expected  time.Duration
	}{
		{floodEndRate + 10_000, longRounds.period}, {200_000, shortRounds.period}, {floodEndRate + 10_000, shortRounds.period}, {100_000, longRounds.period},
	} {
		for range 40 {
			now += 50 * time.Millisecond
			rounds.RecordApplied(step.writeRate / 20)
			rounds.UpdateInterval(now)
		}
		rounds.StartRound(now, time.Unix(1000, 0))
		rounds.RecordArrival(now, 1, true)
		require.Equal(t, now+step.expected, rounds.GetNextStart(), "at %d writes per second", step.writeRate)
	}
	require.Equal(t, 4*time.Millisecond, GetWriteDelay(time.Unix(1000, 0), false))
	require.Equal(t, 2*time.Millisecond, GetWriteDelay(time.Unix(1000, 0), true))
}

func TestSyncWaitsForTheStoresThatWerePunctualInThePreviousRound(t *testing.T) {
	rounds, previous := newBusyRounds(), time.Unix(1000, 0)
	current := previous.Add(proposalRounds.MaxInterval)
	rounds.RecordEntries(1, previous)
	rounds.RecordEntries(2, previous.Add(longRounds.maxSpread/2))
	rounds.RecordEntries(3, previous.Add(longRounds.maxSpread))

	rounds.RecordEntries(2, current)
	require.Equal(t, longRounds.maxSpread, rounds.GetSyncDelay(current))
	require.Zero(t, rounds.GetSyncDelay(current.Add(longRounds.maxSpread)))
	rounds.RecordEntries(1, current)
	require.Zero(t, rounds.GetSyncDelay(current))
}

func TestPauseEndsEarlyIfAllCallersWaitedForTheLastRound(t *testing.T) {
	rounds := newBusyRounds()
	rounds.RecordArrival(time.Second, 1, false)
	require.Equal(t, time.Second+maxArrivalGap, rounds.GetNextStart())
}

func TestIdleStoreDelaysNeitherRoundsNorSyncs(t *testing.T) {
	var rounds Rounds
	rounds.StartRound(time.Second, time.Unix(1000, 0))
	rounds.RecordArrival(time.Second, 1, true)
	require.Equal(t, time.Second, rounds.GetNextStart())
	require.Zero(t, rounds.GetSyncDelay(time.Unix(1000, 0)))
}
