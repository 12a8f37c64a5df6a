package controller

import (
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// The root controller commits the cluster version. Cells learn it from the responses to their reports,
// and nodes from those to their heartbeats. A node has a version only after that commit or in a cluster that
// was founded with it, so the highest version that any node knows is always right.

func (c *rootController) getClusterVersion() clusterversion.Version {
	return max(clusterversion.Decode(c.directory.header.ClusterVersion), c.loop.GetIdentity().ClusterVersion)
}

func (c *cellController) getClusterVersion() clusterversion.Version {
	return max(c.rootClient.clusterVersion, c.loop.GetIdentity().ClusterVersion)
}

func (c *rootController) handleFinalizeUpgrade(r request, finalize *wire.FinalizeUpgrade) {
	version := clusterversion.Decode(finalize.GetVersion())
	if version > clusterversion.Latest {
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the root controller supports version %d, not %d", clusterversion.Latest, version)
		return
	}
	if version > c.getClusterVersion() {
		for _, cell := range c.directory.listCells() {
			if !slices.Contains(finalize.CheckedCells, cell.Id) {
				r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the nodes of cell %d have not been checked for version %d", cell.Id, version)
				return
			}
		}
		c.logger.Info("finalizing the upgrade", "version", version)
		c.directory.header.ClusterVersion = version.Encode()
		c.storage.commit(newRecord(directoryKey, c.directory.header))
	}
	c.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
}

// countOutdatedRanges returns the number of the cell's ranges that have yet to reach the cluster version.
func (c *cellController) countOutdatedRanges() (rangeCount uint32) {
	for _, record := range c.ranges.records {
		if record.route != nil && clusterversion.GetRangeVersion(record.route.Range) < c.getClusterVersion() {
			rangeCount++
		}
	}
	return rangeCount
}

// getRelease returns nil for a node that has sent no heartbeat, of which only the address is known.
func getRelease(n *wire.Node) *zephyrv1.Release {
	if n.Release == nil && n.Name != "" {
		return &zephyrv1.Release{SupportedVersion: uint32(clusterversion.V4), ClusterVersion: uint32(clusterversion.V4)}
	}
	return n.Release
}
