package httpapi

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// maxRequestBytes is above the largest valid request in JSON, where escapes take 6 bytes for one.
const maxRequestBytes = 256 << 10

// WithStrictInput limits the size of a handler's requests, and makes it answer invalid_argument to
// an unknown JSON field. Connect's own codec discards unknown fields, which would turn a write with
// a misspelled condition into an unconditional one.
func WithStrictInput() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(strictJSONCodec{"json"}),
		connect.WithCodec(strictJSONCodec{"json; charset=utf-8"}),
		connect.WithReadMaxBytes(maxRequestBytes),
	)
}

// rejectOversized answers invalid_argument to a request whose declared length is over the limit.
// Connect enforces the limit for all others, but with resource_exhausted, which invites a retry.
func rejectOversized(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength <= maxRequestBytes {
			next.ServeHTTP(writer, request)
			return
		}
		err := fmt.Errorf("the request has %d bytes; the limit is %d", request.ContentLength, maxRequestBytes)
		_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeInvalidArgument, err)) // fails only if the client is gone
	})
}

// strictJSONCodec is registered under each content subtype of Connect's own JSON codec.
type strictJSONCodec struct{ name string }

func (c strictJSONCodec) Name() string { return c.name }

func (c strictJSONCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (strictJSONCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	switch message := value.(type) {
	case *zephyrv1.ListResponse:
		return appendPageJSON(buffer, message)
	case proto.Message:
		return protojson.MarshalOptions{}.MarshalAppend(buffer, message)
	default:
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
}

func (strictJSONCodec) Unmarshal(data []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	return protojson.Unmarshal(data, message)
}
