package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
)

// exportTimeout applies if the caller's deadline is later.
const exportTimeout = 5 * time.Minute

func (s *service) ExportPart(
	ctx context.Context, request *connect.Request[zephyrv1.ExportPartRequest],
) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	if err := backup.ValidateRequest(request.Msg); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	key, _ := backup.DecodeBound(request.Msg.StartBound)
	rangeID, leader, err := s.findLeader(ctx, key, request.Msg.Cell)
	if err != nil {
		return nil, err
	}
	export := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_ExportPart{ExportPart: request.Msg}}
	reply, err := s.callStore(ctx, leader.Address, export, exportTimeout)
	if err != nil {
		return nil, connect.NewError(connect.CodeOf(err), fmt.Errorf("store %s: %s", leader.Address, getMessage(err)))
	}
	return connect.NewResponse(reply.GetExportPartResponse()), nil
}
