package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// startBurst returns how many of count gets of one account reach cache d at once, beside one of a quiet account.
func (f *fixture) startBurst(count int) (sentCount int, isQuietGetSent bool) {
	f.takeCounts()
	for index := range count {
		f.startGet("noisy", index)
	}
	f.startGet("quiet", 0)
	f.world.RunFor(oneWayLatency * 3 / 2)
	for _, request := range f.received {
		isQuietGetSent = isQuietGetSent || request.message.GetGet().GetBucket() == "quiet"
	}
	return len(f.received), isQuietGetSent
}

func TestOnlyASaturatedCacheLimitsTheAttemptsOfHeavyAccounts(t *testing.T) {
	const burstSize = 100
	for _, isSaturated := range []bool{false, true} {
		f := newFixture(t, Config{MaxBatchDelay: -1})
		f.respond = func(string) *wire.Message {
			reply := rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "scripted")
			reply.GetError().IsCacheSaturated = isSaturated
			return reply
		}
		f.startGet("noisy", 0)
		f.waitForResults(1)
		f.respond = nil

		sentCount, isQuietGetSent := f.startBurst(burstSize)
		require.True(t, isQuietGetSent)
		require.Equal(t, isSaturated, sentCount <= minAttemptLimit+1, "%d attempts", sentCount)
		f.waitForResults(burstSize + 2)
		require.Equal(t, burstSize+1, f.successCount, "the calls beyond the limit wait")

		f.world.RunFor(attemptLimitLifetime)
		sentCount, _ = f.startBurst(burstSize)
		require.Equal(t, burstSize+1, sentCount)
	}
}

func TestWaitsForTheWindowAndForASaturatedCacheShareHalfOfTheTimeout(t *testing.T) {
	const putCount, timeout = 3 * writeWindowBytes / largePutBytes, 4 * time.Second
	f := newFixture(t, Config{MaxBatchDelay: -1})
	f.respond = func(string) *wire.Message {
		reply := rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "scripted")
		reply.GetError().IsCacheSaturated = true
		return reply
	}
	f.startLargePuts("videos", 1, 0)
	f.waitForResults(1)
	f.respond = nil
	f.setOneWayLatency(100 * time.Millisecond)
	f.startLargePuts("videos", putCount, timeout)
	f.world.RunFor(timeout/2 + 300*time.Millisecond)
	require.Equal(t, putCount+1, f.successCount+len(f.failures))
	require.Positive(t, f.successCount)
}
