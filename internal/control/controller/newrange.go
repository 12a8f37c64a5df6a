package controller

import (
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// describePlacementObstacle returns why the cell cannot give a new range all its replicas and witnesses, or "".
func describePlacementObstacle(c *cellController) string {
	stores, witnesses := c.departures.summarizeWithDeparted()
	for index := range stores {
		if stores[index].IsFull {
			stores[index].State = placement.Suspect
		}
	}
	const format = "cell %d lacks %d %s that are in service and spread over its machines and zones"
	switch voterCount := c.getReplicaCount(); {
	case len(placement.PickNodes(stores, voterCount, nil, nil)) < voterCount:
		return fmt.Sprintf(format, c.term.Cell, voterCount, "stores with free space")
	case len(placement.PickNodes(witnesses, routing.WitnessCount, nil, nil)) < routing.WitnessCount:
		return fmt.Sprintf(format, c.term.Cell, routing.WitnessCount, "witnesses")
	}
	return ""
}

// pickMajorityMembers returns creator and the other stores for a new range of which only a majority is live, or nil. The
// rest get their replicas when they return, or are replaced like those of any other range.
func pickMajorityMembers(c *cellController, creator *wire.Member) []*wire.Member {
	nodes, _ := c.departures.summarizeWithDeparted()
	voterCount := c.getReplicaCount()
	ids := placement.PickNodes(nodes, voterCount, []uint32{creator.Id}, nil)
	if len(ids) <= voterCount/2 {
		return nil
	}
	for index, summary := range nodes {
		if n := c.members.find(summary.ID); n != nil && !n.IsDraining {
			nodes[index].State = placement.Live
		}
	}
	if ids = placement.PickNodes(nodes, voterCount, ids, nil); len(ids) < voterCount {
		return nil
	}
	return c.operator.resolveMembers(nil, ids)
}
