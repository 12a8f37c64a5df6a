// Package simulation runs a whole Zephyr cluster, from its production code, on one goroutine with
// virtual time, a simulated network and in-memory disks. A seed determines everything that happens.
//
// A [Cluster] is the harness for scripted tests. [RunSeed] adds random clients and faults, and
// checks the outcome. README.md describes both.
package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/internal/witness"
)

const (
	clusterID = 0x5a
	// pollInterval is how often WaitUntil evaluates its condition.
	pollInterval = 5 * time.Millisecond
	// recoveryTimeout is how long a cluster without faults may take to reach an expected state.
	recoveryTimeout = 2 * time.Minute
)

// Options sizes a cluster. A zero value means the default.
type Options struct {
	// HasVersions adds calls on version histories to a random run.
	HasVersions bool
	// HasAttachments adds attachments, scans and writes without versioning to those calls.
	HasAttachments bool
	// CellCount is 1 by default.
	CellCount int
	// The nodes per cell. The defaults are 3 stores, 3 witnesses and 2 caches.
	StoreCount, WitnessCount, CacheCount int
	// ReplicationFactor is 3 or 5.
	ReplicationFactor int
	// ColocatesCaches runs the n-th cache of each cell in the process of its n-th store.
	ColocatesCaches bool
	// HasNoPositionHolders keeps the stores of a cell of six or more from getting any, as if it had fewer machines.
	HasNoPositionHolders bool
	// InitialVersion is clusterversion.Latest by default. See [Cluster.FinalizeUpgrade].
	InitialVersion clusterversion.Version
	// ZoneCount is the number of zones, "a" and so on, over which each role's nodes alternate. By default they have none.
	ZoneCount int
	// MachineCount is the number of machines, "m1" and so on, over which each role's nodes alternate. By default each has its own.
	MachineCount  int
	LoopsPerCache int
	// CacheIntake defaults to that of a real cache.
	CacheIntake batching.Stage

	// Templates for the nodes' configurations. The harness sets identities, disks and callbacks.
	Store      store.Config
	Controller controller.Config
	Witness    witness.Config
	Cache      cache.Config

	Log LogOptions
}

func (o Options) applyDefaults() Options {
	o.CellCount, o.CacheCount = cmp.Or(o.CellCount, 1), cmp.Or(o.CacheCount, 2)
	o.ReplicationFactor, o.InitialVersion = cmp.Or(o.ReplicationFactor, 3), cmp.Or(o.InitialVersion, clusterversion.Latest)
	o.StoreCount, o.WitnessCount = cmp.Or(o.StoreCount, o.ReplicationFactor), cmp.Or(o.WitnessCount, routing.WitnessCount)
	o.Store.MemoryBytes = cmp.Or(o.Store.MemoryBytes, 4<<20)
	o.Witness.MemoryBytes = cmp.Or(o.Witness.MemoryBytes, 64<<10)
	o.Cache.MemoryBytes = cmp.Or(o.Cache.MemoryBytes, 1<<20)
	return o
}

// Cluster is a simulated deployment. The methods that wait advance time, so they must be called
// from the test and not from a callback.
type Cluster struct {
	*simloop.World
	// Nodes are named by role, cell and number, such as "store-1a".
	Nodes []*Node
	// Ranges holds the newest routes that any store has reported, those of system ranges too.
	Ranges *routing.Table
	// Filter, if set, decides about every message. See [simloop.Filter].
	Filter simloop.Filter
	// Operator sends administrative requests.
	Operator *Operator
	// History records the operations of all clients.
	History *History
	// Backups is the repository that all stores write to.
	Backups *backuptest.Repository
	// ReplacedCell is set by a script that replaces a cell. Only its stores may end with store.ErrCellReplaced.
	ReplacedCell uint32
	// IsReplacedCellUninformed is set by a script that keeps ReplacedCell from learning of its replacement, which is beyond
	// the fault model. The witnesses of that cell may then pass superseded versions.
	IsReplacedCellUninformed bool

	id uint64
	// namePrefix starts the addresses of all processes.
	namePrefix string
	// foreign is nil until StartForeignCluster.
	foreign *Cluster

	options Options
	logger  *slog.Logger
	// firstReports holds each generation of each range as it was first reported.
	firstReports map[rangeGeneration]*wire.Descriptor
	losses       *lossTracker
	barriers     *barrierMonitor
	revocations  *revocationMonitor
	clientCount  int
	err          error
	// importer is set by NewImporter.
	importer *Importer
}

type rangeGeneration struct{ rangeID, generation uint64 }

// NewCluster starts the nodes of a cluster. The caller must bootstrap and close it.
func NewCluster(seed uint64, options Options) *Cluster {
	return newCluster(simloop.NewWorld(seed), clusterID, "", options)
}

func newCluster(world *simloop.World, id uint64, namePrefix string, options Options) *Cluster {
	c := &Cluster{
		World: world, id: id, namePrefix: namePrefix, Ranges: routing.NewTable(), History: &History{}, Backups: &backuptest.Repository{},
		options: options.applyDefaults(), firstReports: map[rangeGeneration]*wire.Descriptor{},
	}
	c.logger = c.newLogger("simulation")
	c.barriers, c.losses = newBarrierMonitor(c), newLossTracker(c)
	c.revocations = newRevocationMonitor(c)
	c.SetFilter(c.inspectPacket)
	c.Operator = newOperator(c)
	for cell := range uint32(c.options.CellCount) {
		c.addNodes(cell+1, RoleStore, c.options.StoreCount)
		c.addNodes(cell+1, RoleWitness, c.options.WitnessCount)
		c.addNodes(cell+1, RoleCache, c.options.CacheCount)
		if c.options.ColocatesCaches {
			c.colocateCaches(cell + 1)
		}
	}
	c.StartAll()
	return c
}

// Bootstrap founds the cells, and waits until all nodes are ready and the first range has witnesses.
func (c *Cluster) Bootstrap() error {
	c.startBootstrap()
	return c.WaitUntil("the end of the bootstrap", func() error { return cmp.Or(c.CheckReplication(), c.CheckPositionHolders()) })
}

func (c *Cluster) startBootstrap() {
	for cell := range uint32(c.options.CellCount) {
		c.StartBootstrapOfCell(cell + 1)
	}
}

// StartBootstrapOfCell founds one cell, without waiting. Cell 1 must be the first.
func (c *Cluster) StartBootstrapOfCell(cell uint32) {
	founders := c.GetNodes(cell, RoleStore)[:c.options.ReplicationFactor]
	record := &wire.Bootstrap{ClusterId: c.id, Cell: cell, ClusterVersion: c.options.InitialVersion.Encode()}
	if cell > 1 {
		record.JoinAddresses = getAddresses(c.GetNodes(1, RoleStore))
	}
	for i, founder := range founders {
		record.Stores = append(record.Stores, &wire.Member{Id: routing.NewNodeID(cell, uint32(i+1)), Address: founder.Address})
		record.Incarnations = append(record.Incarnations, founder.identity.Get().Incarnation)
	}
	for _, founder := range founders {
		c.Operator.CallStore(founder.Address,
			&wire.StoreRequest{Operation: &wire.StoreRequest_Bootstrap{Bootstrap: record}}, c.requireSuccess)
	}
}

// Close frees the resources of all nodes.
func (c *Cluster) Close() {
	for _, node := range c.Nodes {
		node.Wipe()
	}
	if c.importer != nil {
		c.importer.Close()
	}
	if c.foreign != nil {
		c.foreign.Close()
	}
}

// startBoundProcess starts a process that is no node, and whose connections are bound to the cluster.
func (c *Cluster) startBoundProcess(name string) *simloop.Process {
	process := c.StartProcess(c.namePrefix + name)
	process.SetIdentity(event.Identity{ClusterID: c.id})
	return process
}

// StartAll starts the nodes that are not running.
func (c *Cluster) StartAll() {
	for _, node := range c.Nodes {
		node.Start()
	}
}

// GetNodes returns the nodes with the given role in a cell, or in all cells if cell is 0.
func (c *Cluster) GetNodes(cell uint32, role wire.NodeRole) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Role != role || cell != 0 && n.Cell != cell })
}

// listCells returns the cells that still have nodes.
func (c *Cluster) listCells() (cells []uint32) {
	for _, node := range c.Nodes {
		cells = append(cells, node.Cell)
	}
	return slices.Compact(cells)
}

// FindNode returns the store or witness that has the given ID now, or nil.
func (c *Cluster) FindNode(id uint32) *Node {
	if index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return id != 0 && n.GetID() == id }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// ListRoutes returns the contents of Ranges in key order.
func (c *Cluster) ListRoutes() (routes []*wire.Route) {
	c.Ranges.Ascend(nil, func(route *wire.Route) bool {
		if !routing.IsSystem(route.Range) || len(c.GetNodes(route.Range.Cell, RoleStore)) > 0 { // A script may have destroyed a replaced cell.
			routes = append(routes, route)
		}
		return true
	})
	return routes
}

// SetIsolated blocks or unblocks all traffic between node and the other nodes.
func (c *Cluster) SetIsolated(node *Node, isIsolated bool) {
	for _, other := range c.Nodes {
		if other != node {
			c.SetPartition(node.Address, other.Address, isIsolated)
			c.SetPartition(other.Address, node.Address, isIsolated)
		}
	}
}

// WaitUntil advances time until check returns nil. It returns the last error of check after 2
// minutes, and at once any error that was passed to Failf.
func (c *Cluster) WaitUntil(description string, check func() error) error {
	for deadline := c.Now() + recoveryTimeout; c.err == nil; c.RunFor(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if c.Now() >= deadline {
			return fmt.Errorf("timeout at %v waiting for %s: %w", c.Now(), description, err)
		}
	}
	return c.err
}

// Failf records a violation that a callback has found. Only the first one is kept.
func (c *Cluster) Failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %w", c.Now(), fmt.Errorf(format, arguments...))
		c.logger.Error("violation", "error", c.err)
	}
}

// Err returns the first error that was passed to Failf.
func (c *Cluster) Err() error { return c.err }

func (c *Cluster) requireSuccess(reply *wire.Message) {
	if failure := reply.GetError(); failure != nil {
		c.Failf("unexpected refusal: %w", errors.New(failure.Message))
	}
}

func (c *Cluster) addNodes(cell uint32, role wire.NodeRole, count int) {
	for i := range count {
		name := c.namePrefix + fmt.Sprintf("%s-%d%c", member.FormatRole(role), cell, 'a'+i)
		zone, machine := "", name
		if c.options.MachineCount > 0 {
			machine = fmt.Sprint("m", 1+i%c.options.MachineCount)
		}
		if c.options.ZoneCount > 0 {
			zone = string(rune('a' + i%c.options.ZoneCount))
		}
		c.Nodes = append(c.Nodes, &Node{
			Node:    &wire.Node{Role: role, Cell: cell, Name: name, Address: name, Machine: machine, Zone: zone},
			cluster: c, logger: c.newLogger(name), disk: &disk{memory: vfs.NewCrashableMem()},
		})
	}
}

func (c *Cluster) colocateCaches(cell uint32) {
	stores := c.GetNodes(cell, RoleStore)
	for index, node := range c.GetNodes(cell, RoleCache) {
		node.host, node.Machine, stores[index].guest = stores[index], stores[index].Machine, node
	}
}

// inspectPacket keeps Ranges current, and checks descriptors and barriers.
func (c *Cluster) inspectPacket(packet *simloop.Packet) bool {
	heartbeat := packet.Message.GetControl().GetHeartbeat()
	for _, reported := range heartbeat.GetStore().GetReplicas() {
		route := reported.CloneVT()
		key := rangeGeneration{route.Range.RangeId, route.Range.Generation}
		if first := c.firstReports[key]; first == nil {
			c.firstReports[key] = route.Range
			c.barriers.witnesses[routing.GetTag(route.Range)] = route.Range.Witnesses
			c.logger.Info("descriptor", "range", formatDescriptor(route.Range))
		} else if !first.EqualVT(route.Range) {
			c.Failf("%s reports %s, and another store %s", packet.From, formatDescriptor(route.Range), formatDescriptor(first))
		}
		c.Ranges.Update(route)
	}
	c.inspectPositionHolders(packet)
	c.revocations.inspectPacket(packet)
	c.barriers.inspectPacket(packet)
	c.checkPreviousFormat(packet)
	isDelivered := c.Filter == nil || c.Filter(packet)
	if c.options.Log.IncludesMessages {
		c.logger.Debug("message", "from", packet.From, "to", packet.To, "is_delivered", isDelivered, "body", packet.Message)
	}
	return isDelivered
}
