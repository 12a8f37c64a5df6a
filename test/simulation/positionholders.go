package simulation

import (
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// inspectPositionHolders keeps Node.holderIDs and Node.allHolderIDs current, and implements Options.HasNoPositionHolders.
func (c *Cluster) inspectPositionHolders(packet *simloop.Packet) {
	if response := packet.Message.GetControlResponse().GetHeartbeat(); response != nil && c.options.HasNoPositionHolders {
		response.PositionHolders = nil
	}
	heartbeat := packet.Message.GetControl().GetHeartbeat()
	report := heartbeat.GetStore()
	if report == nil {
		return
	}
	if store := c.FindNode(heartbeat.NodeId); store != nil {
		store.holderIDs = nil
		if report.IsDiskProven {
			store.holderIDs = slices.Clone(report.PositionHolderIds)
		}
		store.allHolderIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(store.allHolderIDs, report.PositionHolderIds))))
	}
}

// ListPositionHolders returns the nodes that have the IDs of the store's position holders, as it last reported them.
func (n *Node) ListPositionHolders() (holders []*Node) {
	for _, id := range n.holderIDs {
		if holder := n.cluster.FindNode(id); holder != nil {
			holders = append(holders, holder)
		}
	}
	return holders
}

// CheckPositionHolders returns nil if every store has five position holders, or is in a cell that need not give it any.
func (c *Cluster) CheckPositionHolders() error {
	o := c.options
	if o.HasNoPositionHolders || o.InitialVersion < clusterversion.V5 || o.ReplicationFactor > 3 {
		return nil
	}
	for _, store := range c.GetNodes(0, RoleStore) {
		if count := len(store.ListPositionHolders()); count < routing.PositionHolderCount && c.canHavePositionHolders(store) {
			return fmt.Errorf("%s has %d position holders", store.Name, count)
		}
	}
	return nil
}

// canHavePositionHolders reports whether the cell has five other machines, with at most two in each other zone.
func (c *Cluster) canHavePositionHolders(store *Node) bool {
	machines, zoneCounts := []string{store.Machine}, map[string]int{}
	for _, other := range c.GetNodes(store.Cell, RoleStore) {
		if !slices.Contains(machines, other.Machine) && (other.Zone == store.Zone || zoneCounts[other.Zone] < 2) {
			machines = append(machines, other.Machine)
			zoneCounts[other.Zone]++
		}
	}
	return len(machines) > routing.PositionHolderCount
}
