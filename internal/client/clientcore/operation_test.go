package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	success     = wire.Code_CODE_UNSPECIFIED
	unavailable = wire.Code_CODE_UNAVAILABLE
	exhausted   = wire.Code_CODE_RESOURCE_EXHAUSTED
)

// TestEveryFieldIsSent fails when a request gains a field that the client does not copy.
func TestEveryFieldIsSent(t *testing.T) {
	f := newFixture(t, Config{})
	now := timestamppb.New(f.client.loop.WallTime())
	get := &zephyrv1.GetRequest{Bucket: "b", Key: "k", Account: "a", IsBackground: true}
	put := &zephyrv1.PutRequest{
		Bucket: "b", Key: "k", Account: "a", IsBackground: true, Size: 1, Checksum: []byte{2}, Location: []byte{3},
		UserMetadata: map[string]string{"n": "v"}, IfVersion: new(uint64(4)), ReturnPrevious: true, EnqueuePrevious: true, RequestId: "r", FirstSentAt: now,
	}
	create := &zephyrv1.PutRequest{Bucket: "b", Key: "k", IfAbsent: true, IsBackground: true, RequestId: "r", FirstSentAt: now}
	remove := &zephyrv1.DeleteRequest{
		Bucket: "b", Key: "k", Account: "a", IsBackground: true, IfVersion: new(uint64(4)), ReturnPrevious: true, EnqueuePrevious: true, RequestId: "r", FirstSentAt: now,
	}
	for request, fieldCount := range map[proto.Message]int{get: 4, put: 25, remove: 19} {
		require.Equal(t, fieldCount, request.ProtoReflect().Descriptor().Fields().Len())
	}
	f.client.Get(get, 0, recordResult[wire.GetReply](f))
	f.client.Put(put, 0, recordResult[wire.WriteReply](f))
	f.client.Put(create, 0, recordResult[wire.WriteReply](f))
	f.client.Delete(remove, 0, recordResult[wire.WriteReply](f))
	f.waitForResults(4)
	require.True(t, get.EqualVT(f.received[0].message.GetGet()))
	require.True(t, put.EqualVT(f.received[1].message.GetPut()))
	require.True(t, create.EqualVT(f.received[2].message.GetPut()))
	require.True(t, remove.EqualVT(f.received[3].message.GetDelete()))

	// The fields of later versions wait for an established connection, and would change the order above.
	put.IfExists, put.IfRevision, put.IfChecksum, put.IfLocation, put.Attributes, put.ModifiedAt = true, new(uint64(5)), []byte{}, []byte{6}, []byte{7}, now
	remove.IfExists, remove.IfRevision, remove.IfChecksum, remove.IfLocation = true, new(uint64(5)), []byte{6}, []byte{}
	put.Versioning, put.SourceVersion, put.ChangeLabel = zephyrv1.Versioning_VERSIONING_ENABLED, "source", "label"
	remove.Versioning, remove.SourceVersion, remove.ChangeLabel, remove.ModifiedAt = put.Versioning, "source", "label", now
	put.Attachments = []*zephyrv1.AttachmentWrite{{Name: "n", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE}}
	remove.Attachments = put.Attachments
	put.IfLatestVersion, remove.IfLatestVersion = new(uint64(0)), new(uint64(8))
	f.client.Put(put, 0, recordResult[wire.WriteReply](f))
	f.client.Delete(remove, 0, recordResult[wire.WriteReply](f))
	f.waitForResults(6)
	require.True(t, put.EqualVT(f.received[4].message.GetPut()))
	require.True(t, remove.EqualVT(f.received[5].message.GetDelete()))
}

func TestRetriesKeepRequestIdentity(t *testing.T) {
	f := newFixture(t, Config{})
	f.failAttempts(unavailable, exhausted, wire.Code_CODE_DEADLINE_EXCEEDED, success)
	request := &zephyrv1.PutRequest{Bucket: "clips", Key: "first"}
	f.client.Put(request, 0, recordResult[wire.WriteReply](f))
	require.Empty(t, request.RequestId)
	require.Nil(t, request.FirstSentAt)
	request.Key = "second"
	f.waitForResults(1)
	require.Empty(t, f.failures)

	first := f.received[0].message.GetPut()
	require.NotEmpty(t, first.RequestId)
	require.NotNil(t, first.FirstSentAt)
	require.Len(t, f.received, 4)
	for _, attempt := range f.received {
		require.True(t, first.EqualVT(attempt.message.GetPut()))
	}
	f.client.Put(request, 0, recordResult[wire.WriteReply](f))
	f.waitForResults(2)
	require.NotEqual(t, first.RequestId, f.received[4].message.GetPut().RequestId)
}

func TestFinalErrorCode(t *testing.T) {
	for name, test := range map[string]struct {
		attempts []wire.Code
		expected wire.Code
	}{
		"every attempt shed":         {[]wire.Code{exhausted}, exhausted},
		"shed after unavailable":     {[]wire.Code{unavailable, exhausted}, unavailable},
		"shed after a timeout":       {[]wire.Code{exhausted, wire.Code_CODE_DEADLINE_EXCEEDED, exhausted}, unavailable},
		"failed condition is final":  {[]wire.Code{wire.Code_CODE_FAILED_PRECONDITION, success}, wire.Code_CODE_FAILED_PRECONDITION},
		"permission denial is final": {[]wire.Code{wire.Code_CODE_PERMISSION_DENIED, success}, wire.Code_CODE_PERMISSION_DENIED},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{})
			f.failAttempts(test.attempts...)
			start := f.world.Now()
			f.startPut(1, time.Second)
			f.waitForResults(1)
			require.Equal(t, test.expected, f.failures[0].Code)
			require.LessOrEqual(t, f.world.Now()-start, time.Second)
		})
	}
}

func TestRetryWaitsForRetryAfter(t *testing.T) {
	f := newFixture(t, Config{})
	f.respond = func(string) *wire.Message {
		f.respond = nil
		return rpc.WrapError(&wire.Error{Code: exhausted, RetryAfterMilliseconds: 700})
	}
	f.startGet("clips", 1)
	f.waitForResults(1)
	require.Empty(t, f.failures)
	require.GreaterOrEqual(t, f.received[1].arrivedAt-f.received[0].arrivedAt, 700*time.Millisecond)
	require.Equal(t, f.received[0].cache, f.received[1].cache)
}

func TestBudgetBoundsRetriesUnderOverload(t *testing.T) {
	f := newFixture(t, Config{})
	f.failAttempts(exhausted)
	f.runLoad(5000, 200*time.Microsecond, func(index int) { f.startGet("clips", index) })
	f.waitForResults(5000)
	require.Less(t, len(f.received), 5000+2*maxRetryTokens)
}

func TestHealthyCellAddsNothingToBudgetOfOverloadedCell(t *testing.T) {
	f := newFixture(t, Config{})
	f.respond = func(cache string) *wire.Message {
		if cache == "d" {
			return rpc.NewError(exhausted, "scripted")
		}
		return nil
	}
	f.runLoad(10_000, 100*time.Microsecond, func(index int) { f.startGet([]string{"clips", "videos"}[index%2], index) })
	f.waitForResults(10_000)
	require.Less(t, f.takeCounts()["d"], 5000+2*maxRetryTokens)
}

func TestWriteIsNotRetriedBeyondDeduplicationWindow(t *testing.T) {
	f := newFixture(t, Config{})
	f.failAttempts(unavailable)
	start := f.world.Now()
	f.startPut(1, time.Hour)
	f.waitForResults(1)
	require.InDelta(t, deduplicationWindow, f.world.Now()-start, float64(2*maxBackoff))
}

func TestSilentClusterCausesTimeout(t *testing.T) {
	f := newFixture(t, Config{})
	for _, cache := range f.caches {
		cache.Pause()
	}
	start := f.world.Now()
	f.startPut(1, 1500*time.Millisecond)
	f.waitForResults(1)
	require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, f.failures[0].Code)
	require.InDelta(t, 1500*time.Millisecond, f.world.Now()-start, float64(30*time.Millisecond))
}

func TestLocalRejectionsAreAsynchronous(t *testing.T) {
	f := newFixture(t, Config{MaxOutstanding: 1})
	f.startGet("no/slash", 1)
	f.startGet("clips", 1)
	f.startGet("clips", 2)
	require.Empty(t, f.failures)
	f.waitForResults(3)
	require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, f.failures[0].Code)
	require.Equal(t, exhausted, f.failures[1].Code)
	require.Len(t, f.received, 1)
}

func TestUnexpectedReplyIsError(t *testing.T) {
	f := newFixture(t, Config{})
	f.respond = func(string) *wire.Message { return &wire.Message{} }
	f.startGet("clips", 1)
	f.waitForResults(1)
	require.Contains(t, f.failures[0].Message, "answered *wire.Message_Get with <nil>")
}

func TestCancelStopsRetries(t *testing.T) {
	f := newFixture(t, Config{})
	f.failAttempts(exhausted)
	operation := f.startPut(1, 0)
	f.world.RunFor(5 * time.Millisecond)
	operation.Cancel()
	f.world.RunFor(10 * time.Second)
	require.Len(t, f.received, 1)
	require.Empty(t, f.failures)
	require.Zero(t, f.client.outstandingCount)
}

func TestCloseFailsEveryOperation(t *testing.T) {
	f := newFixture(t, Config{})
	f.failAttempts(unavailable)
	f.runLoad(200, 100*time.Microsecond, func(index int) { f.startPut(index, 0) })
	f.client.Close()
	f.startPut(0, 0)
	f.waitForResults(201)
	for _, failure := range f.failures {
		require.Equal(t, "the client is closed", failure.Message)
	}
	f.world.RunFor(time.Second)
	digest := f.world.GetDigest()
	f.world.RunFor(time.Minute)
	require.Equal(t, digest, f.world.GetDigest(), "a closed client sends nothing")
}

func TestLongestAttemptExcludesBackoffAndCoversSilence(t *testing.T) {
	f := newFixture(t, Config{})
	f.runLoad(30, time.Millisecond, func(index int) { f.startPut(index, 0) }) // opens all connections
	f.waitForResults(30)
	f.client.TakeLongestAttempt()

	f.failAttempts(exhausted, exhausted, success)
	f.startPut(0, 0)
	f.waitForResults(31)
	require.InDelta(t, 2*oneWayLatency, f.client.TakeLongestAttempt(), float64(oneWayLatency))
	require.Zero(t, f.client.TakeLongestAttempt())

	for _, cache := range f.caches {
		cache.Pause()
	}
	f.startPut(0, 200*time.Millisecond)
	f.waitForResults(32)
	require.GreaterOrEqual(t, f.client.TakeLongestAttempt(), 199*time.Millisecond)
}

func TestCanceledOperationDoesNotCountAgainstMaxOutstanding(t *testing.T) {
	f := newFixture(t, Config{MaxOutstanding: 1})
	for round := range 2 {
		f.startPut(0, 0).Cancel()
		f.startGet("clips", 1)
		f.startGet("clips", 2)
		f.world.RunFor(time.Second)
		require.Equal(t, round+1, f.successCount)
		require.Len(t, f.failures, round+1)
	}
}
