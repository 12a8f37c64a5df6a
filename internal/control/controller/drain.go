package controller

import (
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// handleDrain sets or clears a node's draining mark. Placement does the rest.
func handleDrain(c *cellController, r request, drain *zephyrv1.DrainRequest) {
	isNamed := func(n *wire.Node) bool { return drain.GetNode() == getNodeName(n) || drain.GetNode() == n.Address }
	if index := slices.IndexFunc(c.members.nodes, func(n *node) bool { return !n.IsRevoking && isNamed(n.Node) }); index >= 0 {
		drainMember(c, r, c.members.nodes[index], !drain.Cancel)
	} else if index := slices.IndexFunc(c.caches.caches, func(cache *cacheNode) bool { return isNamed(cache.node) }); index >= 0 {
		drainCache(c, r, c.caches.caches[index], !drain.Cancel)
	} else {
		r.fail(wire.Code_CODE_NOT_FOUND, "cell %d has no node %q", c.term.Cell, drain.GetNode())
	}
}

func drainMember(c *cellController, r request, n *node, isDraining bool) {
	if n.IsDraining != isDraining {
		requiredCount, otherCount := routing.WitnessCount, 0
		if n.isStore() {
			requiredCount = len(c.term.Bootstrap.Stores)
		}
		for _, other := range c.members.nodes {
			if other != n && other.isStore() == n.isStore() && !other.IsDraining && other.state != placement.Dead {
				otherCount++
			}
		}
		if isDraining && otherCount < requiredCount {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "cell %d needs %d nodes of role %s and would have %d without %s; add one first",
				c.term.Cell, requiredCount, member.FormatRole(n.Node.Role), otherCount, n.getName())
			return
		}
		n.IsDraining = isDraining
		c.members.updateState(n)
		c.members.save()
		addDrainEvent(c, n.Node, isDraining)
	}
	// A summary from before the mark may have led to a plan that gives the node more.
	c.scheduler.runAfterAssessment(func() { replyToDrain(c, r, c.scheduler.assessment.Nodes[n.Id].RangeCount) })
}

func drainCache(c *cellController, r request, cache *cacheNode, isDraining bool) {
	if c.caches.isDraining(cache) != isDraining {
		if isDraining && slices.Equal(c.caches.getServingAddresses(), []string{cache.node.Address}) {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, "%s is the only serving cache of cell %d; add one first",
				getNodeName(cache.node), c.term.Cell)
			return
		}
		c.caches.setDraining(cache, isDraining)
		c.caches.publishCell()
		addDrainEvent(c, cache.node, isDraining)
	}
	replyToDrain(c, r, 0)
}

// handleRetireNode ends the ID of a node that an operator has declared lost.
func handleRetireNode(c *cellController, r request, id uint32) {
	if n := c.members.find(id); n != nil && !n.IsRevoking {
		if n.conn != nil && c.uptime-n.lastSeenAt < c.config.SuspectTimeout {
			r.fail(wire.Code_CODE_FAILED_PRECONDITION, `%s sends heartbeats; use "zephyr drain" to take it out of service`, n.getName())
			return
		}
		c.members.retire(n, "an operator has removed it")
	}
	c.storage.runAfterCommits(func() { r.send(&wire.Message{}) })
}

func addDrainEvent(c *cellController, n *wire.Node, isDraining bool) {
	if isDraining {
		c.events.add("drain", 0, "%s is draining", getNodeName(n))
	} else {
		c.events.add("drain", 0, "%s is back in service", getNodeName(n))
	}
}

func replyToDrain(c *cellController, r request, remainingCount int) {
	response := &zephyrv1.DrainResponse{RemainingRangeCount: uint32(remainingCount)}
	c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Drain{Drain: response}}) })
}
