package admin

import (
	"context"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/settings"
)

func (s *service) ListLimits(
	ctx context.Context, _ *connect.Request[zephyrv1.ListLimitsRequest],
) (*connect.Response[zephyrv1.ListLimitsResponse], error) {
	current, err := s.readSettings(ctx, settings.LimitCommand)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.ListLimitsResponse{Limits: current.GetLimits(), Revision: current.GetRevision()}), nil
}

func (s *service) ChangeLimit(
	ctx context.Context, request *connect.Request[zephyrv1.ChangeLimitRequest],
) (*connect.Response[zephyrv1.ChangeLimitResponse], error) {
	change := request.Msg
	if err := settings.ValidateLimit(change.Limit); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	current, err := s.readSettings(ctx, settings.LimitCommand)
	if err != nil {
		return nil, err
	}
	if change.IfRevision == nil {
		change.IfRevision = new(current.GetRevision())
	}
	if _, err := s.callController(ctx, &wire.Control{Body: &wire.Control_ChangeLimit{ChangeLimit: change}}, operationTimeout); err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.ChangeLimitResponse{}), nil
}
