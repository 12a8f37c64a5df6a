package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// exportTimeout applies if the caller's deadline is later.
const exportTimeout = 5 * time.Minute

func (s *service) ExportPart(
	ctx context.Context, request *connect.Request[zephyrv1.ExportPartRequest],
) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	if err := backup.ValidateRequest(request.Msg); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	release := clusterversion.Decode(request.Msg.ReleaseVersion)
	if _, err := s.checkRelease(ctx, release); err != nil {
		return nil, err
	}
	request.Msg.ReleaseVersion = 0 // The store may be of version 4.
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
	// The range may have been finalized before this cache.
	if reply.GetExportPartResponse().GetPart().GetMayHaveRevisions() && release < clusterversion.V5 {
		return nil, newOldReleaseError(release, clusterversion.V5)
	}
	return connect.NewResponse(reply.GetExportPartResponse()), nil
}
