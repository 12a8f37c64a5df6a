package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// measureStreamShare returns the share of calls that path sends to the stream, and the time at which it ends. The
// calls leave in bursts, as under a send interval, and their round trips vary by half around roundTrip.
func measureStreamShare(path *datagramPath, roundTrip time.Duration) (share float64, now time.Duration) {
	const burstCount, meanGap = 2000, 80 * time.Millisecond
	random, streamCount := rand.New(rand.NewPCG(1, 1)), 0
	var replyTimes []time.Duration
	for now = time.Second; len(replyTimes) > 0 || now < burstCount*meanGap; {
		now += time.Duration(random.ExpFloat64() * float64(meanGap))
		for ; len(replyTimes) > 0 && replyTimes[0] <= now; replyTimes = replyTimes[1:] {
			path.recordReceipt(path.receivedNumber+1, replyTimes[0])
		}
		if now >= burstCount*meanGap {
			continue
		}
		if !path.tryStartCall(now) {
			streamCount++
			continue
		}
		replyAt := now + time.Duration((0.5+random.Float64())*float64(roundTrip))
		if len(replyTimes) > 0 {
			replyAt = max(replyAt, replyTimes[len(replyTimes)-1])
		}
		replyTimes = append(replyTimes, replyAt)
	}
	return float64(streamCount) / burstCount, now
}

func TestSlowPeerKeepsItsDatagramsAndASilentOneLosesThem(t *testing.T) {
	for roundTrip, expectedLimit := range map[time.Duration]time.Duration{
		2 * time.Millisecond: silencePolicy.MinDelay, 160 * time.Millisecond: silencePolicy.MaxDelay, 320 * time.Millisecond: silencePolicy.MaxDelay,
	} {
		path := &datagramPath{receivedNumber: 1, silence: rpc.NewLatencyEstimator(&silencePolicy)}
		share, now := measureStreamShare(path, roundTrip)
		t.Logf("with a round trip of %v, %.1f%% of the calls take the stream", roundTrip, 100*share)
		assert.Less(t, share, 0.01, roundTrip)
		assert.True(t, path.tryStartCall(now), roundTrip)
		assert.False(t, path.tryStartCall(now+expectedLimit), roundTrip)
	}
}
