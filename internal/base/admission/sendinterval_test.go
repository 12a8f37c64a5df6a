package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The receiver serves 1 request of the flood per millisecond, so the credit of its flow never covers a full batch.
func TestBlockedFloodKeepsTheSendInterval(t *testing.T) {
	const sendInterval, duration = 20 * time.Millisecond, 4 * time.Second
	f := newSenderFixture()
	f.sendInterval = sendInterval
	var busyUntil time.Duration
	f.serve = func(account uint32, reply func(heldTime, queueWait time.Duration)) {
		if account == quietAccount {
			reply(time.Microsecond, 0)
			return
		}
		busyUntil = max(busyUntil, f.receiver.Now()) + time.Millisecond
		wait := busyUntil - f.receiver.Now()
		f.receiver.After(wait, func() { reply(wait, wait) })
	}
	f.runLoad(duration, 2)
	f.runLoad(duration, 2)
	require.Zero(t, f.shedCounts[quietAccount])
	require.Greater(t, f.successCounts[heavyAccount], int(duration/time.Millisecond)*9/10)
	require.Less(t, len(f.packetTimes), int(duration/sendInterval)*3/2)
}
