package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestWriteOfAQuietAccountPassesThoseThatWaitForCredit(t *testing.T) {
	const valueBytes = 8000
	const putCount = 3000
	f := newFixture(t, Config{})
	metadata := map[string]string{"a": strings.Repeat("x", valueBytes)}
	for index := range putCount {
		f.client.Put(&zephyrv1.PutRequest{Bucket: "videos", Key: fmt.Sprint(index), UserMetadata: metadata}, 0, recordResult[wire.WriteReply](f))
	}
	f.startLargePuts("videos-of-a-quiet-account", 1, 0)
	f.waitForResults(putCount + 1)
	require.Empty(t, f.failures)
	quietIndex := slices.IndexFunc(f.received, func(request receivedRequest) bool { return request.message.GetPut().Bucket != "videos" })
	require.LessOrEqual(t, quietIndex, initialPutCount+1)
}

func TestAccountAtTheLimitOnOutstandingOperationsLeavesSpaceForOthers(t *testing.T) {
	const maxOutstanding = 100
	f := newFixture(t, Config{MaxOutstanding: maxOutstanding})
	// startGets returns how many of the gets are accepted.
	startGets := func(count int, getBucket func(index int) string) int {
		initialCount := f.client.outstandingCount
		for index := range count {
			f.startGet(getBucket(index), index)
		}
		return f.client.outstandingCount - initialCount
	}
	for round := 1; round <= 2; round++ {
		require.Equal(t, maxOutstanding, startGets(2*maxOutstanding, func(int) string { return "heavy" }))
		require.Equal(t, maxOutstanding/4, startGets(maxOutstanding, func(index int) string { return fmt.Sprint("quiet", index) }))
		f.waitForResults(round * 3 * maxOutstanding)
		require.Len(t, f.failures, round*(2*maxOutstanding-maxOutstanding/4))
	}
}

func TestCallsOfManyAccountsLeaveOutstandingOperationsToAHealthyCell(t *testing.T) {
	const maxOutstanding, stepCount = 1000, 3000
	for name, test := range map[string]struct {
		injectFault  func(*fixture)
		isBackground bool
	}{
		"the other cell is killed":                   {injectFault: func(f *fixture) { f.caches["d"].Crash(true) }},
		"the range of the other cell is unavailable": {injectFault: func(*fixture) {}},
		"background calls wait": {isBackground: true, injectFault: func(f *fixture) {
			f.world.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.GetGet().GetBucket() != "videos" })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f, waitingCount, peakCount := newFixture(t, Config{MaxOutstanding: maxOutstanding}), 0, 0
			f.respond = func(string) *wire.Message {
				if f.received[len(f.received)-1].message.GetGet().GetBucket() == "videos" {
					return rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no majority")
				}
				return nil
			}
			test.injectFault(f)
			for step := range stepCount {
				for index := range 2 {
					waitingCount++
					request := &zephyrv1.GetRequest{Bucket: "videos", Key: "a", Account: fmt.Sprint(step, index), IsBackground: test.isBackground}
					f.client.Get(request, 0, func(*wire.GetReply, *wire.Error) { waitingCount-- })
				}
				f.startGet("clips", step)
				f.world.RunFor(time.Millisecond)
				peakCount = max(peakCount, waitingCount)
			}
			f.world.RunFor(2 * rpc.DefaultTimeout)
			require.Empty(t, f.failures)
			require.Equal(t, stepCount, f.successCount)
			require.GreaterOrEqual(t, peakCount, maxOutstanding*9/10, "calls must wait while there is space")
			require.True(t, f.client.group.accounts.IsEmpty())
		})
	}
}
