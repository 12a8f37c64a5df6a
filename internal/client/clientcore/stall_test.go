package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// The stalled cache alone has the spare capacity to serve its backlog in 2.2 s. See journal/bugs/stall-leaves-backlog.md.
func TestShortStallOfABusyCacheLeavesNoLastingBacklog(t *testing.T) {
	const utilization, stall, recoveryDuration, maxOverdueShare = 0.88, 300 * time.Millisecond, 4 * time.Second, 0.02
	for phase := range 4 {
		f := newFleetFixtureWithGap(t, 1, 12, utilization, 4*time.Millisecond)
		f.missCost = 25
		f.world.RunFor(time.Second + time.Duration(phase)*137*time.Millisecond)
		stalled := f.cells[0][0].process
		stalled.Pause()
		f.world.RunFor(stall)
		stalled.Resume()
		f.world.RunFor(recoveryDuration)
		counts := f.measureCounts(2 * time.Second)
		require.Less(t, counts.getRatio(counts.overdueAttempts), maxOverdueShare, "phase %d: %+v", phase, counts)
	}
}

func TestStalledCallsGiveWayToLaterOnesOfOtherAccounts(t *testing.T) {
	const maxOutstanding, stalledCount, slowCount, quietCount = 100, 90, 33, 10
	f := newFixture(t, Config{MaxOutstanding: maxOutstanding})
	f.respond = func(cache string) *wire.Message {
		if cache == "d" {
			return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no leader")
		}
		return nil
	}
	startGets := func(bucket string, count int, done func(*wire.GetReply, *wire.Error)) {
		for index := range count {
			f.client.Get(&zephyrv1.GetRequest{Bucket: bucket, Key: "a", Account: fmt.Sprint(bucket, index)}, 0, done)
		}
	}
	startGets("unavailable", stalledCount, func(*wire.GetReply, *wire.Error) {})
	f.world.RunFor(100 * time.Millisecond)
	for index := range uint32(slowCount) {
		f.client.group.accounts.Charge(admission.Holding{Holder: admission.Holder{Account: index}, Cost: 1})
	}
	f.world.RunFor(2 * maxBackoff)
	startGets("clips", quietCount, recordResult[wire.GetReply](f))
	f.waitForResults(quietCount)
	require.Empty(t, f.failures)
}
