package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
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

// newSaturatedFixture returns a fixture whose client limits its attempts to cache d, at a round trip of 200 ms.
func newSaturatedFixture(t *testing.T) *fixture {
	f := newFixture(t, Config{MaxBatchDelay: -1})
	f.respond = func(string) *wire.Message {
		reply := rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "scripted")
		reply.GetError().IsCacheSaturated = true
		return reply
	}
	f.startLargePuts("videos", 1, 0)
	f.waitForResults(1)
	f.respond, f.failures = nil, nil
	f.setOneWayLatency(100 * time.Millisecond)
	return f
}

func TestWaitsForTheWindowAndForASaturatedCacheShareHalfOfTheTimeout(t *testing.T) {
	const putCount, timeout = 3 * writeWindowBytes / largePutBytes, 4 * time.Second
	f := newSaturatedFixture(t)
	f.startLargePuts("videos", putCount, timeout)
	f.world.RunFor(timeout/2 + 300*time.Millisecond)
	require.Equal(t, putCount, f.successCount+len(f.failures))
	require.Positive(t, f.successCount)
}

func TestWaitTimeoutEndsTheBacklogOfItsAccount(t *testing.T) {
	const timeout = 2 * time.Second
	for queue, putCount := range map[string]int{"attempt limit": 200, "window": 8 * writeWindowBytes / largePutBytes} {
		t.Run(queue, func(t *testing.T) {
			f := newSaturatedFixture(t)
			if queue == "window" {
				f.world.RunFor(attemptLimitLifetime)
			}
			f.startLargePuts("videos", putCount, timeout)
			f.world.RunFor(timeout / 4)
			codes := map[string]wire.Code{}
			startPut := func(bucket, key string, timeout time.Duration) {
				request := &zephyrv1.PutRequest{Bucket: bucket, Key: key, UserMetadata: largeMetadata}
				f.client.Put(request, timeout, func(_ *wire.WriteReply, failure *wire.Error) { codes[key] = failure.GetCode() })
			}
			startPut("videos", "same backlog", timeout)
			startPut("videos", "longer timeout", 10*timeout)
			startPut("quiet", "idle account", timeout)
			startPut("quiet", "other account", timeout)
			f.world.RunFor(timeout/4 + 2*hedgeCheckInterval)
			startPut("videos", "later call", timeout)
			f.waitUntil(func() bool { return f.client.outstandingCount == 0 })
			require.Equal(t, map[string]wire.Code{
				"same backlog": wire.Code_CODE_RESOURCE_EXHAUSTED, "longer timeout": 0, "idle account": 0, "other account": 0, "later call": 0,
			}, codes)
		})
	}
}

func TestShortTimeoutEndsAWaitBehindCallsWithLongOnes(t *testing.T) {
	const timeout = 200 * time.Millisecond
	f := newSaturatedFixture(t)
	f.startLargePuts("videos", 40, time.Minute)
	f.startLargePuts("videos", 1, timeout)
	f.world.RunFor(timeout)
	require.Len(t, f.failures, 1)
	f.waitForResults(41)
	require.Len(t, f.failures, 1)
}

func TestRetryPassesTheFirstAttemptsThatWaitForASaturatedCache(t *testing.T) {
	const putCount = 200
	f := newSaturatedFixture(t)
	f.client.getRetryBudget(2).addTokens(1, f.client.loop.Now())
	f.failAttempts(wire.Code_CODE_RESOURCE_EXHAUSTED, wire.Code_CODE_UNSPECIFIED)
	var hasSucceeded bool
	f.client.Put(&zephyrv1.PutRequest{Bucket: "videos", Key: "retried"}, 0, func(_ *wire.WriteReply, failure *wire.Error) { hasSucceeded = failure == nil })
	f.startLargePuts("videos", putCount, time.Minute)
	f.waitForResults(putCount)
	require.True(t, hasSucceeded)
}
