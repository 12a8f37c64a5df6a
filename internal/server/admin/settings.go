package admin

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/control/settings"
)

func (s *service) ListSettings(
	ctx context.Context, _ *connect.Request[zephyrv1.ListSettingsRequest],
) (*connect.Response[zephyrv1.ListSettingsResponse], error) {
	current, err := s.readSettings(ctx, settings.SettingsCommand)
	if err != nil {
		return nil, err
	}
	response := &zephyrv1.ListSettingsResponse{Revision: current.GetRevision()}
	for _, definition := range settings.All {
		response.Settings = append(response.Settings, definition.Describe(current))
	}
	return connect.NewResponse(response), nil
}

func (s *service) ChangeSetting(
	ctx context.Context, request *connect.Request[zephyrv1.ChangeSettingRequest],
) (*connect.Response[zephyrv1.ChangeSettingResponse], error) {
	change := request.Msg
	definition, err := settings.Validate(change)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	current, err := s.readSettings(ctx, settings.SettingsCommand)
	if err != nil {
		return nil, err
	}
	if change.IfRevision == nil {
		change.IfRevision = new(current.GetRevision())
	}
	if definition == settings.ReplicaCount.Definition {
		const minReplicaCount = 3
		if err := s.checkReplicaCount(ctx, settings.ReplicaCount.Get(settings.Apply(current, change), minReplicaCount), minReplicaCount); err != nil {
			return nil, err
		}
	}
	response, err := s.callController(ctx, &wire.Control{Body: &wire.Control_ChangeSetting{ChangeSetting: change}}, operationTimeout)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.ChangeSettingResponse{Setting: definition.Describe(response.GetSettings())}), nil
}

func (s *service) readSettings(ctx context.Context, command string) (*wire.Settings, error) {
	if err := s.requireClusterVersion(clusterversion.V5, command); err != nil {
		return nil, err
	}
	response, err := s.callController(ctx, &wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}}, electionTimeout)
	return response.GetSettings(), err
}

// checkReplicaCount refuses a count with which the ranges of a cell would stay under-replicated, or no longer survive the
// loss of a machine or zone.
func (s *service) checkReplicaCount(ctx context.Context, replicaCount, minReplicaCount int) error {
	if replicaCount == minReplicaCount {
		return nil
	}
	for _, cell := range omitLostCells(s.getCellStatuses(ctx)) {
		if cell.Error != "" {
			return connect.NewError(connect.CodeUnavailable, errors.New(cell.Error))
		}
		if cell.IsDraining {
			continue
		}
		var stores []placement.Node
		for _, node := range cell.Nodes {
			if node.Role == "store" && (node.State == "live" || node.State == "suspect") {
				stores = append(stores, placement.Node{ID: node.Id, Machine: node.Machine, Zone: node.Zone})
			}
		}
		if len(stores) < replicaCount {
			return connect.NewError(connect.CodeFailedPrecondition,
				fmt.Errorf("cell %d has %d stores in service, and %d replicas need %[3]d", cell.Cell, len(stores), replicaCount))
		}
		if domain := placement.FindLostTolerance(stores, minReplicaCount, replicaCount); domain != "" {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
				"with %d replicas, one %s of cell %d would have the majority of each range; add stores to the other %[2]ss first", replicaCount, domain, cell.Cell))
		}
	}
	return nil
}
