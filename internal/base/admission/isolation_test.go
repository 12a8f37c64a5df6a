package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// The receiver's speed falls, as that of a saturated CPU does, so the credit in flight exceeds the limit for a while.
// See journal/bugs/quiet-account-waits-for-credit.md.
func TestCallsOfAQuietAccountPassTheCreditOfAFlood(t *testing.T) {
	const (
		// creditTimeout is how long the Go client lets a call with a timeout of 1 s wait for credit.
		creditTimeout                      = time.Second / 3
		finalServiceTime                   = 400 * time.Microsecond
		floodPerMillisecond, stepsPerQuiet = 40, 20
	)
	countQuietExpirations := func(initialServiceTime time.Duration) int {
		f, serviceTime := newSenderFixture(), initialServiceTime
		var busyUntil time.Duration
		f.serve = func(_ uint32, reply func(heldTime, queueWait time.Duration)) {
			busyUntil = max(busyUntil, f.receiver.Now()) + serviceTime
			f.receiver.After(busyUntil-f.receiver.Now(), func() { reply(0, 0) })
		}
		offerRequest := func(account uint32) {
			f.sender.Enqueue(admission.Work{Account: account, Cost: 1, Deadline: f.world.Now() + creditTimeout}, account)
		}
		for step := range 4000 {
			if step == 1000 {
				serviceTime = finalServiceTime
			}
			for range floodPerMillisecond {
				offerRequest(heavyAccount)
			}
			if step%stepsPerQuiet == 0 {
				offerRequest(quietAccount)
			}
			f.world.RunFor(time.Millisecond)
		}
		require.Positive(t, f.shedCounts[heavyAccount])
		t.Logf("initialServiceTime=%v: %d quiet calls expired, and %d were sent", initialServiceTime, f.shedCounts[quietAccount], f.sentCounts[quietAccount])
		return f.shedCounts[quietAccount]
	}
	require.Zero(t, countQuietExpirations(finalServiceTime), "control: the receiver has a constant speed")
	require.Zero(t, countQuietExpirations(finalServiceTime/8))
}

// The resource belongs to a whole store, like its tokens. See journal/bugs/flood-gets-share-per-range.md.
func TestFloodOverManyRangesGetsOneShareOfAQueue(t *testing.T) {
	const capacityPerMillisecond, floodPerMillisecond, quietRangeID = 6, 18, 1000
	countQuietSheds := func(floodRangeCount int) int {
		shedCounts, floodCount := map[uint32]int{}, 0
		queue := admission.NewQueue(math.MaxInt, admission.MaxStandingWait, func(account uint32, _ time.Duration) { shedCounts[account]++ })
		for now := time.Millisecond; now <= 3*time.Second; now += time.Millisecond {
			pushWrite := func(account uint32, rangeID int) {
				queue.Push(admission.Work{Account: account, Lane: admission.GetRangeLane(uint64(rangeID), 0), Cost: 1, Deadline: now + time.Second}, account, now)
			}
			for range floodPerMillisecond {
				floodCount++
				pushWrite(heavyAccount, floodCount%floodRangeCount)
			}
			pushWrite(quietAccount, quietRangeID)
			freeCount := capacityPerMillisecond
			queue.Serve(now, func(uint32, time.Duration) admission.Verdict {
				if freeCount--; freeCount < 0 {
					return admission.ResourceFull
				}
				return admission.Started
			})
		}
		require.Positive(t, shedCounts[heavyAccount])
		t.Logf("floodRangeCount=%d: %d of 3000 quiet writes were shed", floodRangeCount, shedCounts[quietAccount])
		return shedCounts[quietAccount]
	}
	require.Zero(t, countQuietSheds(1), "control: the flood has one range")
	require.Zero(t, countQuietSheds(100))
}
