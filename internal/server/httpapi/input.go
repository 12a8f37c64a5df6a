package httpapi

import (
	"bytes"
	"fmt"
	"unicode/utf8"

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
	if err := proto.Unmarshal(data, message); err != nil {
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
	if get, isGet := message.(*zephyrv1.GetRequest); isGet && tryDecodeSimpleGet(data, get) {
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

// tryDecodeSimpleGet decodes data if it has just a bucket and then a key, without escapes. protojson
// would be 5% of the cost of such a call.
func tryDecodeSimpleGet(data []byte, request *zephyrv1.GetRequest) bool {
	isSimple := true
	skipTokens := func(tokens ...string) {
		for _, token := range tokens {
			var hasToken bool
			data, hasToken = bytes.CutPrefix(bytes.TrimLeft(data, " "), []byte(token))
			isSimple = isSimple && hasToken
		}
	}
	readField := func(separator, name string) (value []byte) {
		skipTokens(separator, name, ":", `"`)
		length := findEscapeIndex(data)
		value, data = data[:length], data[length:]
		skipTokens(`"`)
		return value
	}
	bucket, key := readField("{", `"bucket"`), readField(",", `"key"`)
	if skipTokens("}"); !isSimple || len(data) > 0 || !utf8.Valid(bucket) || !utf8.Valid(key) {
		return false
	}
	request.Bucket, request.Key = string(bucket), string(key)
	return true
}
