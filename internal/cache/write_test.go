package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

func refuseRequest(*wire.Message) *wire.Message {
	return rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "shed")
}

func TestReadAfterWriteIsHit(t *testing.T) {
	h := newHarness(t, Config{})
	put := &zephyrv1.PutRequest{Key: "a", Size: 7, Checksum: []byte{1}, Location: []byte{2}, UserMetadata: map[string]string{"x": "1", "": ""}}
	version := h.requireSuccess(h.submitTo(h.cache, newPut(put))).reply.GetWriteReply().Version

	object := &zephyrv1.Object{}
	require.NoError(t, proto.Unmarshal(h.requireHit("a", version).reply.GetGetReply().Value, object))
	expected := &zephyrv1.Object{
		Version: version, Size: 7, Checksum: put.Checksum, Location: put.Location, UserMetadata: put.UserMetadata, ModifiedAt: object.ModifiedAt,
	}
	require.True(t, proto.Equal(expected, object), "object: %v", object)

	h.requireSuccess(h.submitTo(h.cache, &wire.Message{Body: &wire.Message_Delete{Delete: &zephyrv1.DeleteRequest{Bucket: testBucket, Key: "a"}}}))
	h.requireHit("a", 0)
	require.Zero(t, h.countReads())
}

func TestOnlyFinalResultFillsEntry(t *testing.T) {
	h := newHarness(t, Config{})
	first, second := h.startPut("a"), h.startPut("a")
	h.requireSuccess(first)
	version := h.requireSuccess(second).reply.GetWriteReply().Version
	require.Len(t, h.stores[0].writes, 1, "one request per range and iteration")
	h.requireHit("a", version)

	h.requireCode(h.submitTo(h.cache, newPut(&zephyrv1.PutRequest{Key: "a", IfAbsent: true})), wire.Code_CODE_FAILED_PRECONDITION)
	h.requireMiss("a", version)
	require.EqualValues(t, 1, h.getStats().lookups[missBelowBarrierUnchanged].Load())
}

func TestWriteFollowsHints(t *testing.T) {
	h := newHarness(t, Config{})
	h.electLeader(3)
	h.requireSuccess(h.startPut("a"))
	require.Empty(t, h.stores[1].writes)

	h.splitAt("m", 1)
	left, right := h.startPut("a"), h.startPut("x")
	h.requireSuccess(left)
	h.requireHit("x", h.requireSuccess(right).reply.GetWriteReply().Version)
}

func TestWritesResumeSoonAfterElection(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeStore){
		"crashed": func(s *fakeStore) { s.Crash(true) },
		"paused":  func(s *fakeStore) { s.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.requireSuccess(h.startPut("a"))
			injectFault(h.stores[0])
			c := h.startPut("a")
			h.world.RunFor(1500 * time.Millisecond)
			h.electLeader(3)
			electedAt := h.world.Now()
			require.Less(t, h.requireSuccess(c).answeredAt-electedAt, 100*time.Millisecond)
		})
	}
}

func TestWriteWithLostReplyAppliesOnceAndIsNeverRefused(t *testing.T) {
	h := newHarness(t, Config{})
	startUncertainPut := func(key string) *call {
		release := h.holdMessages(func(m *wire.Message) bool { return m.GetWriteResponse() != nil })
		c := h.submitTo(h.cache, newPut(&zephyrv1.PutRequest{Key: key, IfAbsent: true}))
		h.world.RunFor(5 * time.Millisecond)
		h.world.ResetConnections("cache1", "store1")
		release()
		return c
	}
	h.requireSuccess(startUncertainPut("a"))
	require.Equal(t, 1, h.appliedCount)

	c := startUncertainPut("b")
	h.stores[0].intercept = refuseRequest
	h.requireCode(c, wire.Code_CODE_UNAVAILABLE)
	require.Less(t, c.getLatency(), maxAge+100*time.Millisecond)

	refusal := h.requireCode(h.startPut("c"), wire.Code_CODE_RESOURCE_EXHAUSTED)
	require.NotZero(t, refusal.reply.GetError().RetryAfterMilliseconds)
}

// A store that touches much memory for the first time commits that slowly, and gRPC and JSON callers may not retry.
func TestWriteWaitsForASlowCommitOfAResponsiveLeader(t *testing.T) {
	h := newHarness(t, Config{})
	h.stores[0].busyUntil = h.stores[0].Now() + 2*maxAge
	require.Greater(t, h.requireSuccess(h.startPut("a")).getLatency(), maxAge)
	require.Len(t, h.stores[0].writes, 1)
}

func TestLargeWritesAreSplitIntoEntriesUnderOneMebibyte(t *testing.T) {
	h := newHarness(t, Config{})
	var calls []*call
	for i := range 300 {
		put := &zephyrv1.PutRequest{Key: fmt.Sprint("key", i), UserMetadata: map[string]string{"x": string(make([]byte, 8000))}}
		calls = append(calls, h.submitTo(h.cache, newPut(put)))
	}
	for _, c := range calls {
		h.requireSuccess(c)
	}
	for _, request := range h.stores[0].writes {
		require.Less(t, request.SizeVT(), 1<<20)
	}
}

func TestPayloadHashDependsOnlyOnPayload(t *testing.T) {
	put := &zephyrv1.PutRequest{UserMetadata: map[string]string{}}
	for i := range 20 {
		put.UserMetadata[fmt.Sprint("name", i)] = "value"
	}
	body := keys.AppendBody(nil, put)
	for range 10 {
		require.Equal(t, body, keys.AppendBody(nil, put.CloneVT()))
	}
	hashes := map[uint64]bool{}
	variants := []*wire.Write{{}, {Body: body}, {IsDelete: true}, {IfAbsent: true}, {IfVersion: 1}, {ReturnPrevious: true}}
	for _, write := range variants {
		writeop.HashPayload(write)
		hashes[write.PayloadHash] = true
	}
	require.Len(t, hashes, len(variants))

	first, second := &wire.Write{Key: []byte("bc")}, &wire.Write{Key: []byte("c")}
	writeop.HashRequest(first, "a")
	writeop.HashRequest(second, "ab")
	require.NotEqual(t, first.RequestHashLow, second.RequestHashLow)
}

// A leader of version 4 would ignore the arguments.
func TestWriteWithArgumentsReachesNoStoreBeforeFinalization(t *testing.T) {
	h := newHarness(t, Config{})
	w := h.cache.workers[0]
	registerHandler(&w.handlers, method.Put, func(r request, body *zephyrv1.PutRequest) {
		put := w.admitWrite(r, "", body.Bucket, body.Key, 0, false)
		put.encoded.Arguments = &wire.WriteArguments{}
		put.startEncoded()
	})
	refused := h.requireCode(h.startPut("key"), wire.Code_CODE_INVALID_ARGUMENT)
	require.Contains(t, refused.reply.GetError().Message, "zephyr upgrade finalize")
	require.Empty(t, h.stores[0].writes)
}
