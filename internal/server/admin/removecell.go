package admin

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// removeCell tells the controllers of the other cells that cell is lost, unless one of them still reaches it.
func (s *service) removeCell(ctx context.Context, statuses []*zephyrv1.CellStatus, cell uint32) (*connect.Response[zephyrv1.RemoveResponse], error) {
	index := slices.IndexFunc(statuses, func(status *zephyrv1.CellStatus) bool { return status.Cell == cell })
	switch {
	case index < 0:
		return nil, newUnknownCellError(cell)
	case len(listRunningStores(statuses[index].Nodes)) > 0:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(`%s of cell %d is alive; use "zephyr drain --cell" to take a cell out of service`,
			listRunningStores(statuses[index].Nodes)[0].Name, cell))
	case len(statuses) == 1:
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("no cell but %d is known", cell))
	}
	type answer struct {
		cell      uint32
		lostCells []uint32
		err       error
	}
	declare := func(other uint32, isDryRun bool) answer {
		declaration := &wire.DeclareCellLost{Cell: cell, IsDryRun: isDryRun}
		response, err := s.callController(ctx, &wire.Control{Cell: other, Body: &wire.Control_DeclareCellLost{DeclareCellLost: declaration}}, probeTimeout+electionTimeout)
		return answer{other, response.GetReplaceCell().GetLostCells(), err}
	}
	answers := mapConcurrently(slices.Delete(statuses, index, index+1), func(other *zephyrv1.CellStatus) answer { return declare(other.Cell, true) })
	var lostCells []uint32
	for _, a := range answers {
		if lostCells = append(lostCells, a.lostCells...); connect.CodeOf(a.err) == connect.CodeFailedPrecondition {
			return nil, a.err
		}
	}
	answers = mapConcurrently(answers, func(checked answer) answer {
		if checked.err != nil && connect.CodeOf(checked.err) != connect.CodeInvalidArgument { // Version 5 has no dry run.
			return checked
		}
		return declare(checked.cell, false)
	})
	if !slices.ContainsFunc(answers, func(a answer) bool { return a.err == nil }) {
		return nil, answers[0].err
	}
	response := &zephyrv1.RemoveResponse{}
	if index := slices.IndexFunc(answers, func(a answer) bool { return a.err != nil && !slices.Contains(lostCells, a.cell) }); index >= 0 {
		response.RetirementError = getMessage(answers[index].err)
	}
	return connect.NewResponse(response), nil
}
