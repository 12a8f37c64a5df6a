package controller

import (
	"fmt"
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// stopCheck decides whether a cell keeps serving without the nodes of a machine or zone.
type stopCheck struct {
	cell  *cellController
	scope *zephyrv1.MaintenanceRequest
	// laggingIDs has the stores that a working one reports as far behind.
	laggingIDs []uint32
	topology   *placement.Topology
}

func newStopCheck(c *cellController, scope *zephyrv1.MaintenanceRequest) *stopCheck {
	stores, witnesses := c.members.summarize()
	for index := range stores { // A link counts as broken from its first report on, before it has a verdict.
		stores[index].UnreachableStores = nil
		for _, link := range c.members.find(stores[index].ID).brokenLinks {
			stores[index].UnreachableStores = append(stores[index].UnreachableStores, link.storeID)
		}
	}
	check := &stopCheck{cell: c, scope: scope, topology: placement.NewTopology(stores, witnesses)}
	for _, n := range c.members.nodes {
		if n.isWorking() {
			check.laggingIDs = append(check.laggingIDs, n.laggingStoreIDs...)
		}
	}
	return check
}

// findObstacle returns why the nodes of the scope must keep running, or "". A range that lacks a quorum already
// counts only if it needs one of them. It may still serve, because isAvailable errs on the safe side.
func (k *stopCheck) findObstacle() string {
	c := k.cell
	if !c.coverage.isFinal() {
		return fmt.Sprintf("some ranges of cell %d have no reachable replica", c.term.Cell)
	}
	isAvailableAfter := func(id uint32) bool { return k.isAvailable(id) && !k.isStopped(id) }
	losesHolders := func(id uint32) bool {
		n := c.members.find(id)
		switch {
		case n == nil:
			return false
		case c.members.hasUnknownHolders(n):
			return slices.ContainsFunc(c.members.nodes, func(other *node) bool { return other.isStore() && k.isStopped(other.Id) })
		case !slices.ContainsFunc(n.holderIDs, k.isStopped):
			return slices.ContainsFunc(n.previousHolderIDs, k.isStopped)
		}
		// A store that runs out of the controller's reach cannot report its silent holders.
		return 2*n.countAvailableHolders(isAvailableAfter) <= len(n.holderIDs) || len(n.previousHolderIDs) > 0 || len(c.members.listLinkedStores(n)) > 0
	}
	losesWitnesses := func(r *placement.Range) bool {
		return k.topology.LacksRecoveryWitnesses(r, isAvailableAfter) && !k.topology.LacksRecoveryWitnesses(r, k.isStopped)
	}
	for _, summary := range c.ranges.summaries {
		hasStoppedMember := slices.ContainsFunc(slices.Concat(summary.Stores, summary.OldStores, summary.Witnesses), k.isStopped)
		shortage := k.findShortage(summary, isAvailableAfter)
		if shortage != "" && (hasStoppedMember || slices.ContainsFunc(summary.Stores, losesHolders) || losesWitnesses(summary) || k.findShortage(summary, k.isAvailable) == "") {
			return fmt.Sprintf("without %s, range %d would lack %s", formatScope(k.scope), summary.ID, shortage)
		}
		if hasStoppedMember && len(summary.OldStores) > 0 {
			return fmt.Sprintf("range %d is in the last step of a move", summary.ID)
		}
	}
	isInScope := func(cache *cacheNode) bool { return isInScope(cache.node, k.scope) }
	remains := func(cache *cacheNode) bool {
		return c.caches.isLive(cache) && !cache.isStopPending && !isInScope(cache) && !c.maintenance.covers(cache.node)
	}
	if slices.ContainsFunc(c.caches.caches, isInScope) && !slices.ContainsFunc(c.caches.caches, remains) {
		return fmt.Sprintf("without %s, cell %d would have no cache", formatScope(k.scope), c.term.Cell)
	}
	return ""
}

func (k *stopCheck) isStopped(id uint32) bool {
	n := k.cell.members.find(id)
	return n != nil && isInScope(n.Node, k.scope)
}

// isAvailable reports whether the node works and has caught up. Outside the scope it must also not be about to stop, and must have
// been heard since its last maintenance. A stall or a silent stop takes seconds to change the node's state.
func (k *stopCheck) isAvailable(id uint32) bool {
	n := k.cell.members.find(id)
	return n != nil && n.isWorking() && !n.diskFault.isActive && !slices.Contains(k.laggingIDs, id) && (!n.mayHaveStopped && !n.isStopPending || k.isStopped(id))
}

// findShortage returns the quorum that r lacks if it has only the nodes for which isAvailable holds, or "".
func (k *stopCheck) findShortage(r *placement.Range, isAvailable func(id uint32) bool) string {
	if len(r.Stores) == 0 { // It is still in another cell.
		return ""
	}
	listMissing := func(ids []uint32) []uint32 { return slices.DeleteFunc(slices.Clone(ids), isAvailable) }
	describe := func(quorum string, ids []uint32) string { return quorum + k.describeNodes(listMissing(ids)) }
	switch health := k.topology.AssessRange(r, len(r.Stores), isAvailable); {
	case len(r.Witnesses) > 0 && len(r.Witnesses)-len(listMissing(r.Witnesses)) < routing.WitnessQuorum:
		return describe("two of its witnesses", r.Witnesses)
	case !health.IsUnavailable && health.IsWaitingForVoter && k.topology.LacksRecoveryWitnesses(r, isAvailable):
		return describe("both a voter and all of its witnesses", r.Stores)
	case health.IsUnavailable || health.IsWaitingForVoter:
		return describe("a majority of its voters", r.Stores)
	case health.IsDisconnected:
		return "a voter that reaches a majority, because a link between the others is down"
	case health.UnprotectedStore != 0:
		n := k.cell.members.find(health.UnprotectedStore)
		return describe("both a voter and three of the position holders of "+n.getName(), slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.holderIDs, n.previousHolderIDs)))))
	case r.IsCopying && r.Target != nil && 2*len(listMissing(r.Target.Stores)) > len(r.Target.Stores):
		return describe("a majority of the voters to which it is moving", r.Target.Stores)
	case r.Target == nil && len(r.Learners) > 0 && 2*len(listMissing(slices.Concat(r.Stores, r.Learners))) > len(r.Stores):
		// An earlier controller has ordered the move, so any of these may be among the new voters.
		return describe("a majority of the voters to which it may be moving", slices.Concat(r.Stores, r.Learners))
	}
	return ""
}

// describeNodes returns a clause about those of ids that are outside the scope, or "" if there are none.
func (k *stopCheck) describeNodes(ids []uint32) string {
	var clauses []string
	for _, id := range slices.DeleteFunc(ids, k.isStopped) {
		state := "down"
		switch n := k.cell.members.find(id); {
		case n == nil:
		case n.isInMaintenance:
			state = "in maintenance"
		case k.cell.liveness.isSendingHeartbeats(n) && (n.isStopPending || n.isStopping):
			state = "stopping"
		case k.cell.liveness.isSendingHeartbeats(n):
			state = "catching up"
		}
		clauses = append(clauses, k.cell.members.getName(&wire.Member{Id: id, Address: fmt.Sprintf("node %d", id)})+" is "+state)
	}
	if clauses == nil {
		return ""
	}
	return ", because " + strings.Join(clauses, " and ")
}
