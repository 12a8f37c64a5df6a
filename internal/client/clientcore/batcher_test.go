package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// schedulingTolerance covers the random delay with which a simulated loop starts an iteration,
// for up to three iterations.
const schedulingTolerance = 100 * time.Microsecond

// measureBatching sends open-loop reads to one cache. It returns the mean number of requests per
// write, and the longest time that a request was held.
func measureBatching(t *testing.T, config Config, meanGap time.Duration) (batchSize float64, maxDelay time.Duration) {
	f := newFixture(t, config)
	f.startGet("videos", 0) // Opens the connection.
	f.waitForResults(1)
	f.received = nil

	const requestCount = 2000
	var submittedAt []time.Duration
	f.runLoad(requestCount, meanGap, func(index int) {
		submittedAt = append(submittedAt, f.world.Now())
		f.startGet("videos", index)
	})
	f.waitForResults(1 + requestCount)
	writeTimes := map[time.Duration]bool{}
	for index, request := range f.received {
		require.Equal(t, fmt.Sprint(index), request.message.GetGet().Key)
		writeTimes[request.arrivedAt] = true
		maxDelay = max(maxDelay, request.arrivedAt-oneWayLatency-submittedAt[index])
	}
	return requestCount / float64(len(writeTimes)), maxDelay
}

func TestBusyConnectionBatchesWithinDelay(t *testing.T) {
	batchSize, maxDelay := measureBatching(t, Config{}, batching.MinClientDelay*2/5)
	require.Greater(t, batchSize, 3.0)
	require.LessOrEqual(t, maxDelay, batching.MinClientDelay+schedulingTolerance)
}

func TestIndependentArrivalsRarelyCountAsWaitingCallers(t *testing.T) {
	const arrivalCount, meanGap, latency = 20_000, 500 * time.Microsecond, 20 * time.Millisecond
	world := simloop.NewWorld(1)
	b := batcher{loop: world.StartProcess("client")}
	var outstandingCount, flushCount int
	for range arrivalCount {
		outstandingCount++
		if b.recordConcurrency(outstandingCount) {
			flushCount++
		}
		world.After(latency, func() { outstandingCount-- })
		world.RunFor(time.Duration(world.Rand().ExpFloat64() * float64(meanGap)))
	}
	t.Logf("%d of %d arrivals flush all batches", flushCount, arrivalCount)
	require.Less(t, flushCount, arrivalCount/50)
}

func TestOnlyFrequentArrivalsWithChangingPeaksAreIndependent(t *testing.T) {
	for name, test := range map[string]struct {
		gap, maxDelay         time.Duration
		isPeakFixed, expected bool
	}{
		"frequent":      {gap: 50 * time.Microsecond, maxDelay: DefaultMaxBatchDelay, expected: true},
		"rare":          {gap: time.Millisecond, maxDelay: DefaultMaxBatchDelay},
		"fixed callers": {gap: 50 * time.Microsecond, maxDelay: DefaultMaxBatchDelay, isPeakFixed: true},
		"short delay":   {gap: 50 * time.Microsecond, maxDelay: batching.MinClientDelay / 2},
	} {
		world := simloop.NewWorld(1)
		c := &Client{batcher: batcher{loop: world.StartProcess("client"), maxDelay: test.maxDelay}}
		for outstandingCount := 1; world.Now() < 4*concurrencyWindow; world.RunFor(test.gap) {
			if !test.isPeakFixed {
				outstandingCount++
			}
			c.batcher.recordConcurrency(outstandingCount)
		}
		require.Equal(t, test.expected, c.HasIndependentArrivals(), name)
	}
}

func TestIdleConnectionHasNoDelay(t *testing.T) {
	_, maxDelay := measureBatching(t, Config{}, 20*time.Millisecond)
	require.Less(t, maxDelay, schedulingTolerance)
}

func TestNegativeDelayDisablesBatching(t *testing.T) {
	_, maxDelay := measureBatching(t, Config{MaxBatchDelay: -1}, batching.MinClientDelay*2/5)
	require.Less(t, maxDelay, schedulingTolerance)
}

func TestSequentialCallersHaveNoDelay(t *testing.T) {
	for _, callerCount := range []int{1, 8} {
		f := newFixture(t, Config{})
		f.startGet("videos", 0)
		f.waitForResults(1)
		var readRepeatedly func()
		readRepeatedly = func() {
			start := f.world.Now()
			f.client.Get(&zephyrv1.GetRequest{Bucket: "videos", Key: "k"}, 0, func(*wire.GetReply, *wire.Error) {
				require.Less(t, f.world.Now()-start, 2*oneWayLatency+schedulingTolerance)
				readRepeatedly()
			})
		}
		for range callerCount {
			readRepeatedly()
			f.world.RunFor(30 * time.Microsecond)
		}
		f.world.RunFor(200 * time.Millisecond)
		require.Greater(t, len(f.received), 400*callerCount)
	}
}

func TestOnlyBusyConnectionWaitsLongerAfterAnOfferOfAffinity(t *testing.T) {
	for meanGap, expected := range map[time.Duration]time.Duration{400 * time.Microsecond: batching.AffinityClientDelay, 2 * maxBusyGap: 0} {
		world := simloop.NewWorld(1)
		b, state := batcher{loop: world.StartProcess("client"), maxDelay: DefaultMaxBatchDelay}, &cacheConn{offer: affinityOffer{requestRate: 1}}
		var delay time.Duration
		for range 100 {
			world.RunFor(meanGap)
			delay = b.recordArrival(state)
		}
		require.Equal(t, expected, delay)
	}
}
