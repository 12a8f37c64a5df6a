package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// The receiver's speed falls, as that of a saturated CPU does, so the credit in flight exceeds the limit for a while.
// See journal/bugs/quiet-account-waits-for-credit.md.
func TestKnownBugCallsOfAQuietAccountExpireBehindTheCreditOfAFlood(t *testing.T) {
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
	require.Positive(t, countQuietExpirations(finalServiceTime/8))
}
