package controller

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// handleOutdatedReport answers a controller whose binary is older than the cluster's version, which versionError
// describes. The report changes nothing, and its sender learns nothing but that its cell has been replaced.
func (c *rootController) handleOutdatedReport(r request, report *wire.CellReport, versionError error) {
	record := c.directory.GetCell(report.GetCell().GetId())
	if !routing.IsReplaced(record) {
		r.fail(wire.Code_CODE_UNAVAILABLE, "the root controller refuses cell %d: %v", report.GetCell().GetId(), versionError)
		return
	}
	response := &wire.CellReportResponse{
		Update: &wire.RoutingUpdate{Cells: []*wire.Cell{record}, IsComplete: true}, DirectoryVersion: report.DirectoryVersion, RootAddresses: c.getAddresses(),
	}
	if r.conn.GetPeerVersion() < clusterversion.V5 {
		// Version 4 knows no replacement, and its caches prefer a local route to any span. But its controller passes
		// RootRange on to them like any route. This one supersedes all of the cell's, and leads to stores that refuse
		// version 4. The cell keeps its replicas, as it does for every recovered range that has had no leader.
		response.RootRange = &wire.Descriptor{
			RangeId: uint64(routing.NewNodeID(record.Id, 0)) << 32, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd),
			Cell: record.Replacement.TargetCell, Generation: record.Replacement.Generation, Replicas: c.term.Range.GetDescriptor().Replicas,
		}
	}
	c.storage.runAfterCommits(func() {
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_CellReport{CellReport: response}})
	})
}
