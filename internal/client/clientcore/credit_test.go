package clientcore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	largePutBytes = 8000
	// initialPutCount of them take the credit of a new connection.
	initialPutCount = 16
)

var largeMetadata = map[string]string{"tag": strings.Repeat("x", largePutBytes)}

func (f *fixture) startLargePuts(bucket string, count int, timeout time.Duration) (operations []*Operation) {
	for index := range count {
		request := &zephyrv1.PutRequest{Bucket: bucket, Key: fmt.Sprint(index), UserMetadata: largeMetadata}
		operations = append(operations, f.client.Put(request, timeout, recordResult[wire.WriteReply](f)))
	}
	return operations
}

func (f *fixture) setOneWayLatency(latency time.Duration) {
	f.world.SetLatency(simloop.Interval{Min: latency, Max: latency})
}

func TestLargeWritesWaitForTheirTurn(t *testing.T) {
	const putCount = 6000
	f := newFixture(t, Config{MaxBatchDelay: -1})
	f.startLargePuts("videos", putCount, 0)
	f.startGet("videos", 0)
	f.startLargePuts("clips", 1, 0)
	require.LessOrEqual(t, f.client.router.getCache("d").inFlightCount, initialPutCount)

	f.waitForResults(putCount + 2)
	require.Empty(t, f.failures)
	nextIndex := 0
	for index, request := range f.received {
		if put := request.message.GetPut(); put.GetBucket() == "videos" {
			require.Equal(t, fmt.Sprint(nextIndex), put.Key)
			nextIndex++
		} else {
			require.Less(t, index, putCount/2, "a get, or a put to another cell, waited")
		}
	}
	require.True(t, f.client.router.getCache("d").sender.IsIdle())
}

func TestPagesWaitForTheirTurn(t *testing.T) {
	f := newFixture(t, Config{MaxBatchDelay: -1})
	request := &zephyrv1.ListRequest{Bucket: "videos"}
	for range 1000 {
		f.client.List(request, 0, recordResult[wire.ListReply](f))
	}
	require.LessOrEqual(t, f.client.router.getCache("d").inFlightCount, initialPutCount)
	f.waitForResults(1000)
	require.Empty(t, f.failures)
}

func TestWriteThatWaitedTooLongIsNeverSent(t *testing.T) {
	const putCount = 4000
	f := newFixture(t, Config{})
	f.startLargePuts("videos", 1, 0)
	f.waitForResults(1)
	f.setOneWayLatency(100 * time.Millisecond)
	f.startLargePuts("videos", putCount, 900*time.Millisecond)
	f.waitForResults(1 + putCount)
	require.Greater(t, f.successCount, initialPutCount)
	require.NotEmpty(t, f.failures)
	for _, failure := range f.failures {
		require.Equal(t, wire.Code_CODE_RESOURCE_EXHAUSTED, failure.Code)
	}
	require.Len(t, f.received, f.successCount)
	require.Zero(t, f.client.outstandingCount)
}

func TestWaitingWritesEndWithCancelOrClose(t *testing.T) {
	const putCount = 2000
	f := newFixture(t, Config{})
	operations := f.startLargePuts("videos", putCount, 0)
	operations[putCount-1].Cancel()
	f.waitForResults(putCount - 1)
	require.Len(t, f.received, putCount-1)

	f.startLargePuts("videos", putCount, 0)
	f.client.Close()
	f.waitForResults(2*putCount - 1)
	require.Len(t, f.failures, putCount)
	require.True(t, f.client.router.getCache("d").sender.IsIdle())
	require.Zero(t, f.client.outstandingCount)
}

func TestShortTimeoutEndsAWaitBehindCallsWithLongOnes(t *testing.T) {
	const putCount, timeout = 400, 200 * time.Millisecond
	f := newFixture(t, Config{})
	f.setOneWayLatency(100 * time.Millisecond)
	f.startLargePuts("videos", putCount, time.Minute)
	f.startLargePuts("videos", 1, timeout)
	f.world.RunFor(timeout)
	require.Len(t, f.failures, 1)
	f.waitForResults(putCount + 1)
	require.Len(t, f.failures, 1)
}

func TestCallsThatAQueueHasShedAreRepeatedWithoutRetryBudget(t *testing.T) {
	const putCount = 10 * idleRetryTokens
	f := newFixture(t, Config{})
	f.respond = func(string) *wire.Message {
		if len(f.received) > putCount {
			return nil
		}
		reply := rpc.NewError(exhausted, "scripted")
		reply.QueueWaitMilliseconds = 250
		return reply
	}
	f.startLargePuts("videos", putCount, 0)
	f.waitForResults(putCount)
	require.Empty(t, f.failures)
}

func TestCreditGrowsWithACacheOfVersion4(t *testing.T) {
	const putCount = 4000
	f := newFixture(t, Config{})
	f.isVersion4 = true
	f.setOneWayLatency(100 * time.Millisecond)
	f.startLargePuts("videos", putCount, 0)
	f.waitForResults(putCount)
	require.Empty(t, f.failures)
}
