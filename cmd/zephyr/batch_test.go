package main

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

type batchRecorder struct {
	zephyrv1connect.UnimplementedMetadataServiceHandler
	requests chan *zephyrv1.BatchRequest
}

func (r batchRecorder) Batch(_ context.Context, request *connect.Request[zephyrv1.BatchRequest]) (*connect.Response[zephyrv1.BatchResponse], error) {
	r.requests <- request.Msg
	return connect.NewResponse(&zephyrv1.BatchResponse{}), nil
}

func TestBatchCommandSetsBothIdentityFieldsOfEveryWrite(t *testing.T) {
	recorder := batchRecorder{requests: make(chan *zephyrv1.BatchRequest, 1)}
	_, handler := zephyrv1connect.NewMetadataServiceHandler(recorder)
	server := httptest.NewServer(handler)
	defer server.Close()
	kinds := (&zephyrv1.BatchOperation{}).ProtoReflect().Descriptor().Fields()
	for index := range kinds.Len() {
		kind := kinds.Get(index)
		if kind.Name() == "get" {
			continue
		}
		path := writeInputFile(t, strings.ReplaceAll(`{"operations":[{"KIND":{}},{"KIND":{"request_id":"r","first_sent_at":"2030-01-02T03:04:05Z"}}]}`, "KIND", string(kind.Name())))
		exitCode, _, stderr := captureCommand(t, "batch", path, "--endpoint", server.Listener.Addr().String())
		require.Zero(t, exitCode, stderr)
		for position, operation := range (<-recorder.requests).Operations {
			write := operation.ProtoReflect().Get(kind).Message().Interface().(interface {
				GetRequestId() string
				GetFirstSentAt() *timestamppb.Timestamp
			})
			require.NotEmpty(t, write.GetRequestId(), kind.Name())
			require.NotNil(t, write.GetFirstSentAt(), kind.Name())
			require.Equal(t, position == 1, write.GetRequestId() == "r" && write.GetFirstSentAt().AsTime().Unix() == 1893553445)
		}
	}
}
