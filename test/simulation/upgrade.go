package simulation

import (
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// One random run in upgradeSeedInterval starts at each earlier version, and is finalized among its faults.
const upgradeSeedInterval = 7

// initialVersions are indexed by the remainder of the seed.
var initialVersions = [upgradeSeedInterval]clusterversion.Version{3: clusterversion.V4, 5: clusterversion.V5}

// FinalizeUpgrade sends the request with which "zephyr upgrade finalize" ends.
func (o *Operator) FinalizeUpgrade(done func(reply *wire.Message)) {
	o.hasSentFinalization = true
	finalize := &wire.FinalizeUpgrade{Version: clusterversion.Latest.Encode()}
	for cell := range uint32(o.cellCount) {
		finalize.CheckedCells = append(finalize.CheckedCells, cell+1)
	}
	o.controllers.Call(&wire.Control{Body: &wire.Control_FinalizeUpgrade{FinalizeUpgrade: finalize}}, operatorTimeout, done)
}

// startFinalization repeats Operator.FinalizeUpgrade until it succeeds.
func (c *Cluster) startFinalization() {
	c.Operator.FinalizeUpgrade(func(reply *wire.Message) {
		if reply.GetError() != nil {
			c.After(pollInterval, c.startFinalization)
		}
	})
}

// FinalizeUpgrade raises a cluster with an earlier Options.InitialVersion to clusterversion.Latest, and waits
// until all running nodes and all ranges have that version.
func (c *Cluster) FinalizeUpgrade() error {
	c.startFinalization()
	return c.WaitUntil("the end of the upgrade", c.CheckUpgrade)
}

// CheckUpgrade returns an error unless all running nodes and all ranges have clusterversion.Latest.
func (c *Cluster) CheckUpgrade() error {
	for _, n := range c.Nodes {
		if n.IsRunning() && n.Process.GetIdentity().ClusterVersion != clusterversion.Latest {
			return fmt.Errorf("%s has cluster version %d", n.Address, n.Process.GetIdentity().ClusterVersion)
		}
	}
	for _, route := range c.ListRoutes() {
		if version := clusterversion.GetRangeVersion(route.Range); version != clusterversion.Latest {
			return fmt.Errorf("range %d has version %d", route.Range.RangeId, version)
		}
	}
	return nil
}

// hasFinalizedCache reports whether some cache accepts the calls of version 5, which the others still refuse.
func (c *Cluster) hasFinalizedCache() bool {
	for _, cache := range c.GetNodes(0, RoleCache) {
		if cache.Process != nil && cache.Process.GetIdentity().ClusterVersion >= clusterversion.V5 {
			return true
		}
	}
	return false
}
