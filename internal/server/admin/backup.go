package admin

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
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
	route, err := s.findRoute(ctx, key, request.Msg.Cell)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("find the range of %s: %s", keys.Format(key), getMessage(err)))
	}
	leader := routing.FindReplicaOnStore(route.Range, route.LeaderStoreId)
	if leader == nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("range %d has no leader", route.Range.RangeId))
	}
	export := &wire.StoreRequest{RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_ExportPart{ExportPart: request.Msg}}
	reply, err := s.callStore(ctx, leader.Store.Address, export, exportTimeout)
	if err != nil {
		return nil, connect.NewError(connect.CodeOf(err), fmt.Errorf("store %s: %s", leader.Store.Address, getMessage(err)))
	}
	return connect.NewResponse(reply.GetExportPartResponse()), nil
}

// findRoute asks the controller of likelyCell for the range of key, and otherwise that of the cell
// which the directory names. likelyCell may be 0.
func (s *service) findRoute(ctx context.Context, key []byte, likelyCell uint32) (*wire.Route, error) {
	askCell := func(cell uint32) (*wire.Route, error) {
		lookup := &wire.Control{Cell: cell, Body: &wire.Control_LookupRange{LookupRange: &wire.LookupRange{Key: key}}}
		response, err := s.callController(ctx, lookup, electionTimeout)
		if err == nil && response.GetLookupRange().GetRange().GetCell() != cell {
			err = errOtherCell
		}
		return response.GetLookupRange(), err
	}
	if likelyCell != 0 {
		if route, err := askCell(likelyCell); err == nil {
			return route, nil
		}
	}
	directory, err := s.listCells(ctx, key, electionTimeout)
	if err != nil {
		return nil, err
	}
	return askCell(directory.CellOfKey)
}
