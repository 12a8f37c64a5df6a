package httpapi

import (
	"context"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
)

func (s service) ListGarbage(
	ctx context.Context, request *connect.Request[zephyrv1.ListGarbageRequest],
) (*connect.Response[zephyrv1.ListGarbageResponse], error) {
	reply, err := s.callBackend(ctx, method.ListGarbage.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	page := &zephyrv1.ListGarbageResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}
	return connect.NewResponse(setEncodedFields(page, reply.GetListReply().GetItems())), nil
}

func (s service) AckGarbage(
	ctx context.Context, request *connect.Request[zephyrv1.AckGarbageRequest],
) (*connect.Response[zephyrv1.AckGarbageResponse], error) {
	if _, err := s.callBackend(ctx, method.AckGarbage.Wrap(request.Msg)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.AckGarbageResponse{}), nil
}
