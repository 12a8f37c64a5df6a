package knownfields_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
)

func encodeVarintField(number protowire.Number) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1)
}

// visitNestedMessages calls visit for current and for each message that it can hold, with only that path populated.
func visitNestedMessages(current protoreflect.Message, depth int, visit func(protoreflect.Message)) {
	visit(current)
	fields := current.Descriptor().Fields()
	for index := 0; index < fields.Len() && depth > 0; index++ {
		field := fields.Get(index)
		if field.Message() == nil || field.IsMap() || field.Message().ParentFile().Package() == "google.protobuf" {
			continue
		}
		if field.IsList() {
			current.Mutable(field).List().AppendMutable()
			visitNestedMessages(current.Mutable(field).List().AppendMutable().Message(), depth-1, visit)
		} else {
			visitNestedMessages(current.Mutable(field).Message(), depth-1, visit)
		}
		current.Clear(field)
	}
}

func TestUnknownFieldIsFoundInEveryNestedMessage(t *testing.T) {
	const maxDepth = 8
	for _, root := range []interface {
		proto.Message
		knownfields.Checker
	}{&wire.Message{}, &wire.Command{}} {
		visitNestedMessages(root.ProtoReflect(), maxDepth, func(nested protoreflect.Message) {
			require.NoError(t, root.CheckKnownFields())
			nested.SetUnknown(encodeVarintField(9999))
			err := root.CheckKnownFields()
			require.ErrorIs(t, err, knownfields.ErrUnknown)
			require.ErrorContains(t, err, string(nested.Descriptor().FullName())+" has field number 9999")
			nested.SetUnknown(nil)
		})
	}
}

func TestUnknownEnumValueIsFound(t *testing.T) {
	d := &wire.Descriptor{Replicas: []*wire.Replica{{Role: 99}}}
	require.ErrorContains(t, d.CheckKnownFields(), "field zephyr.wire.v1.Replica.role has the value 99")
}

func TestReservedFieldIsIgnored(t *testing.T) {
	command := &wire.Command{}
	require.NoError(t, command.UnmarshalVT(encodeVarintField(2)))
	require.NoError(t, command.CheckKnownFields())
	require.NoError(t, command.UnmarshalVT(encodeVarintField(9999)))
	require.ErrorIs(t, command.CheckKnownFields(), knownfields.ErrUnknown)
}

// Package proto keeps such a field as an unknown one.
func TestConditionWithAnotherWireTypeIsFound(t *testing.T) {
	request := &zephyrv1.PutRequest{}
	require.NoError(t, proto.Unmarshal(protowire.AppendString(protowire.AppendTag(nil, 8, protowire.BytesType), "7"), request))
	require.ErrorContains(t, request.CheckKnownFields(), "field zephyr.v1.PutRequest.if_version has another wire type")
}
