package transport

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// encodeSampleBodies returns a payload for each type of body, with the body's strings set, and one with an unknown body.
func encodeSampleBodies(t testing.TB) [][]byte {
	const unknownField = 127
	payloads := [][]byte{protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), []byte("unknown"))}
	bodyFields := (&wire.Message{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for bodyIndex := range bodyFields.Len() {
		message := &wire.Message{CallId: 1}
		body := message.ProtoReflect().Mutable(bodyFields.Get(bodyIndex)).Message()
		for index, fields := 0, body.Descriptor().Fields(); index < fields.Len(); index++ {
			if field := fields.Get(index); field.Kind() == protoreflect.StringKind && !field.IsList() {
				body.Set(field, protoreflect.ValueOfString(string(field.FullName())))
			}
		}
		payload, err := message.MarshalVT()
		require.NoError(t, err)
		payloads = append(payloads, payload)
	}
	return payloads
}

// FuzzFrameDecodingIsIndependentOfEarlierFrames sends frames through the recycling decoder that all streams and
// datagrams of a loop share. payloads is a sequence of length-prefixed payloads. Bit n of retainMask keeps the
// messages with index n modulo 8 in use. Each message must equal a new decoding of its payload while it is in use.
func FuzzFrameDecodingIsIndependentOfEarlierFrames(f *testing.F) {
	bodies := encodeSampleBodies(f)
	for index, first := range bodies {
		for others := range slices.Chunk(bodies, 16) {
			var payloads []byte
			for _, second := range others {
				for _, payload := range [][]byte{slices.Concat(first, second), first, second} {
					payloads = protowire.AppendBytes(payloads, payload)
				}
			}
			f.Add(payloads, uint8(0), uint8(0), true)
			f.Add(payloads, uint8(index), uint8(index), false)
		}
	}
	f.Fuzz(func(t *testing.T, payloads []byte, retainMask, splitOffset uint8, isFromClient bool) {
		var policy *rpc.FramePolicy
		if isFromClient {
			policy = rpc.GetFramePolicy(event.RoleClient, true)
		}
		pool, messages := &bufferPool{}, &rpc.Decoder{}
		var retained [][2]*wire.Message
		for index := 0; ; index++ {
			payload, length := protowire.ConsumeBytes(payloads)
			if length < 0 {
				break
			}
			payloads = payloads[length:]
			expected := &wire.Message{}
			isValid := expected.UnmarshalVT(payload) == nil && (policy == nil || len(payload) <= policy.MaxBytes && policy.Check(payload) == nil)

			frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...)
			decoder, offset := frameDecoder{policy: policy}, min(int(splitOffset), len(frame)-1)
			message, _, err := decoder.decode(frame[:offset], pool, messages)
			require.Nil(t, message)
			if err == nil {
				message, _, err = decoder.decode(frame[offset:], pool, messages)
			}
			clear(frame)
			require.Equal(t, isValid, err == nil, "frame %d: %v", index, err)
			if !isValid {
				continue
			}
			require.True(t, proto.Equal(expected, message), "frame %d: expected %v, got %v", index, expected, message)
			if retainMask>>(index%8)&1 == 1 {
				retained = append(retained, [2]*wire.Message{expected, message})
			} else {
				messages.Recycle(message)
			}
		}
		for _, pair := range retained {
			require.True(t, proto.Equal(pair[0], pair[1]), "a message in use changed from %v to %v", pair[0], pair[1])
		}
	})
}
