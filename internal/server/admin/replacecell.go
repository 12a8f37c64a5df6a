package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

func (s *service) ReplaceCell(
	ctx context.Context, request *connect.Request[zephyrv1.ReplaceCellRequest],
) (*connect.Response[zephyrv1.ReplaceCellResponse], error) {
	if err := s.requireClusterVersion(clusterversion.V5, "zephyr restore --cell"); err != nil {
		return nil, err
	}
	directory, err := s.listCells(ctx, &wire.ListCells{}, electionTimeout)
	if err != nil {
		return nil, err
	}
	order := &wire.ReplaceCell{Cell: request.Msg.Cell}
	lost := findCell(directory, order.Cell)
	if lost == nil {
		return nil, newUnknownCellError(order.Cell)
	}
	type answer struct {
		cell     uint32
		response *wire.ReplaceCellResponse
		err      error
	}
	others := slices.DeleteFunc(slices.Clone(directory.Cells), func(cell uint32) bool { return cell == order.Cell })
	answers := mapConcurrently(others, func(cell uint32) answer {
		response, err := s.callController(ctx, &wire.Control{Cell: cell, Body: &wire.Control_ReplaceCell{ReplaceCell: &wire.ReplaceCell{Cell: order.Cell}}}, electionTimeout)
		return answer{cell, response.GetReplaceCell(), err}
	})
	var lostCells []uint32
	for _, a := range answers {
		lostCells = append(lostCells, a.response.GetLostCells()...)
	}
	isComplete := true
	for _, a := range answers {
		if a.err != nil && !slices.Contains(lostCells, a.cell) {
			return nil, a.err
		} else if a.err == nil {
			isComplete, order.RestoreVersion = isComplete && a.response.IsComplete, max(order.RestoreVersion, a.response.RestoreVersion)
			if findCell(directory, a.cell).GetState() == wire.CellState_CELL_STATE_UNSPECIFIED {
				order.TargetCell = cmp.Or(order.TargetCell, a.cell)
			}
		}
	}
	switch {
	case order.TargetCell == 0:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("no cell in service can take the keys of cell %d", order.Cell))
	case isComplete:
		return connect.NewResponse(&zephyrv1.ReplaceCellResponse{}), nil
	case lost.Replacement == nil && len(listRunningStores(s.getCellStatus(ctx, order.Cell).Nodes)) > 0:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("a store of cell %d is running again, so nothing was changed", order.Cell))
	}
	if _, err := s.callController(ctx, &wire.Control{Body: &wire.Control_ReplaceCell{ReplaceCell: order}}, electionTimeout); err != nil {
		return nil, err
	}
	return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf(
		"cell %d has yet to create the ranges for the keys of cell %d", cmp.Or(lost.Replacement.GetTargetCell(), order.TargetCell), order.Cell))
}
