package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// changer requests random splits, merges, moves, witness changes and drains. They race with each
// other and with the controllers' own decisions, so many are refused.
type changer struct {
	*Cluster
	keys    []string
	gap     simloop.Interval
	changes []func(*changer, *wire.Route)
	drained []*Node
	// sparesCaches is for a run whose faults may hit the last cache that is not drained.
	sparesCaches bool
	// drainCallCount is the number of drain requests without a reply.
	drainCallCount int
	isStopped      bool
}

func newChanger(c *Cluster, userKeys []string) *changer {
	random := c.Rand()
	ch := &changer{
		Cluster: c, keys: userKeys,
		gap:     simloop.Interval{Max: pick(random, 50*time.Millisecond, 300*time.Millisecond, time.Second)},
		changes: []func(*changer, *wire.Route){(*changer).split},
	}
	for _, change := range []func(*changer, *wire.Route){
		(*changer).merge, (*changer).merge, (*changer).move, (*changer).changeWitnesses, (*changer).transferLeadership, (*changer).toggleDrain,
	} {
		if isChosen(random, 60) {
			ch.changes = append(ch.changes, change)
		}
	}
	ch.scheduleChange()
	return ch
}

func (c *changer) scheduleChange() {
	c.After(c.Draw(c.gap), func() {
		if !c.isStopped {
			pick(c.Rand(), c.changes...)(c, pick(c.Rand(), c.ListRoutes()...))
			c.scheduleChange()
		}
	})
}

// cancelDrains returns all nodes to service, without which full replication may be impossible.
func (c *changer) cancelDrains() error {
	// A drain request that is still looking for the controller must not overtake its cancellation.
	c.RunUntil(func() bool { return c.drainCallCount == 0 }, operatorTimeout)
	c.drained = slices.DeleteFunc(c.drained, func(node *Node) bool { return node.isDestroyed })
	for _, node := range c.drained {
		err := c.WaitUntil("the end of the drain of "+node.Name, func() error {
			if failure := c.Call(func(done func(*wire.Message)) { c.Operator.SetDraining(node, false, done) }).GetError(); failure != nil {
				return errors.New(failure.Message)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *changer) newReplyLogger(change string) func(*wire.Message) {
	return func(reply *wire.Message) { c.logger.Info("change: "+change, "error", reply.GetError().GetMessage()) }
}

// split cuts at or just after some of the keys, so that a range can also be empty.
func (c *changer) split(route *wire.Route) {
	var splitKeys [][]byte
	for _, key := range c.keys {
		storageKey := keys.Encode(Bucket, key+pick(c.Rand(), "", "", "", "+"))
		if c.options.HasVersions && isChosen(c.Rand(), 70) {
			storageKey = append([]byte(versionedBucket), storageKey[len(Bucket):]...)
		}
		if routing.ContainsKey(route.Range, storageKey) && !bytes.Equal(storageKey, route.Range.StartKey) && isChosen(c.Rand(), 40) {
			splitKeys = append(splitKeys, storageKey)
		}
	}
	if slices.SortFunc(splitKeys, bytes.Compare); len(splitKeys) > 0 {
		c.Operator.Split(route, splitKeys, c.newReplyLogger("split"))
	}
}

// merge freezes the right neighbour, or first moves it to the stores of left.
func (c *changer) merge(left *wire.Route) {
	right := c.Ranges.FindByID(left.Range.NextRangeId)
	switch {
	case right == nil:
	case routing.CanMerge(left.Range, right.Range):
		c.Operator.Freeze(left.Range, right, c.newReplyLogger("freeze"))
	case routing.IsSettled(left.Range):
		placement := &wire.Reconfigure{Cell: left.Range.Cell, Witnesses: left.Range.Witnesses}
		for _, replica := range left.Range.Replicas {
			placement.Stores = append(placement.Stores, replica.Store)
		}
		c.Operator.Reconfigure(right, placement, c.newReplyLogger("colocate"))
	}
}

func (c *changer) move(route *wire.Route) {
	placement := &wire.Reconfigure{Cell: route.Range.Cell}
	if !routing.IsSystem(route.Range) {
		cells := c.listCells()
		placement.Cell = cells[c.Rand().Uint32N(uint32(len(cells)))]
	}
	if placement.Cell != route.Range.Cell {
		placement.Witnesses = c.pickMembers(placement.Cell, RoleWitness, routing.WitnessCount)
	}
	placement.Stores = c.pickMembers(placement.Cell, RoleStore, c.options.ReplicationFactor)
	c.Operator.Reconfigure(route, placement, c.newReplyLogger("move"))
}

func (c *changer) changeWitnesses(route *wire.Route) {
	placement := &wire.Reconfigure{Witnesses: c.pickMembers(route.Range.Cell, RoleWitness, routing.WitnessCount)}
	c.Operator.Reconfigure(route, placement, c.newReplyLogger("witnesses"))
}

func (c *changer) transferLeadership(route *wire.Route) {
	placement := &wire.Reconfigure{LeaderStoreId: pick(c.Rand(), route.Range.Replicas...).Store.Id}
	c.Operator.Reconfigure(route, placement, c.newReplyLogger("transfer"))
}

func (c *changer) toggleDrain(*wire.Route) {
	node, isDraining := pick(c.Rand(), c.Nodes...), isChosen(c.Rand(), 50)
	if c.sparesCaches && node.Role == RoleCache {
		return
	}
	if isDraining && !slices.Contains(c.drained, node) {
		c.drained = append(c.drained, node)
	}
	c.drainCallCount++
	c.Operator.SetDraining(node, isDraining, func(reply *wire.Message) {
		c.drainCallCount--
		c.newReplyLogger(fmt.Sprintf("drain %s: %t", node.Name, isDraining))(reply)
	})
}

func (c *changer) pickMembers(cell uint32, role wire.NodeRole, count int) (members []*wire.Member) {
	for _, node := range sample(c.Rand(), c.GetNodes(cell, role), count) {
		members = append(members, node.GetMember())
	}
	return members
}
