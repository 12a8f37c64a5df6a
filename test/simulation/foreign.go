package simulation

import (
	"slices"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	// ForeignClusterID is the ID of the cluster that StartForeignCluster returns.
	ForeignClusterID  = 0xf0
	foreignNamePrefix = "foreign-"
)

// StartForeignCluster starts to found a second cluster in the same world, unless that has been done.
// Its nodes and its first ranges have the same IDs as those of c. It is a violation if one of its nodes
// serves a process of c.
func (c *Cluster) StartForeignCluster() *Cluster {
	if c.foreign == nil {
		c.foreign = newCluster(c.World, ForeignClusterID, foreignNamePrefix, Options{CacheCount: 1, Log: c.options.Log})
		c.foreign.startBootstrap()
		c.SetFilter(c.inspectPacketOfBothClusters)
	}
	return c.foreign
}

func (c *Cluster) inspectPacketOfBothClusters(packet *simloop.Packet) bool {
	if !strings.HasPrefix(packet.From, foreignNamePrefix) {
		return c.inspectPacket(packet)
	}
	if strings.HasPrefix(packet.To, foreignNamePrefix) {
		return c.foreign.inspectPacket(packet)
	}
	switch body := packet.Message.Body.(type) {
	case nil, *wire.Message_Error, *wire.Message_ProbeResponse:
	default:
		// A cache that has not found its cluster has empty tables.
		if update := packet.Message.GetRoutingUpdate(); update == nil || update.SizeVT() > 0 {
			c.Failf("%s sent %T to %s, which belongs to another cluster", packet.From, body, packet.To)
		}
	}
	return true
}

// ReplaceByForeignNode stops node, and gives its address to its counterpart in the foreign cluster
// until it starts again.
func (c *Cluster) ReplaceByForeignNode(node *Node) {
	counterparts := c.StartForeignCluster().GetNodes(0, node.Role)
	counterpart := counterparts[slices.Index(c.GetNodes(node.Cell, node.Role), node)%len(counterparts)]
	c.logger.Info("address takeover", "address", node.Address, "successor", counterpart.Name)
	pick(c.Rand(), node.Kill, node.CutPower)()
	node.Process.PassAddressTo(counterpart.Address)
}

// replaceByForeignNodes gives the addresses of nodes to the foreign cluster for a while.
func (i *injector) replaceByForeignNodes(nodes ...*Node) {
	// Only --cluster-id keeps a node from joining a cluster that has all the live join addresses.
	i.options.Store.ClusterID, i.options.Witness.ClusterID, i.options.Cache.ClusterID = i.id, i.id, i.id
	if slices.ContainsFunc(i.Nodes, func(n *Node) bool { return n.IsRunning() && n.Process.GetIdentity().ClusterID == 0 }) {
		return // It may have started without that flag.
	}
	foreign := i.StartForeignCluster()
	// An empty store at a store's address would count as the loss of that store's disk.
	isFounded := !slices.ContainsFunc(foreign.GetNodes(0, RoleStore), func(n *Node) bool { return n.GetID() == 0 })
	for _, node := range nodes {
		if isFounded || node.Role != RoleStore {
			i.ReplaceByForeignNode(node)
			i.scheduleRepair(node.Start)
		}
	}
}

// recreateCluster leaves the clients running, and either all caches or none.
func (i *injector) recreateCluster() {
	i.replaceByForeignNodes(pick(i.Rand(), i.Nodes, slices.Concat(i.GetNodes(0, RoleStore), i.GetNodes(0, RoleWitness)))...)
}
