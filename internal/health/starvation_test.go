package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestStoreHandsOffOnlyIfItsLoopLagsUnderALoadThatOthersKeepUpWith(t *testing.T) {
	const otherRate = 10_000
	for name, test := range map[string]struct {
		lag, otherLag time.Duration
		rate          float64
		// maxDelay is 0 if the store must keep its leaderships.
		maxDelay time.Duration
	}{
		"starved":          {lag: 20 * time.Millisecond, rate: otherRate, maxDelay: 3 * time.Second},
		"nearly stopped":   {lag: 120 * time.Millisecond, rate: otherRate, maxDelay: 1200 * time.Millisecond},
		"busy host":        {lag: 10 * time.Millisecond, rate: otherRate},
		"flooded":          {lag: 20 * time.Millisecond, rate: 3 * otherRate},
		"all stores lag":   {lag: 20 * time.Millisecond, otherLag: 10 * time.Millisecond, rate: otherRate},
		"previous release": {lag: 20 * time.Millisecond, otherLag: -1, rate: otherRate},
	} {
		m, heartbeat := NewMonitor(), &wire.StoreHeartbeat{HasReceivedHeartbeat: true, RequestsPerSecond: otherRate}
		if test.otherLag >= 0 {
			heartbeat.LoopLagMicroseconds = new(uint32(test.otherLag.Microseconds()))
		}
		for storeID := range uint32(5) {
			m.AddLink(storeID).RecordHeartbeat(heartbeat, time.Unix(0, 0))
		}
		now, handsOff := time.Duration(0), false
		for tickGap := TickInterval + test.lag; now < 10*time.Second && !handsOff; {
			now += tickGap
			m.Requests.Add(int(test.rate * tickGap.Seconds()))
			handsOff = m.Tick(now, func() bool { return false }, func() bool { return true })
		}
		require.Equal(t, test.maxDelay > 0, handsOff, name)
		require.True(t, !handsOff || now <= test.maxDelay, "%s: the hand-off has taken %v", name, now)
	}
}
