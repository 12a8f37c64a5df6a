package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

func TestLossOfOneCellCausesNoBypass(t *testing.T) {
	for bucket, lostCache := range map[string]string{"clips": "a", "videos": "b"} {
		f := newFixture(t)
		f.startGet(&zephyrv1.GetRequest{Bucket: bucket, Key: "1"}, 0)
		f.world.RunFor(time.Second)
		f.caches[lostCache].Crash(true)
		f.world.RunFor(time.Second)
		for range 20 {
			result := f.startGet(&zephyrv1.GetRequest{Bucket: bucket, Key: "1"}, 0)
			f.world.RunFor(100 * time.Millisecond)
			require.Len(t, *result, 2)
			require.Equal(t, 1, f.frontEnd.CountConnections())
		}
	}
}

func TestProxyIsNotReadyWhileItReachesNoCache(t *testing.T) {
	f := newFixture(t)
	f.caches["a"].Crash(true)
	f.world.RunFor(time.Minute)
	require.True(t, f.proxy.IsReady())
	f.caches["b"].Crash(true)
	f.world.RunFor(20 * time.Second)
	require.True(t, f.proxy.IsReady())
	f.world.RunFor(15 * time.Second)
	require.False(t, f.proxy.IsReady())
	f.startCache("a")
	require.True(t, f.world.RunUntil(f.proxy.IsReady, 5*time.Second))
}

func TestEveryRefusalNamesADelay(t *testing.T) {
	const callCount = 1000
	f, refusalCount := newFixture(t), 0
	f.world.SetFilter(func(packet *simloop.Packet) bool { return packet.Message.GetGetReply() == nil })
	for index := range callCount {
		f.proxy.Submit(method.Get.Wrap(&zephyrv1.GetRequest{Bucket: "clips", Key: fmt.Sprint(index)}), func(reply *wire.Message) {
			if failure := reply.GetError(); failure.GetCode() == wire.Code_CODE_RESOURCE_EXHAUSTED {
				refusalCount++
				require.Positive(t, failure.RetryAfterMilliseconds, failure.Message)
			}
		})
	}
	f.world.RunFor(2 * rpc.DefaultTimeout)
	require.Greater(t, refusalCount, callCount/2)
}

func TestBackgroundFlagOfABatchReachesTheCache(t *testing.T) {
	f, flags := newFixture(t), []bool{}
	f.respond = func(cache string, request *wire.Message) *wire.Message {
		flags = append(flags, request.IsBackground)
		return echoKey(cache, request)
	}
	for _, isBackground := range []bool{true, false} {
		request := method.Get.Wrap(&zephyrv1.GetRequest{Bucket: "clips", Key: "1"})
		request.IsBackground = isBackground
		f.proxy.Submit(request, func(*wire.Message) {})
		f.world.RunFor(time.Second)
	}
	require.Equal(t, []bool{true, false}, flags)
}

func TestShedPartOfAnAcknowledgementDoesNotPromiseThatNothingChanged(t *testing.T) {
	request := &zephyrv1.AckGarbageRequest{}
	for index := range keys.MaxListKeys {
		request.Entries = append(request.Entries, &zephyrv1.ObjectVersion{Bucket: fmt.Sprint("bucket", index), Key: strings.Repeat("k", 100), Version: 1})
	}
	for acceptedCount, expected := range []wire.Code{wire.Code_CODE_RESOURCE_EXHAUSTED, wire.Code_CODE_UNAVAILABLE} {
		f, partCount := newFixture(t), 0
		f.respond = func(_ string, part *wire.Message) *wire.Message {
			require.Equal(t, "bucket0", part.GetAckGarbage().Account)
			if partCount++; partCount > acceptedCount {
				return rpc.WrapError(rpc.NewShedError("scripted"))
			}
			return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{}}}
		}
		var code wire.Code
		f.proxy.Submit(method.AckGarbage.Wrap(request.CloneVT()), func(reply *wire.Message) { code = reply.GetError().GetCode() })
		f.world.RunFor(2 * rpc.DefaultTimeout)
		require.Equal(t, expected, code)
	}
}
