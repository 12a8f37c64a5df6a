package rpc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

var testPolicy = rpc.HedgePolicy{MinDelay: 10 * time.Millisecond, MaxDelay: time.Second, DeviationFactor: 4}

func TestHedgeDelayFollowsTheTailAndNotOneOutlier(t *testing.T) {
	estimator := rpc.NewLatencyEstimator(&testPolicy)
	require.Equal(t, testPolicy.MinDelay, estimator.GetHedgeDelay())
	for index := range 200 {
		estimator.Record(time.Duration(20+index%2*20) * time.Millisecond)
	}
	require.InEpsilon(t, 70*time.Millisecond, estimator.GetHedgeDelay(), 0.05)
	estimator.Record(time.Minute)
	require.Less(t, estimator.GetHedgeDelay(), 140*time.Millisecond)
	for range 200 {
		estimator.Record(time.Millisecond)
	}
	require.Equal(t, testPolicy.MinDelay, estimator.GetHedgeDelay())
}

func TestPenaltyDoublesPerIncidentAndDecaysWithReplies(t *testing.T) {
	health, now := rpc.NewHealthTracker(newFixture().peer, &testPolicy), time.Second
	measurePenalty := func() time.Duration {
		start := now
		for range 10 {
			health.Penalize(start, start)
		}
		for !health.CheckHealth(now) {
			now += time.Millisecond
		}
		return now - start
	}
	for _, expected := range []int64{40, 80, 160, 320, 640, 1280, 2000, 2000} {
		require.Equal(t, expected, measurePenalty().Milliseconds())
	}
	for range 100 {
		health.RecordReply(now, now+time.Millisecond)
	}
	require.Equal(t, 40*time.Millisecond, measurePenalty())
}

func TestCallersReturnToARestartedNodeGradually(t *testing.T) {
	const callerCount, step = 200, 100 * time.Millisecond
	f := newFixture()
	f.server.Crash(true)
	var trackers []rpc.HealthTracker
	for range callerCount {
		peer := rpc.NewPeer(f.client, "server")
		peer.Send(&wire.Message{})
		trackers = append(trackers, rpc.NewHealthTracker(peer, &testPolicy))
	}
	f.After(3*time.Second, f.startServer)
	for range 55 {
		f.RunFor(step)
		previousCount := len(trackers)
		trackers = slices.DeleteFunc(trackers, func(health rpc.HealthTracker) bool { return health.CheckHealth(f.client.Now()) })
		require.Less(t, previousCount-len(trackers), callerCount/5)
	}
	require.Empty(t, trackers)
}
