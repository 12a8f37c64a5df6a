package rpc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func encodeGet(t testing.TB, request *zephyrv1.GetRequest, change func(*wire.Message)) []byte {
	message := method.Get.Wrap(request)
	message.CallId, message.TimeoutMilliseconds, message.MayBeLost = 1<<40, 900, true
	change(message)
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func newDecoderWithSpareGet(t testing.TB) *Decoder {
	decoder := &Decoder{}
	message, err := decoder.DecodeCopy(encodeGet(t, &zephyrv1.GetRequest{Bucket: "old", Key: strings.Repeat("k", 300), Account: "old"}, func(*wire.Message) {}))
	require.NoError(t, err)
	decoder.Recycle(message)
	return decoder
}

func TestUsualGetIsDecodedInOnePassIfItsSenderMaySendIt(t *testing.T) {
	decoder, payload := newDecoderWithSpareGet(t), encodeGet(t, &zephyrv1.GetRequest{Bucket: "b", Key: "k"}, func(*wire.Message) {})
	require.Nil(t, decoder.TryDecodeGet(payload, GetFramePolicy(event.RoleClient, false)))
	for range 2 {
		message := decoder.TryDecodeGet(payload, GetFramePolicy(event.RoleClient, true))
		require.Equal(t, "k", message.GetGet().GetKey())
		require.Nil(t, decoder.TryDecodeGet(payload, nil), "the message is in use")
		decoder.Recycle(message)
	}
}

func FuzzGetInOnePassEqualsTheGeneralDecoding(f *testing.F) {
	for _, change := range []func(*wire.Message){
		func(*wire.Message) {},
		func(m *wire.Message) { m.HopCount = 1 },
		func(m *wire.Message) { m.GetGet().Account, m.MayBeLost = "", false },
		func(m *wire.Message) { m.GetGet().ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) },
	} {
		payload := encodeGet(f, &zephyrv1.GetRequest{Bucket: "b", Key: strings.Repeat("k", 200), Account: "a"}, change)
		f.Add(payload)
		f.Add(payload[:len(payload)-1])
		f.Add(append(payload, 8, 5))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		policy := GetFramePolicy(event.RoleClient, true)
		if message := newDecoderWithSpareGet(t).TryDecodeGet(payload, policy); message != nil {
			expected := &wire.Message{}
			require.NoError(t, policy.Check(payload))
			require.NoError(t, expected.UnmarshalVT(payload))
			require.True(t, proto.Equal(expected, message), "expected %v, got %v", expected, message)
		}
	})
}
