package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const (
	rangesPerPage = 1000
	// The stores of a range report its split or merge one by one, within reportSpread unless one of them fails.
	// A query that finds a fault in that time is repeated every reportPollInterval.
	reportSpread, reportPollInterval = 500 * time.Millisecond, 10 * time.Millisecond
)

// awaitReports schedules retry and returns true if a range that looks unavailable may only lack the reports of a
// change. It takes at most half of the time of r, which has arrived at receivedAt.
func awaitReports(c *cellController, r request, receivedAt time.Duration, retry func()) bool {
	isWaiting := c.loop.Now() < min(c.ranges.boundsChangedAt+reportSpread, (receivedAt+r.deadline)/2)
	if isWaiting {
		c.loop.After(reportPollInterval, retry)
	}
	return isWaiting
}

func handleGetStatus(c *cellController, r request, receivedAt time.Duration) {
	c.scheduler.runAfterAssessment(func() {
		isAvailable := c.scheduler.assessment.UnavailableCount+c.scheduler.assessment.LeaderlessCount == 0 && len(c.coverage.missing) == 0
		if isAvailable || !awaitReports(c, r, receivedAt, func() { handleGetStatus(c, r, receivedAt) }) {
			replyWithStatus(c, r)
		}
	})
}

func replyWithStatus(c *cellController, r request) {
	status := newCellStatus(c.term.Cell, c.scheduler.assessment)
	status.Controller, status.Nodes, status.Events = c.members.getName(c.term.Host), getNodeStatuses(c), c.events.events
	status.IsDraining, status.DepartedNodes = !c.isInService(), c.departures.listDepartedNodes(status.Nodes)
	status.BlockedRevocations = append(c.revoker.describeBlockedRevocations(), c.recoveries.describeUnfinished()...)
	status.Maintenances = c.maintenance.describe()
	status.OutdatedRangeCount, status.LostCells = c.countOutdatedRanges(), slices.Clone(c.members.record.LostCells)
	status.StoreFaults = append(c.liveness.describeStoreFaults(), c.caches.describeFaults()...)
	status.InconsistentRangeIds, status.MayLackRanges = c.alarms.listRangeIDs(), c.coverage.mayLackRanges()
	c.ranges.backlogs.addToStatus(status, c.loop.WallTime())
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_GetStatus{
		GetStatus: &zephyrv1.GetStatusResponse{Cells: []*zephyrv1.CellStatus{status}},
	}})
}

// describeStoreFaults returns CellStatus.StoreFaults.
func (t *livenessTracker) describeStoreFaults() (descriptions []string) {
	for _, n := range t.members.nodes {
		if n.isWorking() && n.spaceFault.isActive {
			descriptions = append(descriptions, fmt.Sprintf(
				"The disk of %s is full, so its ranges may refuse puts. Delete objects, grow its file system or add a store.", n.getName()))
		}
		if n.isWorking() && t.members.isFenced(n.Id) {
			descriptions = append(descriptions, fmt.Sprintf(
				`%s serves no range as its leader, because it has a replica that "zephyr recover" has replaced. `+
					"It keeps that until all its keys are in newer ranges with a majority.", n.getName()))
		}
		descriptions = append(descriptions, t.describeHealth(n)...)
		if n.hasDivergedReplica && t.isSendingHeartbeats(n) {
			descriptions = append(descriptions, fmt.Sprintf(
				`%s has committed writes that their range has lost, perhaps in a quarantined directory. `+
					`Run "zephyr salvage" on that data before you delete it.`, n.getName()))
		}
	}
	return descriptions
}

func newCellStatus(cell uint32, assessment *placement.Assessment) *zephyrv1.CellStatus {
	return &zephyrv1.CellStatus{
		Cell: cell, RangeCount: uint32(assessment.RangeCount), SystemRangeCount: uint32(assessment.SystemRangeCount),
		UnavailableRangeCount:     uint32(assessment.UnavailableCount),
		UnderReplicatedRangeCount: uint32(assessment.UnderReplicatedCount),
		LeaderlessRangeCount:      uint32(assessment.LeaderlessCount),
		UnderWitnessedRangeCount:  uint32(assessment.UnderWitnessedCount),
		MovesInProgress:           uint32(assessment.MoveCount),
		AtRiskRangeCount:          uint32(assessment.AtRiskCount),
		CriticalDomains:           listCriticalDomains(assessment),
	}
}

func listCriticalDomains(assessment *placement.Assessment) (domains []*zephyrv1.CriticalDomain) {
	for _, domain := range slices.SortedFunc(maps.Keys(assessment.CriticalDomains), placement.CompareDomains) {
		domains = append(domains, &zephyrv1.CriticalDomain{
			IsZone: domain.IsZone, Name: domain.Name, RangeCount: uint32(assessment.CriticalDomains[domain]),
		})
	}
	return domains
}

func getNodeStatuses(c *cellController) (statuses []*zephyrv1.NodeStatus) {
	for _, n := range c.members.nodes {
		status := newMemberStatus(n, c.scheduler.assessment.Nodes[n.Id], memberTarget{c, n}.getProgress().IsFinished)
		status.IsCatchingUp = n.isStore() && !n.isWorking() && c.liveness.isSendingHeartbeats(n) && !n.isStopping && n.describeFault() == ""
		status.IsInMaintenance = n.isInMaintenance
		status.PositionHolders, status.WorkingHolderCount = c.holders.describeHolders(n)
		statuses = append(statuses, status)
	}
	// Stores come before witnesses.
	slices.SortStableFunc(statuses, func(a, b *zephyrv1.NodeStatus) int { return strings.Compare(a.Role, b.Role) })
	for _, cache := range c.caches.caches {
		state := placement.Live
		if !c.caches.isLive(cache) {
			state = placement.Suspect
		} else if c.caches.isDraining(cache) {
			state = placement.Draining
		}
		status, report := newNodeStatus(cache.node, state, c.caches.isDraining(cache)), cache.report
		status.ReadsPerSecond, status.WritesPerSecond = report.GetReadsPerSecond(), report.GetWritesPerSecond()
		status.CacheHitRate, status.ShedPerSecond = report.GetHitRate(), report.GetShedPerSecond()
		status.ErrorsPerSecond, status.LookupsPerSecond, status.LimitedPerSecond = report.GetErrorsPerSecond(), report.GetLookupsPerSecond(), report.GetLimitedPerSecond()
		status.IsInMaintenance = c.maintenance.covers(cache.node)
		status.Accounts, status.Buckets, status.Keys = report.GetAccounts(), report.GetBuckets(), report.GetKeys()
		statuses = append(statuses, status)
	}
	return statuses
}

func newMemberStatus(n *node, usage placement.NodeUsage, isDrained bool) *zephyrv1.NodeStatus {
	status := newNodeStatus(n.Node, n.state, isDrained)
	status.Id, status.RangeCount, status.LeaderCount, status.StoredBytes = n.Id, uint32(usage.RangeCount), uint32(usage.LeaderCount), usage.SizeBytes
	status.ReadsPerSecond, status.WritesPerSecond, status.ShedPerSecond = usage.Reads, usage.Writes, n.shedPerSecond
	if n.cacheExclusion.IsActive() {
		status.State = placement.Suspect.String()
	}
	return status
}

func newNodeStatus(n *wire.Node, state placement.State, isDrained bool) *zephyrv1.NodeStatus {
	status := &zephyrv1.NodeStatus{
		Name: getNodeName(n), Role: member.FormatRole(n.Role), Address: n.Address, HttpAddress: n.HttpAddress,
		Zone: n.Zone, Machine: n.Machine, State: state.String(), IsUp: state >= placement.Draining, Release: getRelease(n),
	}
	if isDrained {
		status.State = "drained"
	}
	return status
}

func handleListRanges(c *cellController, r request, query *wire.ListRanges, receivedAt time.Duration) {
	routes, nextKey := selectRoutes(c.ranges.routes, query)
	response := &wire.ListRangesResponse{NextKey: nextKey}
	if index := slices.IndexFunc(c.members.nodes, func(n *node) bool { return n.isStore() && !n.isWorking() }); index >= 0 {
		response.DownStore = c.members.nodes[index].getName()
	}
	topology := placement.NewTopology(c.departures.summarizeWithDeparted())
	isAvailable := len(c.coverage.missing) == 0
	for _, route := range routes {
		// The table also has other cells' ranges, and for a moment what a split has left over.
		if record := c.ranges.find(route.Range.RangeId); record != nil && record.route == route {
			status := newRangeStatus(route, c.ranges.getSummary(record), c.getReplicaCount(), topology, c.members.find)
			status.Cell, status.BusyBuckets = c.term.Cell, record.busyBuckets
			response.Ranges = append(response.Ranges, status)
			isAvailable = isAvailable && status.Leader != ""
		}
	}
	if isAvailable || !awaitReports(c, r, receivedAt, func() { handleListRanges(c, r, query, receivedAt) }) {
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ListRanges{ListRanges: response}})
	}
}

func selectRoutes(table *routing.Table, query *wire.ListRanges) (routes []*wire.Route, nextKey []byte) {
	if !query.GetIsLookup() {
		return table.Export(query.GetStartKey(), min(cmp.Or(int(query.GetMaxCount()), rangesPerPage), rangesPerPage))
	}
	if route := table.Find(query.StartKey); route != nil {
		routes = append(routes, route)
	}
	return routes, nil
}

// newRangeStatus describes a range. findNode returns nil for a node that is retired or in another cell.
func newRangeStatus(route *wire.Route, summary *placement.Range, replicationFactor int, topology *placement.Topology,
	findNode func(id uint32) *node,
) *zephyrv1.RangeStatus {
	d := route.Range
	isWorking := func(id uint32) bool {
		n := findNode(id)
		return n != nil && n.isWorking()
	}
	health := topology.AssessPresentRange(summary, replicationFactor, isWorking)
	health.IsAtRisk = len(topology.FindCriticalDomains(summary)) > 0
	status := &zephyrv1.RangeStatus{
		Id: d.RangeId, Cell: d.Cell, StartKey: d.StartKey, EndKey: d.EndKey, Generation: d.Generation, IsSystem: summary.IsSystem,
		SizeBytes: summary.SizeBytes, ReadsPerSecond: summary.Reads, WritesPerSecond: summary.Writes, State: health.String(),
		MayBeReadable: health.MayBeReadable(),
	}
	if status.RestoringCell = d.RestoringCell; d.RestoringCell != 0 && status.State == "healthy" {
		status.State = "restoring"
	}
	addName := func(names *[]string, listed *wire.Member) {
		name := listed.GetAddress()
		if n := findNode(listed.GetId()); n != nil {
			name = n.getName()
		}
		*names = append(*names, name)
		switch id := listed.GetId(); {
		case !isWorking(id) && !slices.Contains(summary.ForeignStores, id) && (routing.GetIssuingCell(id) == d.Cell || slices.Contains(summary.OldStores, id)):
			status.DownNodes = append(status.DownNodes, name)
		case id == summary.Leader && !health.IsUnavailable && !health.IsLeaderless:
			status.Leader = name
		}
	}
	for _, replica := range d.Replicas {
		if replica.Role == wire.ReplicaRole_REPLICA_ROLE_LEARNER {
			addName(&status.Learners, replica.Store)
		} else {
			addName(&status.Voters, replica.Store)
		}
	}
	for _, witness := range d.Witnesses {
		addName(&status.Witnesses, witness)
	}
	return status
}

// publishMetrics sets the cell's gauges from the last assessment.
func publishMetrics(c *cellController) {
	m, assessment := c.metrics, c.scheduler.assessment
	m.ranges.Set(float64(assessment.RangeCount))
	m.underReplicated.Set(float64(assessment.UnderReplicatedCount))
	unavailableCount := assessment.UnavailableCount
	if c.coverage.lacksKeys() {
		unavailableCount++ // The keys that no store reports are at least one range.
	}
	m.unavailable.Set(float64(unavailableCount))
	m.leaderless.Set(float64(assessment.LeaderlessCount))
	m.underWitnessed.Set(float64(assessment.UnderWitnessedCount))
	m.atRisk.Set(float64(assessment.AtRiskCount))
	m.moves.Set(float64(assessment.MoveCount))
	m.inconsistent.Set(float64(len(c.alarms.listRangeIDs())))
	for fault, count := range c.countFaults() {
		m.faults.WithLabelValues(fault).Set(float64(count))
	}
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
