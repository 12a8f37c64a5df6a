package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/cache"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/internal/witness"
)

const dataDirectory = "/data"

// The roles of a node.
const (
	RoleStore   = wire.NodeRole_NODE_ROLE_STORE
	RoleWitness = wire.NodeRole_NODE_ROLE_WITNESS
	RoleCache   = wire.NodeRole_NODE_ROLE_CACHE
)

// Node is a machine that runs one store, witness or cache. Its name is also its address.
type Node struct {
	*wire.Node
	// Process is the current or the last run of the node.
	Process *simloop.Process
	// ExtraJoinAddresses follow the stores of the node's cell in the join addresses of its next run.
	ExtraJoinAddresses []string
	// DiskUsage, unless it is nil, is what a store is told about its file system. Writes succeed regardless.
	DiskUsage *vfs.DiskUsage

	// host is the store in whose process a cache runs, and guest the cache in a store's process. Both may be nil.
	host, guest *Node

	cluster  *Cluster
	logger   *slog.Logger
	disk     *disk
	identity *member.IdentityFile
	isReady  func() bool
	drain    func(done func())
	// AnnounceStop is what a node does at SIGTERM, before it waits for its load balancers.
	AnnounceStop func()
	// release frees what a crashed run holds outside the Go heap.
	release func()
	// store is the current or the last run of a store, and nil for another role.
	store *store.Store
	// cache is the same for a cache.
	cache       *cache.Cache
	isDestroyed bool
	// portID is that of a cache's wire.PortBinding. It changes with each run, unless wasKilled says that the kernel has survived the last.
	portID    []byte
	wasKilled bool
	// hasRestarted means that the current or the last run has started with an ID.
	hasRestarted bool
	// holderIDs are the position holders in the last report of a store with a proven disk.
	holderIDs []uint32
	// allHolderIDs are those in any report, because a store also needs its previous holders for a while.
	allHolderIDs []uint32
	// damagedID is the ID that the node had when one of its files was last damaged.
	damagedID uint32
	// isDiskAltered means that a fault has changed durable data since the store last started without an ID.
	isDiskAltered bool
	// olderImages are the disks to which a file can be rolled back.
	olderImages []*vfs.MemFS
}

// GetID returns the ID of a store or witness in its current or last run, or 0.
func (n *Node) GetID() uint32 {
	if n.identity == nil {
		return 0
	}
	return n.identity.Get().NodeId
}

// GetMember returns the ID and the address of a store or witness.
func (n *Node) GetMember() *wire.Member { return &wire.Member{Id: n.GetID(), Address: n.Address} }

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool { return n.Process != nil && !n.Process.IsCrashed() }

// IsReady reports whether the node runs and would pass its readiness check.
func (n *Node) IsReady() bool { return n.IsRunning() && n.isReady() }

// Start starts the node from its disk, unless it is running or destroyed.
func (n *Node) Start() {
	if n.host != nil {
		n.host.Start()
		return
	}
	if n.IsRunning() || n.isDestroyed {
		return
	}
	n.logger.Info("simulation: start")
	n.Process = n.cluster.StartProcess(n.Address)
	n.isReady, n.release = func() bool { return false }, func() {}
	var err error
	if n.Role != RoleCache {
		n.identity, err = member.OpenIdentity(n.disk.getFS(), dataDirectory, n.Node, n.Process.Rand())
	}
	n.hasRestarted = n.GetID() != 0
	switch {
	case err != nil:
	case n.Role == RoleStore:
		err = n.startStore()
	case n.Role == RoleWitness:
		n.startWitness()
	default:
		err = n.startCache()
	}
	if err == nil && n.guest != nil {
		n.guest.Process = n.Process.AddAddress(n.guest.Address)
		err = n.guest.startCache()
	}
	if err != nil {
		n.cluster.Failf("%s cannot start: %w", n.Name, err)
	}
}

// getOwner returns the node that owns the process and the disk of n.
func (n *Node) getOwner() *Node { return cmp.Or(n.host, n) }

// listProcessMembers returns the nodes in the process of n.
func (n *Node) listProcessMembers() []*Node {
	if owner := n.getOwner(); owner.guest != nil {
		return []*Node{owner.guest, owner}
	}
	return []*Node{n}
}

// Kill is SIGKILL: connections are reset, and unsynced writes survive.
func (n *Node) Kill() {
	n.getOwner().wasKilled = n.getOwner().wasKilled || n.IsRunning()
	n.crash("kill", copyDisk(n.getOwner().disk.memory, true), true)
}

// CutPower silences the machine and drops its unsynced writes.
func (n *Node) CutPower() { n.crash("power loss", copyDisk(n.getOwner().disk.memory, false), false) }

// CutPowerAtSync makes a running store lose power just before the syncCount-th next fsync of its
// workers. 0 cancels that.
func (n *Node) CutPowerAtSync(syncCount int) { n.disk.scheduleCapture(syncCount) }

// Wipe stops the node and empties its disk, which for a cache in a store's process is the store's.
func (n *Node) Wipe() { n.crash("wipe", vfs.NewCrashableMem(), false) }

// Destroy removes the node from the cluster for good.
func (n *Node) Destroy() {
	n.Wipe()
	n.isDestroyed = true
	n.cluster.Nodes = slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(other *Node) bool { return other == n })
}

// SaveDisk returns an image of what is durable on the disk.
func (n *Node) SaveDisk() *vfs.MemFS { return copyDisk(n.disk.memory, false) }

// RestoreDisk stops the node and replaces its disk by image.
func (n *Node) RestoreDisk(image *vfs.MemFS) {
	n.crash("restore", copyDisk(image, false), true)
	n.isDiskAltered = true
}

// DrainAndStop makes a running node hand off its work and then exit.
func (n *Node) DrainAndStop() {
	process, members := n.Process, n.listProcessMembers()
	remainingCount := len(members)
	for _, draining := range members {
		draining.drain(func() {
			remainingCount--
			n.cluster.After(0, func() {
				if remainingCount == 0 && !process.IsCrashed() {
					n.Kill()
				}
			})
		})
	}
}

// crash leaves the old disk to the old run, whose release may still write to it.
func (n *Node) crash(cause string, nextDisk *vfs.MemFS, resetsConnections bool) {
	n = n.getOwner()
	n.logger.Info("simulation: stop", "cause", cause)
	n.cluster.losses.recordAppliedState(n)
	n.disk = &disk{memory: nextDisk}
	if n.IsRunning() {
		n.Process.Crash(resetsConnections)
		for _, crashed := range n.listProcessMembers() {
			crashed.release()
		}
	}
}

func (n *Node) startStore() error {
	loop := &storeLoop{Process: n.Process, disk: n.disk}
	loop.onPowerLoss = func(image *vfs.MemFS) { n.crash("power loss during a sync", image, false) }
	controllerConfig, config := n.cluster.options.Controller, n.cluster.options.Store
	controllerConfig.Logger = n.logger
	config.Node, config.Identity, config.JoinAddresses, config.Logger = n.Node, n.identity, n.getJoinAddresses(), n.logger
	config.FS, config.Directory, config.MemTableBytes = usageFS{n.disk.getFS(), n}, dataDirectory, MemTableBytes
	if config.OpenEngine == nil {
		config.OpenEngine = OpenEngine
	}
	config.DeadTimeout = cmp.Or(config.DeadTimeout, controllerConfig.DeadTimeout)
	config.AppliesOnLoop = n.guest != nil
	config.OpenBackupRepository = n.cluster.Backups.Open
	config.StartController = controller.NewStarter(loop, controllerConfig)
	config.OnFatal = func(err error) { n.handleFatalError(loop.Process, err) }
	id := n.GetID()
	s, err := store.Open(loop, config)
	if err != nil {
		return err
	}
	if n.GetID() != id && !n.isDiskAltered {
		n.cluster.Failf("%s has quarantined the intact data of ID %d", n.Name, id)
	}
	n.isDiskAltered = n.isDiskAltered && n.GetID() != 0
	n.Process.Listen(rpc.Serve(s))
	n.isReady, n.drain, n.store, n.AnnounceStop = s.IsReady, s.Drain, s, s.AnnounceStop
	n.release = func() {
		s.Close(func() {})
		loop.finishAllJobs()
	}
	return nil
}

// handleFatalError restarts a store whose ID is retired, or whose cell is ReplacedCell. No injected fault justifies another error.
func (n *Node) handleFatalError(process *simloop.Process, err error) {
	n.logger.Info("simulation: fatal error", "error", err)
	if errors.Is(err, store.ErrRetired) {
		n.cluster.losses.checkRetirement(n, process.GetIdentity().NodeID, err)
	} else if !errors.Is(err, store.ErrCellReplaced) || n.Cell != n.cluster.ReplacedCell {
		n.cluster.Failf("%s failed: %w", n.Name, err)
		return
	}
	n.cluster.After(0, func() {
		if !process.IsCrashed() {
			n.Kill()
			n.Start()
		}
	})
}

func (n *Node) startWitness() {
	config := n.cluster.options.Witness
	config.Node, config.Identity, config.JoinAddresses, config.Logger = n.Node, n.identity, n.getJoinAddresses(), n.logger
	w := witness.New(n.Process, config)
	n.Process.Listen(rpc.Serve(w))
	n.isReady, n.AnnounceStop = w.IsReady, w.AnnounceStop
	n.drain = func(done func()) {
		w.Close()
		w.SaveDurablePositions(done)
	}
}

func (n *Node) startCache() error {
	simulatedLoops, loops := []*simloop.Loop{n.Process.Loop}, []event.Loop{n.Process}
	for len(loops) < n.cluster.options.LoopsPerCache {
		loop := n.Process.AddLoop()
		simulatedLoops, loops = append(simulatedLoops, loop), append(loops, loop)
	}
	config := n.cluster.options.Cache
	config.Node, config.JoinAddresses, config.Logger = proto.CloneOf(n.Node), n.getJoinAddresses(), n.logger
	if !n.getOwner().wasKilled {
		n.portID = fmt.Append(nil, n.Address, n.cluster.Now())
	}
	n.getOwner().wasKilled = false
	config.Node.PortBinding = &wire.PortBinding{PortId: n.portID, SinceBootNanoseconds: int64(n.cluster.Now())}
	c, err := cache.New(loops, config)
	if err != nil {
		return err
	}
	if n.host != nil {
		c.AttachStore(n.host.store.GetReadSource())
	}
	for i, handler := range c.Handlers() {
		simulatedLoops[i].PaceIntake(cmp.Or(n.cluster.options.CacheIntake, batching.CacheIntake))
		simulatedLoops[i].Listen(rpc.Serve(handler))
	}
	n.isReady, n.drain, n.release, n.cache, n.AnnounceStop = c.IsReady, c.Drain, c.Close, c, c.AnnounceStop
	return nil
}

// ReplaceAttachedStore makes a running cache in a store's process read the replicas of successor instead.
func (n *Node) ReplaceAttachedStore(successor *Node) {
	n.cache.DetachStore(func() { n.cache.AttachStore(successor.store.GetReadSource()) })
}

func (n *Node) getJoinAddresses() []string {
	return append(getAddresses(n.cluster.GetNodes(n.Cell, RoleStore)), n.ExtraJoinAddresses...)
}

func getAddresses(nodes []*Node) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}
