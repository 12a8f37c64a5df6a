package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/readpath"
)

// fillFields sets every field of message, with data as its bytes. A copy that omits a new field then differs.
func fillFields(message proto.Message, data []byte) {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		value, isScalar := map[protoreflect.Kind]any{
			protoreflect.BytesKind: data, protoreflect.BoolKind: true, protoreflect.Int64Kind: int64(index + 1),
			protoreflect.Uint32Kind: uint32(index + 1), protoreflect.Fixed32Kind: uint32(index + 1),
			protoreflect.Uint64Kind: uint64(index + 1), protoreflect.Fixed64Kind: uint64(index + 1),
		}[field.Kind()]
		switch {
		case !isScalar:
			reflected.Mutable(field)
		case field.IsList():
			reflected.Mutable(field).List().Append(protoreflect.ValueOf(value))
		default:
			reflected.Set(field, protoreflect.ValueOf(value))
		}
	}
}

func TestWriteBatchCopiesEveryField(t *testing.T) {
	for _, size := range []int{300, 3} {
		write, data := &wire.Write{}, make([]byte, size)
		fillFields(write, data)
		expected := write.CloneVT()
		batch := takeWriteBatch()
		batch.fill(call{}, []*wire.Write{write, write})
		data[0]++
		require.Len(t, batch.writes, 2)
		require.True(t, expected.EqualVT(batch.writes[0]) && expected.EqualVT(batch.writes[1]))
		require.Equal(t, []*wire.WriteResult{nil, nil}, batch.results)
		batch.recycle()
	}
}

func TestReadCopiesEveryField(t *testing.T) {
	request, data := &wire.ReadRequest{}, []byte("key")
	fillFields(request, data)
	expected := request.CloneVT()
	item := readpath.NewRead(nil, request, call{}, nil)
	data[0], request.Accounts[0] = 0, 0
	require.True(t, expected.EqualVT(item.Request))
}
