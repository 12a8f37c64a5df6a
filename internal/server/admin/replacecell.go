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
	var comparisonErr error
	if len(request.Msg.BackupPositions) > 0 {
		comparisonErr = s.requireClusterVersion(clusterversion.V6, "the comparison of a migrating range with the backup")
	}
	answers := mapConcurrently(others, func(cell uint32) answer {
		check := &wire.ReplaceCell{Cell: order.Cell}
		if comparisonErr == nil {
			check.BackupPositions = request.Msg.BackupPositions
		}
		response, err := s.callController(ctx, &wire.Control{Cell: cell, Body: &wire.Control_ReplaceCell{ReplaceCell: check}}, electionTimeout)
		if comparisonErr != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
			err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%w; a recovery may lose writes that the backup has: %w", err, comparisonErr))
		}
		return answer{cell, response.GetReplaceCell(), err}
	})
	var lostCells []uint32
	for _, a := range answers {
		lostCells = append(lostCells, a.response.GetLostCells()...)
	}
	var incomplete, candidates []answer
	for _, a := range answers {
		if a.err != nil && !slices.Contains(lostCells, a.cell) {
			return nil, a.err
		} else if a.err == nil {
			if order.RestoreVersion = max(order.RestoreVersion, a.response.RestoreVersion); !a.response.IsComplete {
				incomplete = append(incomplete, a)
			}
			if findCell(directory, a.cell).GetState() == wire.CellState_CELL_STATE_UNSPECIFIED {
				candidates = append(candidates, a)
			}
		}
	}
	if len(candidates) == 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("no cell in service can take the keys of cell %d", order.Cell))
	}
	target := slices.MinFunc(candidates, func(a, b answer) int { return cmp.Compare(rankTarget(a.response), rankTarget(b.response)) })
	switch order.TargetCell = target.cell; {
	case len(incomplete) == 0:
		return connect.NewResponse(&zephyrv1.ReplaceCellResponse{}), nil
	case lost.Replacement == nil && target.response.CannotCreateRange:
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("no cell can take the keys of cell %d, so nothing was changed: %s", order.Cell, target.response.Obstacle))
	case lost.Replacement == nil && len(listRunningStores(s.getCellStatus(ctx, order.Cell).Nodes)) > 0:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("a store of cell %d is running again, so nothing was changed", order.Cell))
	}
	if _, err := s.callController(ctx, &wire.Control{Body: &wire.Control_ReplaceCell{ReplaceCell: order}}, electionTimeout); err != nil {
		return nil, err
	}
	awaited := incomplete[0]
	if index := slices.IndexFunc(incomplete, func(a answer) bool { return a.cell == cmp.Or(lost.Replacement.GetTargetCell(), target.cell) }); index >= 0 {
		awaited = incomplete[index]
	}
	cause := cmp.Or(awaited.response.Obstacle, "it waits for the reports of its stores")
	return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("cell %d has yet to create the ranges for the keys of cell %d: %s", awaited.cell, order.Cell, cause))
}

// rankTarget is lowest for a cell that can place a range completely.
func rankTarget(response *wire.ReplaceCellResponse) int {
	switch {
	case response.CannotCreateRange:
		return 2
	case response.Obstacle != "":
		return 1
	}
	return 0
}
