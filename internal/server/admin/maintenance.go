package admin

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/controller"
)

// Maintenance takes effect in all cells that have a node on the machine or in the zone. If one of them refuses,
// it ends the maintenance in those in which this call has started it.
func (s *service) Maintenance(
	ctx context.Context, request *connect.Request[zephyrv1.MaintenanceRequest],
) (*connect.Response[zephyrv1.MaintenanceResponse], error) {
	scope := request.Msg
	if err := controller.ValidateMaintenance(scope); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.requireClusterVersion(clusterversion.V5, `"zephyr maintenance"`); err != nil {
		return nil, err
	}
	type result struct {
		cell     uint32
		response *zephyrv1.MaintenanceResponse
		err      error
	}
	send := func(cell uint32, request *zephyrv1.MaintenanceRequest) result {
		response, err := s.callController(ctx, &wire.Control{Cell: cell, Body: &wire.Control_Maintenance{Maintenance: request}}, electionTimeout)
		return result{cell, response.GetMaintenance(), err}
	}
	cells := slices.DeleteFunc(s.getCellStatuses(ctx), func(cell *zephyrv1.CellStatus) bool { return !mayBeAffected(cell, scope) })
	results := mapConcurrently(cells, func(cell *zephyrv1.CellStatus) result { return send(cell.Cell, scope) })

	merged := &zephyrv1.MaintenanceResponse{}
	var err error
	var refusal string
	for _, r := range results {
		err = cmp.Or(err, r.err)
		merged.Nodes, merged.Obstacle = append(merged.Nodes, r.response.GetNodes()...), cmp.Or(merged.Obstacle, r.response.GetObstacle())
		merged.IsActive, merged.IsChanged = merged.IsActive || r.response.GetIsActive(), merged.IsChanged || r.response.GetIsChanged()
		if !r.response.GetIsActive() {
			refusal = cmp.Or(refusal, r.response.GetObstacle())
		}
	}
	if err != nil || refusal != "" {
		started := slices.DeleteFunc(results, func(r result) bool { return !r.response.GetIsActive() || !r.response.GetIsChanged() })
		// A maintenance that this fails to end lasts for its duration.
		mapConcurrently(started, func(r result) result {
			return send(r.cell, &zephyrv1.MaintenanceRequest{Machine: scope.Machine, Zone: scope.Zone})
		})
		merged.IsActive, merged.IsChanged, merged.Obstacle = false, false, refusal
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(merged), nil
}

// mayBeAffected also holds for a cell without a controller that has a running store on an unknown machine.
func mayBeAffected(cell *zephyrv1.CellStatus, scope *zephyrv1.MaintenanceRequest) bool {
	return slices.ContainsFunc(cell.Nodes, func(n *zephyrv1.NodeStatus) bool {
		return scope.Machine != "" && n.Machine == scope.Machine || scope.Zone != "" && n.Zone == scope.Zone ||
			cell.Error != "" && n.Role == "store" && n.Machine == "" && n.IsUp
	}) || slices.ContainsFunc(cell.Maintenances, func(active *zephyrv1.MaintenanceStatus) bool {
		return active.Machine == scope.Machine && active.Zone == scope.Zone
	})
}
