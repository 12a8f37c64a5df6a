package cache

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

type decodableRequest interface {
	proto.Message
	UnmarshalVTUnsafe(frame []byte) error
}

// requireIndependentCopy decodes every field of request from a frame that it then overwrites.
func requireIndependentCopy[Request decodableRequest](t *testing.T, request Request, copyRequest func(Request) Request) {
	expected := request.ProtoReflect().New()
	fields := expected.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Message() != nil {
			expected.Mutable(field)
			continue
		}
		values := map[protoreflect.Kind]any{protoreflect.StringKind: "text", protoreflect.BoolKind: true, protoreflect.Int32Kind: int32(1)}
		expected.Set(field, protoreflect.ValueOf(values[field.Kind()]))
	}
	frame, err := proto.Marshal(expected.Interface())
	require.NoError(t, err)
	require.NoError(t, request.UnmarshalVTUnsafe(frame))
	copied := copyRequest(request)
	clear(frame)
	require.True(t, proto.Equal(expected.Interface(), copied), "copy: %v", copied)
}

func TestListingsRetainEveryKnownFieldAndNoFrame(t *testing.T) {
	requireIndependentCopy(t, &zephyrv1.ListRequest{}, copyRequest)
	requireIndependentCopy(t, &zephyrv1.ListGarbageRequest{}, copyRequest)
}
