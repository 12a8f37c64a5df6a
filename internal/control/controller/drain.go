package controller

import (
	"cmp"
	"fmt"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// drainTarget is a store, witness or cache, or the cell itself.
type drainTarget interface {
	// getName and getAddress identify the target. The cell's address is empty.
	getName() string
	getAddress() string
	isDraining() bool
	// checkChange returns why the target's mark cannot become isDraining, or nil.
	checkChange(isDraining bool) error
	// setDraining changes the mark in memory. Placement does the rest.
	setDraining(isDraining bool)
	// getProgress reads the current assessment.
	getProgress() *zephyrv1.DrainResponse
}

// handleDrain carries out or observes an order.
func handleDrain(c *cellController, r request, drain *zephyrv1.DrainRequest) {
	target := findDrainTarget(c, drain)
	if target == nil {
		r.fail(wire.Code_CODE_NOT_FOUND, "cell %d has no node %q", c.term.Cell, drain.GetNode())
		return
	}
	if !drain.ObserveOnly {
		if err := applyDrainOrder(c, target, drain); err != nil {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
			return
		}
	}
	// A summary from before the mark may have led to a plan that gives the target more.
	c.scheduler.runAfterAssessment(func() {
		response := target.getProgress()
		response.IsDraining, response.OrderCount = target.isDraining(), c.drains.findDrainOrder(target.getAddress()).GetCount()
		response.IsFinished = response.IsFinished && response.IsDraining
		c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Drain{Drain: response}}) })
	})
}

func findDrainTarget(c *cellController, drain *zephyrv1.DrainRequest) drainTarget {
	if drain.GetCell() == c.term.Cell {
		return cellTarget{c}
	}
	isNamed := func(n *wire.Node) bool { return drain.GetNode() == getNodeName(n) || drain.GetNode() == n.Address }
	if index := slices.IndexFunc(c.members.nodes, func(n *node) bool { return !n.IsRevoking && isNamed(n.Node) }); index >= 0 {
		return memberTarget{c, c.members.nodes[index]}
	}
	if index := slices.IndexFunc(c.caches.caches, func(cache *cacheNode) bool { return isNamed(cache.node) }); index >= 0 {
		return cacheTarget{c, c.caches.caches[index]}
	}
	// A witness that is down loses its ID soon, and may return under another.
	for _, record := range slices.Backward(slices.Concat(c.members.record.DepartedMembers, c.members.record.Members)) {
		if record.Node.Role == wire.NodeRole_NODE_ROLE_WITNESS && isNamed(record.Node) {
			return memberTarget{c, cmp.Or(c.members.find(record.Id), newNode(record, c.uptime))}
		}
	}
	return nil
}

// applyDrainOrder counts an order even if it changes nothing, because a cancellation must also void
// a drain that is still on its way.
func applyDrainOrder(c *cellController, target drainTarget, drain *zephyrv1.DrainRequest) error {
	isDraining := !drain.Cancel
	isChange := target.isDraining() != isDraining
	if drain.IfOrderCount != nil && *drain.IfOrderCount != c.drains.findDrainOrder(target.getAddress()).GetCount() {
		if isChange {
			return fmt.Errorf("a later order for %s has superseded this one", target.getName())
		}
		return nil
	}
	if isChange {
		if err := target.checkChange(isDraining); err != nil {
			return err
		}
	}
	c.drains.recordDrainOrder(target.getAddress(), isDraining)
	target.setDraining(isDraining)
	c.members.save()
	c.caches.publishCell()
	switch {
	case isChange && isDraining:
		c.events.add("drain", 0, "%s is draining", target.getName())
	case isChange:
		c.events.add("drain", 0, "%s is back in service", target.getName())
	}
	return nil
}

// drainOrders keeps the operators' orders in the membership record, by address.
type drainOrders struct{ members *membership }

// newDrainOrders converts the marks of disk format 1, which has no orders.
func newDrainOrders(m *membership) *drainOrders {
	o := &drainOrders{members: m}
	for _, n := range m.nodes {
		if n.IsDraining && o.findDrainOrder(n.Node.Address) == nil {
			o.recordDrainOrder(n.Node.Address, true)
		}
	}
	for _, address := range m.record.DrainingCacheAddresses {
		o.recordDrainOrder(address, true)
	}
	m.record.DrainingCacheAddresses = nil
	return o
}

// findDrainOrder returns the last order for address, or nil.
func (o *drainOrders) findDrainOrder(address string) *wire.DrainOrder {
	if index := slices.IndexFunc(o.members.record.DrainOrders, func(order *wire.DrainOrder) bool { return order.Address == address }); index >= 0 {
		return o.members.record.DrainOrders[index]
	}
	return nil
}

// recordDrainOrder changes the record, which the caller must save.
func (o *drainOrders) recordDrainOrder(address string, isDraining bool) {
	order := o.findDrainOrder(address)
	if order == nil {
		order = &wire.DrainOrder{Address: address}
		o.members.record.DrainOrders = append(o.members.record.DrainOrders, order)
	}
	order.Count, order.IsDraining, order.RemovedNodeId = order.Count+1, isDraining, 0
}

// resumeDrain takes an address out of service again if heartbeat is from the node that was drained
// and removed there.
func (o *drainOrders) resumeDrain(heartbeat *wire.Heartbeat) {
	if o.findDrainOrder(heartbeat.Node.Address).GetRemovedNodeId() == heartbeat.NodeId {
		o.recordDrainOrder(heartbeat.Node.Address, true)
		o.members.save()
	}
}

type memberTarget struct {
	cell *cellController
	node *node
}

func (t memberTarget) getName() string    { return t.node.getName() }
func (t memberTarget) getAddress() string { return t.node.Node.Address }
func (t memberTarget) isDraining() bool   { return t.node.IsDraining }

func (t memberTarget) checkChange(isDraining bool) error {
	if !isDraining {
		return nil
	}
	c, n := t.cell, t.node
	stores, nodes := c.departures.summarizeWithDeparted()
	requiredCount, otherCount := routing.WitnessCount, 0
	if n.isStore() {
		nodes, requiredCount = stores, c.getReplicaCount()
	}
	for index, other := range nodes {
		remains := other.IsDeparted || other.ID != n.Id && !c.members.find(other.ID).IsDraining
		if remains && other.State != placement.Dead {
			otherCount++
		}
		// A dead node of another zone keeps its ranges, and one of the same zone cannot take those of n.
		nodes[index] = placement.Node{ID: uint32(index + 1), Machine: other.Machine, Zone: other.Zone}
		if remains && (other.State != placement.Dead || other.Zone != n.Node.Zone) {
			nodes[index].State = placement.Live
		}
	}
	role := member.FormatRole(n.Node.Role)
	if otherCount < requiredCount {
		return fmt.Errorf("cell %d needs %d nodes of role %s and would have %d without %s; add one first",
			c.term.Cell, requiredCount, role, otherCount, n.getName())
	}
	// The drain of a witness that has departed tells placement that it does not return.
	if c.members.find(n.Id) != nil && len(placement.PickNodes(nodes, requiredCount, nil, nil)) < requiredCount {
		return fmt.Errorf("without %s, the working nodes of role %s in cell %d are on too few machines or zones "+
			"for a range to survive the loss of one; add one first", n.getName(), role, c.term.Cell)
	}
	return nil
}

func (t memberTarget) setDraining(isDraining bool) {
	if t.node.IsDraining != isDraining {
		t.node.IsDraining, t.node.isDrained, t.node.refusesLearners = isDraining, false, false
	}
	if isDraining {
		t.cell.departures.forgetCrash(t.node.Node)
	}
	t.cell.liveness.updateState(t.node)
}

func (t memberTarget) getProgress() *zephyrv1.DrainResponse {
	n := t.node
	response := &zephyrv1.DrainResponse{RemainingRangeCount: uint32(t.cell.scheduler.assessment.Nodes[n.Id].RangeCount)}
	if n.IsDraining && response.RemainingRangeCount == 0 {
		response.Obstacle = t.findObstacle()
		response.IsFinished = response.Obstacle == ""
	} else if err := t.checkChange(n.IsDraining); err != nil {
		response.Obstacle = err.Error() // Another node has died since the order.
	}
	n.isDrained = response.IsFinished
	return response
}

// findObstacle returns why a node that no known placement includes may still be needed, or "". The
// operator deletes the data of a drained store, so the absence of reports is not enough.
func (t memberTarget) findObstacle() string {
	c, n := t.cell, t.node
	switch {
	case n.isDrained:
		return ""
	case !n.isStore():
		if !c.coverage.isFinal() {
			return "some ranges have no reachable replica"
		}
		if c.ranges.isRecoveryWitness(n.Node.Address) {
			return fmt.Sprintf("a system range still has the witness %s", n.getName())
		}
		return ""
	case !n.isWorking():
		if n.state != placement.Dead || c.ranges.isNeeded(n.Id) {
			return fmt.Sprintf("%s is down or starting, and may hold replicas that their ranges need", n.getName())
		}
	case !n.refusesLearners || !n.hasCurrentReport():
		return fmt.Sprintf("%s has not confirmed that it refuses ranges", n.getName())
	case len(n.replicas) > 0:
		return fmt.Sprintf("%s still has %d replicas", n.getName(), len(n.replicas))
	}
	if c.ranges.isStoreNamed(n.Id) || c.ranges.isStoreInAppliedConfiguration(n.Id) {
		return fmt.Sprintf("a range has yet to finish its move off %s", n.getName())
	}
	if c.isAddressNeeded(n.Node.Address) {
		return fmt.Sprintf("a range without a majority, or with an earlier ID of %s, may need its disk; or the root controller does not answer", n.getName())
	}
	if dependent := c.holders.findStrandedStore(n); dependent != nil {
		return fmt.Sprintf(`%s may still need %s as a position holder; if it is down, start it or run "zephyr remove %[1]s"`, dependent.getName(), n.getName())
	}
	return c.migrations.describeUnconfirmed(n.Id)
}

// isAddressNeeded reports whether a range may have a replica at address, under any ID. The disk of an
// earlier ID may be unmounted or quarantined there.
func (c *cellController) isAddressNeeded(address string) bool {
	// The replicas of a range that no store reports are unknown.
	if !c.coverage.isFinal() || !c.coverage.areRoutesConfirmed() || !c.coverage.isComplete() && c.departures.hasEarlierStore(address) {
		return true
	}
	for _, record := range c.ranges.records {
		if slices.ContainsFunc(record.route.GetRange().GetReplicas(), func(replica *wire.Replica) bool { return replica.Store.GetAddress() == address }) {
			return true
		}
	}
	return false
}

type cacheTarget struct {
	cell  *cellController
	cache *cacheNode
}

func (t cacheTarget) getName() string    { return getNodeName(t.cache.node) }
func (t cacheTarget) getAddress() string { return t.cache.node.Address }
func (t cacheTarget) isDraining() bool   { return t.cell.caches.isDraining(t.cache) }

func (t cacheTarget) checkChange(isDraining bool) error {
	if isDraining && slices.Equal(t.cell.caches.getServingAddresses(), []string{t.getAddress()}) {
		return fmt.Errorf("%s is the only serving cache of cell %d; add one first", t.getName(), t.cell.term.Cell)
	}
	return nil
}

// setDraining does nothing, because the order is a cache's only mark.
func (t cacheTarget) setDraining(isDraining bool) {
	if isDraining {
		t.cache.isCrashRecorded = false
		t.cell.departures.forgetCrash(t.cache.node)
	}
}

func (t cacheTarget) getProgress() *zephyrv1.DrainResponse {
	return &zephyrv1.DrainResponse{IsFinished: true}
}

// handleRetireNode ends the ID of a node that an operator has declared lost.
func handleRetireNode(c *cellController, r request, order *wire.RetireNode) {
	if address := order.GetDepartedAddress(); address != "" {
		if err := c.caches.removeSilentCache(address); err != nil {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
			return
		}
		if c.departures.forgetCrash(&wire.Node{Address: address}) {
			c.members.save()
		}
	}
	if n := c.members.find(order.GetNodeId()); n != nil {
		if !n.IsRevoking && c.liveness.isSendingHeartbeats(n) {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `%s sends heartbeats; use "zephyr drain" to take it out of service`, n.getName())
			return
		}
		if n.IsDraining {
			c.drains.recordDrainOrder(n.Node.Address, false) // A replacement may take the address.
			c.drains.findDrainOrder(n.Node.Address).RemovedNodeId = n.Id
		}
		c.members.retire(n, "an operator has removed it")
		if !n.isStore() {
			c.revoker.declareExited(n)
		}
		c.maintenance.endWindowsOf(n)
	}
	if c.departures.forgetWitnessCrash(order.GetNodeId()) { // The ID may have ended since the operator's status.
		c.members.save()
	}
	c.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
}
