package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	// maxLastingDelay is below the second after which a disk counts as stalled.
	maxLastingDelay = 900 * time.Millisecond
	// maxCommonRoundTrip applies to links that a range cannot avoid. A read can need two round trips, and a cache waits 1 s for it.
	maxCommonRoundTrip = 450 * time.Millisecond
	// slowCallTimeout is the prober's timeout once a disk or link is slow. Before that it is 1 s.
	slowCallTimeout = 5 * time.Second
	// progressTimeoutFactor bounds the outage of a range that has its quorums, in units of the timeout of one call.
	progressTimeoutFactor = 20
)

// lastingRun is a random cluster with clients and range changes, whose faults end only after the checks.
type lastingRun struct {
	*Cluster
	clients *workload
	changes *changer
	// prober uses the client library from the start, so it has routes that the faults outdate.
	prober *Client
	// isFaulty has the nodes that are stopped, paused or isolated.
	isFaulty   map[*Node]bool
	pausedCell uint32
	// willFailMinorities is set if failMinorities is among the faults of the seed.
	willFailMinorities bool
}

func chooseLastingOptions(random *rand.Rand, cellCount int) Options {
	options := chooseOptions(random)
	options.CellCount, options.StoreCount, options.ReplicationFactor = cellCount, pick(random, 3, 3, 4, 5, 6, 6, 7), 3
	options.WitnessCount, options.CacheCount = pick(random, routing.WitnessCount, options.StoreCount), pick(random, 2, 3)
	options.MachineCount, options.ColocatesCaches = pick(random, 0, options.StoreCount, options.StoreCount), isChosen(random, 50)
	if options.StoreCount == 5 && isChosen(random, 50) {
		options.ReplicationFactor = 5
	}
	if options.StoreCount%3 == 0 && isChosen(random, 50) {
		options.ZoneCount = 3
	}
	options.Controller.Policy.MaxRangeBytes = options.Store.MaxRangeBytes // or the controller would merge what the stores split
	options.Store.SnapshotChunkBytes = 0                                  // Each tiny chunk would take a round trip.
	options.Controller.DeadTimeout = pick(random, 0, 0, 5*controller.MinDeadTimeout)
	options.Store.DeadTimeout, options.Store.AbsenceDelay, options.Controller.SuspectTimeout, options.Controller.LeaseDuration = 0, 0, 0, 0
	return options
}

func runLastingSeed(seed uint64, options Options, inject func(*lastingRun) error) (result Result, err error) {
	c := NewCluster(seed, options)
	defer func() {
		result = Result{c.GetDigest(), c.History.CountSuccesses(), len(c.firstReports), 0, c.Now()}
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic at %v: %v\n%s", c.Now(), cause, debug.Stack())
			return
		}
		c.Close()
	}()
	if err := c.Bootstrap(); err != nil {
		return result, err
	}
	r := &lastingRun{Cluster: c, clients: newWorkload(c), prober: c.NewClient(), isFaulty: map[*Node]bool{}}
	c.logger.Info("layout", "cells", options.CellCount, "stores", options.StoreCount, "witnesses", options.WitnessCount, "machines", options.MachineCount,
		"zones", options.ZoneCount, "colocates_caches", options.ColocatesCaches, "dead_timeout", options.Controller.DeadTimeout)
	r.changes = newChanger(c, r.clients.keys)
	r.changes.gap.Max, r.changes.sparesCaches = 300*time.Millisecond, true
	if options.ZoneCount > 0 && options.StoreCount > options.ZoneCount { // The other changes disregard zones.
		r.changes.changes = []func(*changer, *wire.Route){(*changer).split, (*changer).merge, (*changer).transferLeadership}
	}
	c.RunFor(2 * time.Second)
	r.clients.thinkTime.Max, r.clients.burstPercent, r.changes.gap.Max = 2*time.Second, 50, pick(c.Rand(), time.Second, 5*time.Second)
	if err = r.requireProgress(); err == nil {
		err = inject(r)
	}
	if err == nil {
		err = r.repairAndCheck()
	}
	return result, errors.Join(c.History.Check(), err)
}

func (r *lastingRun) repairAndCheck() error {
	r.logger.Info("repair all faults")
	r.changes.isStopped = true
	r.Heal()
	for _, node := range r.Nodes {
		if node.IsRunning() {
			node.Process.Resume()
			node.Process.SetWorkStalled(false)
			node.Process.SetWorkDelay(simloop.DefaultWorkDelay)
		}
	}
	r.StartAll()
	if err := r.changes.cancelDrains(); err != nil {
		return err
	}
	return errors.Join(r.clients.stopAndCheckProgress(), r.WaitUntilConsistent())
}

func (r *lastingRun) getTimeout() time.Duration { return progressTimeoutFactor * r.prober.Timeout }

func (r *lastingRun) listUnpausedCells() []uint32 {
	return slices.DeleteFunc(r.listCells(), func(cell uint32) bool { return cell == r.pausedCell })
}

// requireProgress requires a write and a read of each range that does not need the paused cell.
func (r *lastingRun) requireProgress() error {
	return r.prober.requireProbes(r.listProbes(), r.getTimeout(), r.needsPausedCell)
}

// needsPausedCell reports whether the range of p has a voter in the paused cell, or is frozen for a merge into such a range.
func (r *lastingRun) needsPausedCell(p probe) bool {
	d := r.findAppliedDescriptor(p)
	if d.GetFrozenFor() != nil && r.hasPausedVoter(r.losses.ranges.FindByID(d.FrozenFor.LeftRangeId).GetRange()) {
		return true
	}
	return r.hasPausedVoter(d)
}

func (r *lastingRun) hasPausedVoter(d *wire.Descriptor) bool {
	return slices.ContainsFunc(d.GetReplicas(), func(replica *wire.Replica) bool {
		return routing.IsVoter(replica) && routing.GetIssuingCell(replica.Store.Id) == r.pausedCell
	})
}

// pickDomain returns a machine or a zone of cell.
func (r *lastingRun) pickDomain(cell uint32) *zephyrv1.MaintenanceRequest {
	node := pick(r.Rand(), r.GetNodes(cell, pick(r.Rand(), RoleStore, RoleStore, RoleStore, RoleWitness, RoleCache))...)
	if node.Zone != "" && isChosen(r.Rand(), 50) {
		return &zephyrv1.MaintenanceRequest{Zone: node.Zone}
	}
	return &zephyrv1.MaintenanceRequest{Machine: node.Machine}
}

func (r *lastingRun) listDomainNodes(cell uint32, domain *zephyrv1.MaintenanceRequest) []*Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool {
		return n.Cell != cell || n.Machine != domain.Machine && (n.Zone == "" || n.Zone != domain.Zone)
	})
}

func (r *lastingRun) failNodes(nodes []*Node) {
	name := pick(r.Rand(), "kill", "power loss", "pause", "isolation", "stalled disk")
	r.logger.Info("fault: "+name, "nodes", getAddresses(nodes))
	for _, node := range nodes {
		r.isFaulty[node] = true
		switch {
		case !node.IsRunning():
		case name == "kill":
			node.Kill()
		case name == "power loss":
			node.CutPower()
		case name == "pause":
			node.Process.Pause()
		case name == "isolation":
			for _, member := range node.listProcessMembers() {
				r.SetIsolated(member, true)
				// That a client stays with its only listed cache while that answers is a known issue.
				r.SetPartition(r.prober.Process.Address(), member.Address, true)
			}
		default:
			node.Process.SetWorkStalled(true)
		}
	}
}

// failMinorities fails a machine or zone in each cell, and with five replicas a second store.
func (r *lastingRun) failMinorities() error {
	for _, cell := range r.listUnpausedCells() {
		nodes := r.listDomainNodes(cell, r.pickDomain(cell))
		if r.options.ReplicationFactor == 5 {
			nodes = append(nodes, r.GetNodes(cell, RoleStore)[r.options.CacheCount+r.Rand().IntN(r.options.StoreCount-r.options.CacheCount)])
		}
		r.failNodes(nodes)
	}
	return nil
}

func (r *lastingRun) pickDelay(maxDelay time.Duration) time.Duration {
	r.prober.Timeout, r.changes.gap.Max = slowCallTimeout, 4*slowCallTimeout // A change stops its range for several such delays.
	return pick(r.Rand(), maxDelay, r.Draw(simloop.Interval{Min: maxDelay / 40, Max: maxDelay}), r.Draw(simloop.Interval{Min: maxDelay / 40, Max: maxDelay / 3}))
}

func (r *lastingRun) pickDomainNodes() []*Node {
	cell := pick(r.Rand(), r.listCells()...)
	return r.listDomainNodes(cell, r.pickDomain(cell))
}

func (r *lastingRun) pickManyNodes() []*Node {
	return pick(r.Rand(), sample(r.Rand(), r.Nodes, 1+r.Rand().IntN(len(r.Nodes))), r.Nodes)
}

func (r *lastingRun) slowDisks() error {
	nodes, delay := pick(r.Rand(), r.pickDomainNodes, r.pickManyNodes, r.pickManyNodes)(), r.pickDelay(maxLastingDelay)
	interval := simloop.Interval{Min: pick(r.Rand(), 0, delay), Max: delay}
	r.logger.Info("fault: slow disks", "delay", interval, "nodes", getAddresses(nodes))
	for _, node := range nodes {
		node.Process.SetWorkDelay(interval)
	}
	return nil
}

// slowLinks lengthens the round trips of one machine or zone, those between cells, or those of many nodes.
func (r *lastingRun) slowLinks() error {
	nodes, maxDelay := r.pickDomainNodes(), maxLastingDelay
	if r.willFailMinorities { // The slow machine may then be part of every majority.
		maxDelay = maxCommonRoundTrip
	}
	isSlow := func(_, other *Node) bool { return !slices.Contains(nodes, other) }
	switch kind := r.Rand().IntN(3); {
	case kind == 0:
		nodes, maxDelay = r.pickManyNodes(), maxCommonRoundTrip
		isSlow = func(node, other *Node) bool { return other.Cell != node.Cell || other.Machine != node.Machine }
	case kind == 1 && len(r.listCells()) > 1:
		nodes, maxDelay, isSlow = r.Nodes, maxLastingDelay, func(node, other *Node) bool { return other.Cell != node.Cell }
		r.logger.Info("fault: distant cells")
	}
	delay := r.pickDelay(maxDelay)
	r.logger.Info("fault: slow links", "round_trip", delay, "nodes", getAddresses(nodes))
	for _, node := range nodes {
		for _, other := range r.Nodes {
			if isSlow(node, other) {
				r.SetLinkDelay(node.Address, other.Address, delay/2)
				r.SetLinkDelay(other.Address, node.Address, delay/2)
			}
		}
	}
	return nil
}

func (r *lastingRun) pauseCell() error {
	if cells := r.listCells(); len(cells) > 1 {
		r.pausedCell = pick(r.Rand(), cells...)
		r.logger.Info("fault: pause a cell", "cell", r.pausedCell)
		for _, node := range r.Nodes {
			if node.Cell == r.pausedCell && node.IsRunning() {
				node.Process.Pause()
			}
		}
	}
	return nil
}

// removeCell drains a cell, and destroys its nodes as soon as the root lists it as removed.
func (r *lastingRun) removeCell() error {
	cells := r.listCells()
	if len(cells) == 1 || r.pausedCell != 0 || len(r.isFaulty) > 0 { // The drain would wait for the stores that are down.
		return nil
	}
	r.changes.isStopped = true
	if err := r.changes.cancelDrains(); err != nil {
		return err
	}
	cell := pick(r.Rand(), cells...)
	r.logger.Info("fault: remove a cell", "cell", cell)
	call := r.prober.awaitController
	isRemoved := func(listed *wire.Cell) bool {
		return listed.Id == cell && listed.State == wire.CellState_CELL_STATE_REMOVED
	}
	for deadline := r.Now() + 3*r.getTimeout(); r.Err() == nil; r.RunFor(retryDelay) {
		progress := call(&wire.Control{Cell: cell, Body: &wire.Control_Drain{Drain: &zephyrv1.DrainRequest{Cell: cell}}})
		if slices.ContainsFunc(call(&wire.Control{Body: &wire.Control_ListCells{ListCells: &wire.ListCells{}}}).GetControlResponse().GetListCells().GetRecords(), isRemoved) {
			break
		}
		if r.Now() > deadline {
			return fmt.Errorf("at %v, the drain of cell %d has not ended: %v", r.Now(), cell, progress)
		}
	}
	for _, node := range r.Nodes {
		if node.Cell == cell {
			pick(r.Rand(), node.Kill, node.CutPower)()
			node.Destroy()
		}
	}
	r.clients.clients = slices.DeleteFunc(slices.Clone(r.clients.clients), func(client *Client) bool { return client.cache != nil && client.cache.isDestroyed })
	return nil
}

// After each further fault, every range that has its quorums must serve, and the controllers must say so.
func TestRandomFaultsThatLast(t *testing.T) {
	runSeeds(t, max(1, *seedCount/8), func(seed uint64, log LogOptions) (Result, error) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := chooseLastingOptions(random, pick(random, 1, 1, 2, 2, 3))
		options.Log = log
		return runLastingSeed(seed, options, func(r *lastingRun) error {
			faults := []func() error{r.slowDisks, r.slowLinks}
			if options.CellCount > 1 {
				faults = append(faults, r.pauseCell, r.removeCell, r.removeCell)
			}
			faults = sample(r.Rand(), faults, r.Rand().IntN(3))
			if r.willFailMinorities = len(faults) == 0 || isChosen(r.Rand(), 50); r.willFailMinorities {
				faults = slices.Insert(faults, r.Rand().IntN(len(faults)+1), r.failMinorities)
			}
			for _, inject := range faults {
				if err := inject(); err != nil {
					return err
				}
				r.RunFor(r.Draw(simloop.Interval{Max: pick(r.Rand(), time.Second, 8*time.Second, 8*time.Second, 40*time.Second)}))
				if err := r.requireProgress(); err != nil {
					return err
				}
			}
			r.changes.isStopped = true
			_, err := r.prober.compareAssessments(r.listUnpausedCells(), r.getTimeout(), func(probe) bool { return false })
			return err
		})
	})
}
