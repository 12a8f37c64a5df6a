package writeop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// setField gives a field of a request a value other than its default.
func setField(request protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch {
	case field.IsMap():
		request.Mutable(field).Map().Set(protoreflect.ValueOf("name").MapKey(), protoreflect.ValueOf("value"))
	case field.IsList() && field.Message() != nil:
		element := request.Mutable(field).List().AppendMutable().Message()
		for index := range field.Message().Fields().Len() {
			setField(element, field.Message().Fields().Get(index))
		}
	case field.IsList():
		request.Mutable(field).List().Append(protoreflect.ValueOf("text"))
	case field.Kind() == protoreflect.MessageKind:
		request.Set(field, protoreflect.ValueOfMessage(timestamppb.New(time.UnixMilli(1500)).ProtoReflect()))
	default:
		request.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.StringKind: "text", protoreflect.BytesKind: []byte{1}, protoreflect.BoolKind: true,
			protoreflect.Uint64Kind: uint64(1), protoreflect.EnumKind: protoreflect.EnumNumber(1),
		}[field.Kind()]))
	}
}

type identifiedRequest[Request any] interface {
	*Request
	proto.Message
	GetRequestId() string
	GetFirstSentAt() *timestamppb.Timestamp
}

// requireFieldsEncoded sets the fields of a request one by one. Each must survive forwarding, and change
// the payload hash unless it identifies the request.
func requireFieldsEncoded[Request any, Pointer identifiedRequest[Request]](t *testing.T, m method.Typed[Request], encode func(*wire.Write, *Request), requiredFields ...protoreflect.Name) {
	identityFields := append([]protoreflect.Name{"bucket", "key", "account", "request_id", "first_sent_at"}, requiredFields...)
	request := Pointer(new(Request))
	reflected := request.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	encodeAndForward := func() (payloadHash uint64) {
		target := m.GetTarget(m.Wrap(request))
		write := &wire.Write{Key: keys.Encode(target.Bucket, target.Key), FirstSentUnixMilliseconds: request.GetFirstSentAt().AsTime().UnixMilli()}
		encode(write, request)
		HashPayload(write)
		require.Equal(t, m.GetMinVersion(m.Wrap(request)), GetMinVersion(write))
		forwarded := Decode(write).BuildRequest(target.Account, request.GetRequestId())
		require.True(t, proto.Equal(m.Wrap(request), forwarded), "%v was forwarded as %v", request, forwarded)
		return write.PayloadHash
	}
	for _, name := range identityFields {
		setField(reflected, fields.ByName(name))
	}
	previousHash := encodeAndForward()
	for index := range fields.Len() {
		// is_background describes an attempt, and is forwarded in its envelope.
		if field := fields.Get(index); !reflected.Has(field) && field.Name() != "is_background" {
			setField(reflected, field)
			payloadHash := encodeAndForward()
			require.NotEqual(t, previousHash, payloadHash, field.FullName())
			previousHash = payloadHash
		}
	}
}

func TestEveryFieldIsEncodedHashedAndForwarded(t *testing.T) {
	requireFieldsEncoded(t, method.Put, EncodePut)
	requireFieldsEncoded(t, method.Delete, EncodeDelete)
	requireFieldsEncoded(t, method.Update, EncodeUpdate)
	requireFieldsEncoded(t, method.DeleteVersion, EncodeDeleteVersion, "version")
	requireFieldsEncoded(t, method.WriteAttachments, EncodeWriteAttachments)

	entry := &zephyrv1.ObjectVersion{Bucket: "b", Key: "k", Version: 7}
	ack := &wire.Write{Key: keys.Encode(entry.Bucket, entry.Key)}
	EncodeGarbageAck(ack, entry)
	expected := &zephyrv1.AckGarbageRequest{Entries: []*zephyrv1.ObjectVersion{entry}, Account: "a"}
	require.True(t, proto.Equal(expected, Decode(ack).BuildRequest("a", "").GetAckGarbage()))

	changes := &zephyrv1.AckChangesRequest{Entries: []*zephyrv1.ObjectRevision{{Bucket: "b", Key: "k", Revision: 7}, {Bucket: "b", Key: "k", Revision: 9}}, Account: "a"}
	ack = &wire.Write{Key: ack.Key}
	EncodeChangeAck(ack, changes.Entries)
	require.True(t, proto.Equal(changes, Decode(ack).BuildRequest("a", "").GetAckChanges()))
}

func TestPlainWritesReadNothingAndAllocateNothing(t *testing.T) {
	for _, write := range []*wire.Write{{Key: keys.Encode("b", "k"), Body: []byte("body")}, {Key: keys.Encode("b", "k"), IsDelete: true}} {
		require.False(t, Decode(write).GetCost().ReadsPrevious)
		e, result := &Evaluation{}, &wire.WriteResult{}
		require.Zero(t, testing.AllocsPerRun(10, func() {
			HashPayload(write)
			e.Reset()
			Decode(write).Evaluate(e, result)
		}))
	}
}

// A store copies the arguments with CloneVT, which shares strings with a buffer that the store then reuses.
// The encoding of a map has no fixed order, and so no fixed hash.
func TestArgumentsHaveNoStringAndNoMap(t *testing.T) {
	for messages := []protoreflect.MessageDescriptor{(&wire.WriteArguments{}).ProtoReflect().Descriptor()}; len(messages) > 0; messages = messages[1:] {
		for index := range messages[0].Fields().Len() {
			field := messages[0].Fields().Get(index)
			require.False(t, field.IsMap() || field.Kind() == protoreflect.StringKind, field.FullName())
			if field.Message() != nil {
				messages = append(messages, field.Message())
			}
		}
	}
}
