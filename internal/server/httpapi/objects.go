package httpapi

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func (s service) Get(ctx context.Context, request *connect.Request[zephyrv1.GetRequest]) (*connect.Response[zephyrv1.GetResponse], error) {
	return callOnObject[zephyrv1.GetResponse](ctx, s, method.Get.Wrap(request.Msg))
}

func (s service) Put(ctx context.Context, request *connect.Request[zephyrv1.PutRequest]) (*connect.Response[zephyrv1.PutResponse], error) {
	return callOnObject[zephyrv1.PutResponse](ctx, s, method.Put.Wrap(request.Msg))
}

func (s service) Delete(ctx context.Context, request *connect.Request[zephyrv1.DeleteRequest]) (*connect.Response[zephyrv1.DeleteResponse], error) {
	return callOnObject[zephyrv1.DeleteResponse](ctx, s, method.Delete.Wrap(request.Msg))
}

func (s service) Update(ctx context.Context, request *connect.Request[zephyrv1.UpdateRequest]) (*connect.Response[zephyrv1.UpdateResponse], error) {
	return callOnObject[zephyrv1.UpdateResponse](ctx, s, method.Update.Wrap(request.Msg))
}

// callOnObject executes a call on one key.
func callOnObject[Response any](ctx context.Context, s service, request *wire.Message) (*connect.Response[Response], error) {
	reply, err := s.callBackend(ctx, request)
	if err != nil {
		return nil, err
	}
	fields, failure := appendObjectResponse(nil, request, reply)
	if failure != nil {
		return nil, convertError(failure)
	}
	response := new(Response)
	setEncodedFields(any(response).(message), fields)
	return connect.NewResponse(response), nil
}

// appendObjectResponse appends the fields of the response to a call on one key, whose reply is not an error.
func appendObjectResponse(fields []byte, request, reply *wire.Message) ([]byte, *wire.Error) {
	switch result := reply.GetWriteReply(); {
	case request.GetGet() != nil:
		get, value := request.GetGet(), reply.GetGetReply().GetValue()
		if len(value) == 0 {
			return nil, &wire.Error{Code: wire.Code_CODE_NOT_FOUND, Message: fmt.Sprintf("key %q does not exist in bucket %q", get.Key, get.Bucket)}
		}
		return appendObjectField(fields, objectField, get.Key, value), nil
	case request.GetPut() != nil:
		put := request.GetPut()
		value := keys.AppendValue(nil, result.GetVersion(), result.GetModifiedUnixNanoseconds(), keys.AppendBody(nil, put))
		return appendObjectField(appendObjectField(fields, objectField, put.Key, value), putPreviousField, put.Key, result.GetPrevious()), nil
	case request.GetDelete() != nil:
		deletion := request.GetDelete()
		if fields = appendObjectField(fields, deletePreviousField, deletion.Key, result.GetPrevious()); result.GetVersion() == 0 {
			return fields, nil
		}
		marker := keys.AppendValue(nil, result.Version, result.ModifiedUnixNanoseconds, keys.AppendMarkerBody(nil, deletion))
		return appendObjectField(fields, deleteMarkerField, deletion.Key, marker), nil
	case request.GetDeleteVersion() != nil:
		return appendObjectField(fields, deletePreviousField, request.GetDeleteVersion().Key, result.GetPrevious()), nil
	case request.GetGetVersion() != nil:
		items := reply.GetListReply().GetItems()
		if len(items) == 0 {
			return nil, method.NewNoVersionError(request.GetGetVersion().Bucket, request.GetGetVersion().Key)
		}
		return append(fields, items...), nil
	default:
		return appendObjectField(fields, objectField, request.GetUpdate().Key, result.GetPrevious()), nil
	}
}
