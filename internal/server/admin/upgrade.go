package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// maxListedObstacles keeps the refusal short in a large cluster.
const maxListedObstacles = 10

// requireClusterVersion is clusterversion.Require for an admin call.
func (s *service) requireClusterVersion(required clusterversion.Version, feature string) error {
	versions := make(chan clusterversion.Version, 1)
	s.loop.Post(func() { versions <- s.loop.GetIdentity().ClusterVersion })
	if refusal := clusterversion.Require(<-versions, required, feature); refusal != nil {
		return ConvertError(refusal)
	}
	return nil
}

func (s *service) GetUpgradeStatus(
	ctx context.Context, _ *connect.Request[zephyrv1.GetUpgradeStatusRequest],
) (*connect.Response[zephyrv1.GetUpgradeStatusResponse], error) {
	return connect.NewResponse(s.getUpgradeStatus(ctx, s.getCellStatuses(ctx))), nil
}

// FinalizeUpgrade relies on no heartbeat, which may predate a rollback. A node that is rolled back after
// its answer keeps its disk format, and the others refuse it until it is upgraded again.
func (s *service) FinalizeUpgrade(
	ctx context.Context, _ *connect.Request[zephyrv1.FinalizeUpgradeRequest],
) (*connect.Response[zephyrv1.FinalizeUpgradeResponse], error) {
	cells := s.getCellStatuses(ctx)
	status := s.getUpgradeStatus(ctx, cells)
	response := connect.NewResponse(&zephyrv1.FinalizeUpgradeResponse{ClusterVersion: status.TargetVersion})
	if status.ClusterVersion >= status.TargetVersion {
		return response, nil
	}
	if obstacles := status.Obstacles; len(obstacles) > 0 {
		if extraCount := len(obstacles) - maxListedObstacles; extraCount > 0 {
			obstacles = append(obstacles[:maxListedObstacles], fmt.Sprintf(`and %d more, which "zephyr upgrade status" lists`, extraCount))
		}
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the upgrade cannot be finalized: %s", strings.Join(obstacles, "; ")))
	}
	finalize := &wire.FinalizeUpgrade{Version: status.TargetVersion}
	for _, cell := range cells {
		finalize.CheckedCells = append(finalize.CheckedCells, cell.Cell)
	}
	// The short timeout bounds how old the nodes' answers can be at the commit.
	if _, err := s.callController(ctx, &wire.Control{Body: &wire.Control_FinalizeUpgrade{FinalizeUpgrade: finalize}}, electionTimeout); err != nil {
		return nil, err
	}
	return response, nil
}

func (s *service) getUpgradeStatus(ctx context.Context, cells []*zephyrv1.CellStatus) *zephyrv1.GetUpgradeStatusResponse {
	status := &zephyrv1.GetUpgradeStatusResponse{ClusterVersion: uint32(clusterversion.Oldest), TargetVersion: uint32(clusterversion.Latest)}
	type cellNode struct {
		cell uint32
		*zephyrv1.NodeStatus
	}
	var nodes []cellNode
	remainingCells := omitLostCells(cells)
	for _, cell := range remainingCells {
		status.OutdatedRangeCount += cell.OutdatedRangeCount
		if cell.Error != "" {
			status.Obstacles = append(status.Obstacles, cell.Error)
		}
		// A witness or cache leaves the list of nodes soon after a crash.
		dead := slices.DeleteFunc(slices.Clone(cell.DepartedNodes), func(node *zephyrv1.NodeStatus) bool { return node.State != "dead" })
		for _, node := range slices.Concat(cell.Nodes, dead) {
			nodes = append(nodes, cellNode{cell.Cell, node})
			status.ClusterVersion = max(status.ClusterVersion, node.Release.GetClusterVersion())
		}
	}
	// A lost cell may have an old binary. If it returned before its replacement, it would serve, and no node of a finalized
	// cluster would notice. Only version 4 has no restore of a cell, and so no other way out.
	for _, cell := range cells {
		if version := clusterversion.Version(status.ClusterVersion); version > clusterversion.V4 && version < clusterversion.Latest && !slices.Contains(remainingCells, cell) {
			status.Obstacles = append(status.Obstacles, fmt.Sprintf(`cell %d is lost: first run "zephyr restore --cell %[1]d", and erase its disks`, cell.Cell))
		}
	}
	status.Nodes = mapConcurrently(nodes, func(node cellNode) *zephyrv1.NodeUpgradeStatus { return s.inspectNode(ctx, node.cell, node.NodeStatus) })
	for index, node := range status.Nodes {
		if obstacle := describeObstacle(status, node, nodes[index].State); obstacle != "" {
			status.Obstacles = append(status.Obstacles, fmt.Sprintf("%s %s %s", node.Role, node.Name, obstacle))
		}
	}
	if status.OutdatedRangeCount > 0 {
		status.Obstacles = append(status.Obstacles, fmt.Sprintf("%d ranges have not reached version %d", status.OutdatedRangeCount, status.ClusterVersion))
	}
	return status
}

// omitLostCells returns cells without those that have no controller, and that another cell knows as lost.
func omitLostCells(cells []*zephyrv1.CellStatus) []*zephyrv1.CellStatus {
	lostCells := map[uint32]bool{}
	for _, cell := range cells {
		for _, lost := range cell.LostCells {
			lostCells[lost] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(cells), func(cell *zephyrv1.CellStatus) bool { return cell.Error != "" && lostCells[cell.Cell] })
}

// describeObstacle returns what node contributes to the obstacles of status, or "".
func describeObstacle(status *zephyrv1.GetUpgradeStatusResponse, node *zephyrv1.NodeUpgradeStatus, state string) string {
	isFinalized := status.ClusterVersion >= status.TargetVersion
	switch {
	case node.Error != "" && (isFinalized || state == "drained"): // It has no data of the new version before it returns.
		return ""
	case node.Error != "":
		return `does not answer: start it, or run "zephyr remove"`
	case node.Release.SupportedVersion < status.TargetVersion:
		return fmt.Sprintf("runs a release of version %d", node.Release.SupportedVersion)
	case isFinalized && node.Release.ClusterVersion < status.ClusterVersion:
		return fmt.Sprintf("has not reported version %d", status.ClusterVersion)
	}
	return ""
}

// inspectNode takes the version of the node's binary from a new connection. That is current, and needs no
// controller of the new release.
func (s *service) inspectNode(ctx context.Context, cell uint32, node *zephyrv1.NodeStatus) *zephyrv1.NodeUpgradeStatus {
	status := &zephyrv1.NodeUpgradeStatus{Cell: cell, Name: node.Name, Role: node.Role, Address: node.Address, Machine: node.Machine, Release: node.Release}
	var version clusterversion.Version
	_, err := s.awaitReply(ctx, getProbeTimeout(ctx), func(timeout time.Duration, done func(*wire.Message)) {
		peer := rpc.NewPeer(s.loop, node.Address)
		peer.Call(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, timeout, func(reply *wire.Message) {
			version = peer.GetVersion()
			peer.Close()
			done(reply)
		})
	})
	switch {
	case err != nil:
		status.Error = getMessage(err)
	case version == clusterversion.V4:
		status.Release = &zephyrv1.Release{SupportedVersion: uint32(version), ClusterVersion: uint32(version)}
	case uint32(version) != node.Release.GetSupportedVersion():
		status.Release = &zephyrv1.Release{SupportedVersion: uint32(version)}
	}
	return status
}
