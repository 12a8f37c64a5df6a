package clientcore

import (
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	datagramWarmUpCount = 30
	// warmRetryTokens has the successes of the warm-up, and the token that a second of waiting adds.
	warmRetryTokens = idleRetryTokens + datagramWarmUpCount*retryTokensPerSuccess + 1
)

// newDatagramFixture returns a client that is connected to all caches of cell 1, and so sends datagrams.
func newDatagramFixture(t *testing.T, faults simloop.DatagramFaults) *fixture {
	f := newFixture(t, Config{})
	for index := range datagramWarmUpCount {
		f.startGet("clips", index)
	}
	f.waitForResults(datagramWarmUpCount)
	require.Len(t, f.takeCounts(), 3)
	f.successCount = 0
	f.world.EnableDatagrams(faults)
	return f
}

// loseDatagrams drops the datagrams from the client, or those to it.
func (f *fixture) loseDatagrams(losesRequests bool) {
	f.world.SetFilter(func(packet *simloop.Packet) bool {
		return !packet.Message.MayBeLost || (packet.From == "client") != losesRequests
	})
}

func TestAnsweredDatagramIsNotRepeated(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{ExtraDelay: simloop.Interval{Max: 10 * time.Millisecond}})
	f.runLoad(200, time.Millisecond, func(index int) { f.startPut(index, 0) })
	f.waitForResults(200)
	require.Len(t, f.received, 200)
	for _, request := range f.received {
		require.True(t, request.message.MayBeLost)
	}
}

func TestOnlyTheFirstOfConcurrentPagesIsADatagram(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{})
	for range 2 {
		f.client.List(&zephyrv1.ListRequest{Bucket: "clips"}, 0, recordResult[wire.ListReply](f))
	}
	f.waitForResults(2)
	require.Equal(t, f.received[0].cache, f.received[1].cache)
	require.NotEqual(t, f.received[0].message.MayBeLost, f.received[1].message.MayBeLost)
}

func TestLostDatagramIsRepeatedOverTheStream(t *testing.T) {
	for name, losesRequests := range map[string]bool{"request": true, "reply": false} {
		t.Run(name, func(t *testing.T) {
			f := newDatagramFixture(t, simloop.DatagramFaults{})
			f.loseDatagrams(losesRequests)
			startedAt := f.world.Now()
			f.startPut(1, 0)
			f.waitForResults(1)
			require.Empty(t, f.failures)

			first, last := f.received[0], f.received[len(f.received)-1]
			require.Len(t, f.received, map[bool]int{true: 1, false: 2}[losesRequests])
			require.False(t, last.message.MayBeLost)
			require.Equal(t, losesRequests, first.cache == last.cache)
			require.True(t, first.message.GetPut().EqualVT(last.message.GetPut()), "the copies differ")
			age := last.arrivedAt - startedAt
			require.GreaterOrEqual(t, age, hedgePolicy.MinDelay)
			require.LessOrEqual(t, age, hedgePolicy.MinDelay+hedgeCheckInterval+oneWayLatency)
		})
	}
}

func TestLateDatagramEndsNoOtherCall(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{LossProbability: 0.05, ExtraDelay: simloop.Interval{Max: 100 * time.Millisecond}})
	f.respond = func(string) *wire.Message {
		key := f.received[len(f.received)-1].message.GetGet().Key
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: []byte(key)}}}
	}
	const callCount = 100
	f.runLoad(callCount, 10*time.Millisecond, func(index int) {
		key := strconv.Itoa(index)
		f.client.Get(&zephyrv1.GetRequest{Bucket: "clips", Key: key}, 0, func(reply *wire.GetReply, _ *wire.Error) {
			require.Equal(t, key, string(reply.GetValue()))
			f.successCount++
		})
	})
	f.world.RunFor(time.Minute)
	require.Equal(t, callCount, f.successCount)
	require.Greater(t, len(f.received), callCount, "no call was repeated")
}

// delayWriteReplies delays the replies to writes, except those that isExempt selects.
func (f *fixture) delayWriteReplies(delay time.Duration, isExempt func(reply *wire.Message) bool) {
	f.world.SetFilter(func(packet *simloop.Packet) bool {
		if packet.Message.GetWriteReply() == nil || isExempt(packet.Message) {
			return true
		}
		packet.DeliverAfter(delay)
		return false
	})
}

func TestBudgetBoundsRepeats(t *testing.T) {
	const callCount = 20 * maxRetryTokens
	for _, lossCount := range []int{0, 1, 20} {
		t.Run(fmt.Sprintf("slow cache with %d lost replies", lossCount), func(t *testing.T) {
			f, remainingLossCount := newDatagramFixture(t, simloop.DatagramFaults{}), lossCount
			// To the client, the first copy is lost if the reply to the second arrives first.
			f.delayWriteReplies(maxAttemptTimeout/2, func(reply *wire.Message) bool {
				if !reply.MayBeLost {
					remainingLossCount--
				}
				return !reply.MayBeLost && remainingLossCount >= 0
			})
			for index := range callCount {
				f.startPut(index, 0)
			}
			f.waitForResults(callCount)
			require.Empty(t, f.failures)
			f.world.RunFor(time.Second)
			repeatCount := len(f.received) - callCount
			require.GreaterOrEqual(t, repeatCount, idleRetryTokens)
			require.LessOrEqual(t, float64(repeatCount), warmRetryTokens+float64(lossCount)*tokensPerUsefulHedge)
		})
	}
}

func TestShedRepeatExemptsNoOtherFromTheBudget(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{LossProbability: 1})
	f.failAttempts(wire.Code_CODE_RESOURCE_EXHAUSTED)
	for index := range maxRetryTokens {
		f.startGet("clips", index)
	}
	f.world.RunFor(maxAttemptTimeout - time.Millisecond)
	require.NotEmpty(t, f.received)
	require.LessOrEqual(t, float64(len(f.received)), warmRetryTokens)
}

func TestCallThatWasNeverADatagramProvesNoLoss(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{LossProbability: 1})
	f.respond = func(string) *wire.Message {
		if f.received[len(f.received)-1].message.GetList() == nil {
			return rpc.NewError(wire.Code_CODE_INVALID_ARGUMENT, "scripted")
		}
		return nil
	}
	for index := range maxRetryTokens {
		f.startPut(index, 0)
	}
	const listCount = 10
	f.waitUntil(func() bool { return !f.client.getRetryBudget(1).hasToken(f.world.Now()) })
	for range listCount {
		f.client.List(&zephyrv1.ListRequest{Bucket: "clips"}, 0, recordResult[wire.ListReply](f))
	}
	f.world.RunFor(maxAttemptTimeout / 2)
	require.LessOrEqual(t, float64(len(f.failures)), warmRetryTokens+listCount*retryTokensPerSuccess)
}

func TestProvenLossIsRepairedBeyondTheBudget(t *testing.T) {
	const callCount = 20 * idleRetryTokens
	for name, losesRequests := range map[string]bool{"request": true, "reply": false} {
		t.Run(name, func(t *testing.T) {
			f := newDatagramFixture(t, simloop.DatagramFaults{})
			f.loseDatagrams(losesRequests)
			for range callCount {
				f.startPut(1, 0) // One key has one cache.
			}
			// The first check follows MinDelay, and each further one doubles the hedges.
			checkCount := math.Ceil(math.Log2(callCount/(warmRetryTokens-1) + 1))
			f.world.RunFor(hedgePolicy.MinDelay + time.Duration(checkCount)*hedgeCheckInterval + 20*oneWayLatency)
			require.Equal(t, callCount, f.successCount)
		})
	}
}

func TestCanceledCallIsNotRepeated(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{LossProbability: 1})
	operation := f.startPut(1, 0)
	f.world.RunFor(hedgePolicy.MinDelay / 2)
	operation.Cancel()
	f.world.RunFor(time.Minute)
	require.Empty(t, f.received)
}

func TestRepeatedWriteIsNeverReportedAsShed(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{})
	f.world.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.GetWriteReply() == nil })
	f.failAttempts(wire.Code_CODE_UNSPECIFIED, wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.startPut(1, 0)
	f.waitForResults(1)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, f.failures[0].Code)

	f.startPut(2, 0)
	f.waitForResults(2)
	require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, f.failures[1].Code, "no attempt was repeated")
}

func TestWriteIsNotReportedAsShedIfItsFirstCopyFailsDuringTheHedge(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{})
	var replies []*simloop.Packet
	f.world.SetFilter(func(packet *simloop.Packet) bool {
		if packet.Message.GetError() != nil {
			replies = append(replies, packet)
		}
		return packet.Message.GetError() == nil
	})
	f.failAttempts(wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.startPut(1, 0)
	f.world.RunFor(300 * time.Millisecond)
	require.Len(t, replies, 2)
	f.world.SetFilter(nil)
	for _, reply := range replies {
		reply.Deliver()
		f.world.RunFor(time.Millisecond)
	}
	f.waitForResults(1)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, f.failures[0].Code)
}

// A firewall that has lost its state drops an established stream, and passes datagrams and new connections.
func TestDatagramsDoNotHideADeadStream(t *testing.T) {
	f := newDatagramFixture(t, simloop.DatagramFaults{})
	f.startGet("videos", 0)
	f.waitForResults(1)
	hasReconnected := false
	f.client.router.getCache("d").peer.OnDisconnect = func(error) { hasReconnected = true }
	f.world.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.MayBeLost || hasReconnected })

	f.client.List(&zephyrv1.ListRequest{Bucket: "videos"}, 0, recordResult[wire.ListReply](f))
	f.runLoad(300, 20*time.Millisecond, func(index int) { f.startGet("videos", index) })
	f.waitForResults(302)
	require.Empty(t, f.failures)
}

func TestHedgeThatFailsItsConditionCountsAsUseful(t *testing.T) {
	const callCount = 20 * idleRetryTokens
	f := newDatagramFixture(t, simloop.DatagramFaults{LossProbability: 1})
	f.failAttempts(wire.Code_CODE_FAILED_PRECONDITION)
	for index := range callCount {
		f.startPut(index, 0)
	}
	f.world.RunFor(maxAttemptTimeout / 2)
	require.Len(t, f.failures, callCount)
}
