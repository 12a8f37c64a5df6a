package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func (s *service) Drain(
	ctx context.Context, request *connect.Request[zephyrv1.DrainRequest],
) (_ *connect.Response[zephyrv1.DrainResponse], err error) {
	var response *zephyrv1.DrainResponse
	switch drain := request.Msg; {
	case (drain.Node == "") == (drain.Cell == 0):
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("exactly one of node and cell must be set"))
	case drain.Cancel && drain.ObserveOnly:
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("cancel and observe_only exclude each other"))
	case drain.Cell != 0:
		response, err = s.drainCell(ctx, drain)
	default:
		response, err = s.drainNode(ctx, drain)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (s *service) drainNode(ctx context.Context, drain *zephyrv1.DrainRequest) (*zephyrv1.DrainResponse, error) {
	statuses := s.getCellStatuses(ctx)
	target, err := findNode(statuses, drain.Node, (*zephyrv1.NodeStatus).GetIsUp)
	if connect.CodeOf(err) == connect.CodeNotFound {
		switch departed := findDepartedNode(statuses, drain.Node); {
		case departed.GetRole() == "witness":
			target, err = departed, nil
		case departed.GetState() == "drained" && !drain.Cancel:
			return &zephyrv1.DrainResponse{IsDraining: true, IsFinished: true}, nil
		}
	}
	if err != nil {
		return nil, err
	}
	// The disk at the address may belong to either cell, and only the other one may be done with it.
	for _, status := range statuses {
		isTarget := func(n *zephyrv1.NodeStatus) bool { return n.Name == drain.Node || n.Address == drain.Node }
		if !target.IsUp && status != target.cell && slices.ContainsFunc(status.Nodes, isTarget) {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s is down in cells %d and %d; start it first", drain.Node, target.cell.Cell, status.Cell))
		}
	}
	drain = proto.CloneOf(drain)
	drain.Node = target.Address
	return s.sendDrainOrder(ctx, target.cell.Cell, drain)
}

func (s *service) drainCell(ctx context.Context, drain *zephyrv1.DrainRequest) (*zephyrv1.DrainResponse, error) {
	directory, err := s.listCellsWith(ctx, &wire.ListCells{}, drain.Cell)
	if err != nil {
		return nil, err
	}
	switch record := findCell(directory, drain.Cell); {
	case record == nil:
		return nil, newUnknownCellError(drain.Cell)
	case record.State != wire.CellState_CELL_STATE_REMOVED:
		return s.sendDrainOrder(ctx, drain.Cell, drain)
	case drain.Cancel:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cell %d has left the cluster", drain.Cell))
	}
	// The directory may be the removed cell's own copy. The cell may stop once the root has the record.
	response, err := s.callController(ctx, &wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}, electionTimeout)
	if err != nil {
		return nil, err
	}
	isRecorded := findCell(response.GetListCells(), drain.Cell).GetState() == wire.CellState_CELL_STATE_REMOVED
	return &zephyrv1.DrainResponse{IsDraining: true, IsFinished: isRecorded}, nil
}

// sendDrainOrder makes the order conditional, because a copy of it can reach the controller after
// the call has timed out.
func (s *service) sendDrainOrder(ctx context.Context, cell uint32, drain *zephyrv1.DrainRequest) (*zephyrv1.DrainResponse, error) {
	send := func(request *zephyrv1.DrainRequest) (*zephyrv1.DrainResponse, error) {
		response, err := s.callController(ctx, &wire.Control{Cell: cell, Body: &wire.Control_Drain{Drain: request}}, operationTimeout)
		return response.GetDrain(), err
	}
	if drain.ObserveOnly || drain.IfOrderCount != nil {
		return send(drain)
	}
	observed, err := send(&zephyrv1.DrainRequest{Node: drain.Node, Cell: drain.Cell, ObserveOnly: true})
	if err != nil {
		return nil, err
	}
	return send(&zephyrv1.DrainRequest{Node: drain.Node, Cell: drain.Cell, Cancel: drain.Cancel, IfOrderCount: &observed.OrderCount})
}
