package httpapi

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// WithStrictInput limits the size of a handler's requests, and makes it answer invalid_argument to
// a request that would lose a field. Connect's own codec discards unknown fields and nulls, which would
// turn a write with a misspelled or NaN condition into an unconditional one.
func WithStrictInput() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(strictJSONCodec{"json"}),
		connect.WithCodec(strictJSONCodec{"json; charset=utf-8"}),
		connect.WithCodec(strictProtobufCodec{}),
		connect.WithReadMaxBytes(maxRequestBytes),
	)
}

// strictProtobufCodec is Connect's binary codec with rpc.CheckStructure, and without unknown fields.
type strictProtobufCodec struct{}

func (strictProtobufCodec) Name() string { return "proto" }

func (c strictProtobufCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (strictProtobufCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, value.(proto.Message))
}

func (strictProtobufCodec) Unmarshal(data []byte, value any) error {
	message := value.(proto.Message)
	if len(data) > maxUncountedBytes {
		if err := rpc.CheckStructure(message.ProtoReflect().Descriptor(), data); err != nil {
			return err
		}
	}
	var err error
	if batch, isBatch := value.(*zephyrv1.BatchRequest); isBatch {
		// Reflection would be an eighth of a batch's cost. The backend checks the strings of each operation.
		batch.Reset()
		err = batch.UnmarshalVT(data)
	} else {
		err = proto.Unmarshal(data, message)
	}
	if err != nil {
		return err
	}
	if checker, isOwn := value.(knownfields.Checker); isOwn { // The reflection service has this codec too.
		return checker.CheckKnownFields()
	}
	return nil
}

// strictJSONCodec is registered under each content subtype of Connect's own JSON codec.
type strictJSONCodec struct{ name string }

func (c strictJSONCodec) Name() string { return c.name }

func (c strictJSONCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (strictJSONCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return appendResponseJSON(buffer, message)
}

func (strictJSONCodec) Unmarshal(data []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	if tryDecodeSimpleGets(data, message) {
		return nil
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		return err
	}
	switch message.(type) {
	case *zephyrv1.GetRequest, *zephyrv1.ListRequest: // no field of a read protects data
		return nil
	default:
		return checkJSONValues(message.ProtoReflect().Descriptor(), data)
	}
}

// DecodeJSON decodes data into message by the rules of the JSON API.
func DecodeJSON(data []byte, message proto.Message) error {
	return strictJSONCodec{}.Unmarshal(data, message)
}
