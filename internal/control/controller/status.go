package controller

import (
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const rangesPerPage = 1000

func handleGetStatus(c *cellController, r request) {
	assessment := c.scheduler.assessment
	status := &zephyrv1.CellStatus{
		Cell: c.term.Cell, Controller: c.members.getName(c.term.Host), Nodes: getNodeStatuses(c),
		RangeCount:                uint32(assessment.RangeCount),
		UnderReplicatedRangeCount: uint32(assessment.UnderReplicatedCount),
		LeaderlessRangeCount:      uint32(assessment.LeaderlessCount),
		UnderWitnessedRangeCount:  uint32(assessment.UnderWitnessedCount),
		MovesInProgress:           uint32(assessment.MoveCount),
		InconsistentRangeIds:      c.verifier.getInconsistentRangeIDs(),
		Events:                    c.events.events,
	}
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_GetStatus{
		GetStatus: &zephyrv1.GetStatusResponse{Cells: []*zephyrv1.CellStatus{status}},
	}})
}

func getNodeStatuses(c *cellController) (statuses []*zephyrv1.NodeStatus) {
	for _, n := range c.members.nodes {
		usage := c.scheduler.assessment.Nodes[n.Id]
		status := newNodeStatus(n.Node, n.state, usage.RangeCount)
		status.Id, status.LeaderCount, status.StoredBytes = n.Id, uint32(usage.LeaderCount), usage.SizeBytes
		status.ReadsPerSecond, status.WritesPerSecond, status.ShedPerSecond = usage.Reads, usage.Writes, n.shedPerSecond
		statuses = append(statuses, status)
	}
	// Stores come before witnesses.
	slices.SortStableFunc(statuses, func(a, b *zephyrv1.NodeStatus) int { return strings.Compare(a.Role, b.Role) })
	for _, cache := range c.caches.caches {
		state := placement.Live
		if !c.caches.isServing(cache) {
			state = placement.Suspect
		} else if c.caches.isDraining(cache) {
			state = placement.Draining
		}
		status, report := newNodeStatus(cache.node, state, 0), cache.report
		status.ReadsPerSecond, status.WritesPerSecond = report.GetReadsPerSecond(), report.GetWritesPerSecond()
		status.CacheHitRate, status.ShedPerSecond = report.GetHitRate(), report.GetShedPerSecond()
		statuses = append(statuses, status)
	}
	return statuses
}

func newNodeStatus(n *wire.Node, state placement.State, rangeCount int) *zephyrv1.NodeStatus {
	status := &zephyrv1.NodeStatus{
		Name: getNodeName(n), Role: member.FormatRole(n.Role), Address: n.Address, HttpAddress: n.HttpAddress,
		Zone: n.Zone, Machine: n.Machine, State: state.String(), RangeCount: uint32(rangeCount),
	}
	if state == placement.Draining && rangeCount == 0 {
		status.State = "drained"
	}
	return status
}

func handleListRanges(c *cellController, r request, query *wire.ListRanges) {
	response := &wire.ListRangesResponse{}
	var routes []*wire.Route
	routes, response.NextKey = c.ranges.routes.Export(query.GetStartKey(), rangesPerPage)
	for _, route := range routes {
		// The table also has other cells' ranges, and for a moment what a split has left over.
		if record := c.ranges.find(route.Range.RangeId); record != nil && record.route == route {
			response.Ranges = append(response.Ranges, getRangeStatus(c, record))
		}
	}
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ListRanges{ListRanges: response}})
}

func getRangeStatus(c *cellController, record *rangeRecord) *zephyrv1.RangeStatus {
	d, load := record.route.Range, c.ranges.getSummary(record).Load
	status := &zephyrv1.RangeStatus{
		Id: d.RangeId, Cell: c.term.Cell, StartKey: d.StartKey, EndKey: d.EndKey, Generation: d.Generation, IsSystem: routing.IsSystem(d),
		SizeBytes: load.SizeBytes, ReadsPerSecond: load.Reads, WritesPerSecond: load.Writes,
	}
	for _, replica := range d.Replicas {
		name := c.members.getName(replica.Store)
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER {
			status.Learners = append(status.Learners, name)
		} else {
			status.Voters = append(status.Voters, name)
		}
		if replica.Store.GetId() == record.route.LeaderStoreId {
			status.Leader = name
		}
	}
	for _, witness := range d.Witnesses {
		status.Witnesses = append(status.Witnesses, c.members.getName(witness))
	}
	return status
}

// publishMetrics sets the cell's gauges from the last assessment.
func publishMetrics(c *cellController) {
	m, assessment := c.metrics, c.scheduler.assessment
	m.ranges.Set(float64(assessment.RangeCount))
	m.underReplicated.Set(float64(assessment.UnderReplicatedCount))
	m.unavailable.Set(float64(assessment.UnavailableCount))
	m.leaderless.Set(float64(assessment.LeaderlessCount))
	m.underWitnessed.Set(float64(assessment.UnderWitnessedCount))
	m.moves.Set(float64(assessment.MoveCount))
	m.inconsistent.Set(float64(len(c.verifier.getInconsistentRangeIDs())))
	counts := map[[2]string]int{}
	for _, status := range getNodeStatuses(c) {
		counts[[2]string{status.Role, status.State}]++
	}
	for _, role := range []string{"store", "witness", "cache"} {
		for _, state := range []string{"live", "suspect", "dead", "draining", "drained"} {
			m.nodes.WithLabelValues(role, state).Set(float64(counts[[2]string{role, state}]))
		}
	}
}
