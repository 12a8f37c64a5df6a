package controller

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/health"
)

const (
	// catchUpDelay is how long a store that has reconnected receives no work.
	catchUpDelay = 2 * time.Second
	// A dead store that nothing needs keeps its ID for retireTimeoutFactor dead timeouts. If it
	// returns in that time, it only drops its obsolete replicas.
	retireTimeoutFactor = 10
	retireCheckInterval = 5 * time.Second
	// absentStoreCallInterval is the silence after which the controller calls a store, and the time between those calls.
	absentStoreCallInterval = 5 * time.Second
	// fullDiskDelay lets a store end a shortage by a flush or a merge before its replicas move.
	fullDiskDelay = 5 * time.Second
)

// node is a store or witness, and what this term has heard from it. Times are controller uptimes.
type node struct {
	*wire.MemberRecord
	state placement.State
	// conn carried the last heartbeat with the node's ID. It is nil once closed.
	conn       event.Conn
	lastSeenAt time.Duration
	// hasConnected tells a reconnection from the first connection of the term.
	hasConnected bool
	// probe exists because a heartbeat shows only that the node can dial.
	probe health.Probe
	// diskFault lasts while the node reports a stalled disk.
	diskFault fault
	// startedAt is Heartbeat.started_unix_nanoseconds, or 0 before the first heartbeat.
	startedAt int64
	// isStopPending is Heartbeat.is_stop_pending.
	isStopPending bool
	// During repairHold, which outlasts a maintenance, silence does not cost the node its ID or its ranges.
	repairHold      delay
	isInMaintenance bool
	// mayHaveStopped means that a maintenance has covered the node since its last heartbeat.
	mayHaveStopped bool
	// isUnverified means that the node has joined in this term, and has not answered a ping yet.
	isUnverified bool

	// For witnesses. Every roster from intentVersion on tells caches not to ask one that is revoking.
	intentVersion uint64
	isProbing     bool
	// isRevocationCancellable means that a failed probe is the only reason for IsRevoking.
	isRevocationCancellable bool
	// haveLeasesRunOut means that only evidence is missing to finish the revocation.
	haveLeasesRunOut bool
	// confirmedListVersion is that of the newest list of registrations that the witness has reported.
	confirmedListVersion uint64
	// recoveryFenceVersion is from the witness's last heartbeat.
	recoveryFenceVersion uint64

	// The rest is for stores. replicas holds, by range ID, what the store has reported on conn.
	replicas                                 map[uint64]reportedReplica
	hasReportedAll, isStopping, isRecovering bool
	capacityBytes, availableBytes            uint64
	isBulkLoading, hasDivergedReplica        bool
	shedPerSecond                            float64
	catchUpEndsAt                            time.Duration
	// refusesMigrations means that no range of another cell can be added to replicas any more.
	refusesMigrations bool
	// refusesLearners means the same for any range.
	refusesLearners bool
	// isDrained means that the drain has ended, and that the store has reported no replica since.
	isDrained bool
	// isLastReportComplete is false while further changes are waiting to be reported.
	isLastReportComplete bool
	// spaceFault lasts while the store reports a full disk, and sets isFull after fullDiskDelay.
	spaceFault   fault
	isFull       bool
	reserveBytes uint64
	// health is from the last heartbeat, and verdict from the last tick.
	health      *wire.HealthReport
	brokenLinks []brokenLink
	verdict     health.StoreVerdict
	// cacheExclusion follows verdict.IsMissedByCaches.
	cacheExclusion health.Exclusion
	load           storeLoad
	// isRepairDelayed means that the store is in maintenance or down with its whole zone, or was until recently.
	isRepairDelayed bool
	zoneRecovery    delay
	// These are from the last report.
	holderIDs, previousHolderIDs, silentHolderIDs, laggingStoreIDs []uint32
	// sentMembershipVersion is that of the last HeartbeatResponse.store_addresses.
	sentMembershipVersion uint64
	// lastActiveAt is when the store last reported a change.
	lastActiveAt time.Duration
}

func newNode(record *wire.MemberRecord, now time.Duration) *node {
	return &node{MemberRecord: record, state: placement.Suspect, lastSeenAt: now, cacheExclusion: health.NewExclusion(cutOffDelay, 0)}
}

func (n *node) isStore() bool { return n.Node.Role == wire.NodeRole_NODE_ROLE_STORE }

func (n *node) isWorking() bool { return n.state >= placement.Draining }

// hasCurrentReport reports whether replicas is what the store holds. One that replays its log does not work.
func (n *node) hasCurrentReport() bool { return n.isWorking() && n.isLastReportComplete }

func (n *node) getName() string { return getNodeName(n.Node) }

func (n *node) getMember() *wire.Member { return &wire.Member{Id: n.Id, Address: n.Node.Address} }

func getNodeName(n *wire.Node) string { return cmp.Or(n.Name, n.Address) }

func (n *node) recordHeartbeat(conn event.Conn, now time.Duration) {
	if n.isStore() && n.hasConnected && n.conn != conn {
		n.catchUpEndsAt = now + catchUpDelay
	}
	n.conn, n.lastSeenAt, n.hasConnected, n.mayHaveStopped = conn, now, true, n.isInMaintenance
}

func (n *node) recordReport(report *wire.StoreReport, now time.Duration) {
	if report.IsFirst {
		n.replicas, n.hasReportedAll = map[uint64]reportedReplica{}, false
	}
	n.hasReportedAll, n.isLastReportComplete = n.hasReportedAll || report.IsComplete, report.IsComplete
	n.refusesLearners = report.RefusesLearners && n.IsDraining
	n.isDrained = n.isDrained && n.refusesLearners && len(report.Replicas) == 0
	n.diskFault.update(report.IsStalled, now)
	n.spaceFault.update(report.IsDiskFull, now)
	n.recordHealth(report.Health, now)
	n.holderIDs, n.silentHolderIDs, n.laggingStoreIDs = report.PositionHolderIds, report.SilentHolderIds, report.LaggingStoreIds
	n.previousHolderIDs = report.PreviousHolderIds
	n.reserveBytes, n.hasDivergedReplica = report.DiskReserveBytes, report.HasDivergedReplica
	n.isStopping, n.isRecovering, n.shedPerSecond = report.IsStopping, report.IsRecovering, report.ShedPerSecond
	n.capacityBytes, n.availableBytes, n.isBulkLoading = report.DiskCapacityBytes, report.DiskAvailableBytes, report.IsBulkLoading
}

func (n *node) getDowntime(now time.Duration) time.Duration {
	return max(now-n.lastSeenAt, n.probe.GetDowntime(now), n.diskFault.getDuration(now))
}

// livenessTracker derives the state of each member from its heartbeats and pings, and ends the IDs of those that stay silent.
type livenessTracker struct {
	cell    *cellController
	members *membership
}

func (t *livenessTracker) computeState(n *node) placement.State {
	now, config := t.cell.uptime, &t.cell.config
	downtime := n.getDowntime(now)
	switch {
	case n.IsRevoking || downtime >= config.DeadTimeout:
		return placement.Dead
	case n.conn == nil || n.isUnverified || downtime >= config.SuspectTimeout:
		return placement.Suspect
	case !n.isStore() && t.cell.revoker.isExcluded(n.Node.Address):
		return placement.Suspect
	case n.isStore() && (!n.hasReportedAll || n.isStopping || n.isRecovering || now < n.catchUpEndsAt):
		return placement.Suspect
	case n.IsDraining:
		return placement.Draining
	}
	return placement.Live
}

func (t *livenessTracker) updateState(n *node) {
	state := t.computeState(n)
	if state == n.state {
		return
	}
	role := member.FormatRole(n.Node.Role)
	switch {
	case state == placement.Dead && !n.IsRevoking:
		t.cell.events.addIfLeader("dead", "%s %s has been %s for %s", role, n.getName(), cmp.Or(n.describeFault(), "silent"), t.cell.config.DeadTimeout)
	case state == placement.Suspect && n.isWorking():
		t.cell.events.addIfLeader("suspect", "%s %s is %s", role, n.getName(), cmp.Or(n.describeFault(), "stopping or unreachable"))
	}
	n.state = state
	t.cell.scheduler.requestPlan()
}

func (t *livenessTracker) tick() {
	c := t.cell
	for _, n := range slices.Clone(t.members.nodes) {
		t.updateRepairDelay(n)
		switch silence := c.uptime - n.lastSeenAt; {
		case t.hasDrainedWitnessStopped(n): // A restart of all stores would wait for it.
			t.members.retire(n, "it is drained and has stopped")
		case n.repairHold.isActive(c.uptime, c.config.DeadTimeout):
		case !n.isStore() && silence >= c.config.DeadTimeout/2:
			t.members.retire(n, "it is silent")
		case silence >= c.config.DeadTimeout && (n.IsDraining || t.isReplaced(n) || silence >= retireTimeoutFactor*c.config.DeadTimeout) &&
			c.uptime%retireCheckInterval == 0 && !c.ranges.isNeeded(n.Id):
			t.members.retire(n, "it is silent and has no ranges")
			continue
		}
		t.updateState(n)
		t.updateFullness(n)
		t.callAbsentStore(n)
	}
}

// callAbsentStore makes this store known to n. Every node that n knows may have been replaced while it was away.
func (t *livenessTracker) callAbsentStore(n *node) {
	if c := t.cell; n.isStore() && c.uptime-n.lastSeenAt >= absentStoreCallInterval && c.uptime%absentStoreCallInterval == 0 {
		host := &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: c.term.Cell, Address: c.term.Host.Address}
		c.stores.peers.GetMember(n.getMember()).Call(member.NewStoreQuery(host), absentStoreCallInterval, func(*wire.Message) {})
	}
}

func (t *livenessTracker) hasDrainedWitnessStopped(n *node) bool {
	c := t.cell
	hasStopped := n.hasConnected && n.conn == nil || c.uptime-n.lastSeenAt >= c.config.SuspectTimeout
	return !n.isStore() && n.IsDraining && !n.IsRevoking && hasStopped && c.scheduler.assessment != nil && memberTarget{c, n}.getProgress().IsFinished
}

func (t *livenessTracker) updateFullness(n *node) {
	if isFull := n.spaceFault.getDuration(t.cell.uptime) >= fullDiskDelay; isFull != n.isFull {
		if n.isFull = isFull; isFull {
			t.cell.events.add("suspect", 0, "the disk of store %s is full, so its replicas move to stores with space", n.getName())
		}
		t.cell.scheduler.requestPlan()
	}
}

// isWorking is false for an ID that is no member.
func (m *membership) isWorking(id uint32) bool {
	n := m.find(id)
	return n != nil && n.isWorking()
}

func (t *livenessTracker) isSendingHeartbeats(n *node) bool {
	return n.conn != nil && t.cell.uptime-n.lastSeenAt < t.cell.config.SuspectTimeout
}

// isReplaced reports whether a working store has taken the name of store.
func (t *livenessTracker) isReplaced(store *node) bool {
	return slices.ContainsFunc(t.members.nodes, func(n *node) bool { return n.isStore() && n.isWorking() && n.getName() == store.getName() })
}

func (t *livenessTracker) haveAllStoresReported() bool {
	return !slices.ContainsFunc(t.members.nodes, func(n *node) bool {
		return n.isStore() && !n.hasReportedAll && t.cell.uptime-n.lastSeenAt < t.cell.config.SuspectTimeout
	})
}

// summarize returns the members as placement sees them.
func (m *membership) summarize() (stores, witnesses []placement.Node) {
	for _, n := range m.nodes {
		summary := placement.Node{
			ID: n.Id, Address: n.Node.Address, Machine: n.Node.Machine, Zone: n.Node.Zone, State: n.getPlacementState(),
			CapacityBytes: n.capacityBytes, AvailableBytes: n.availableBytes, ReserveBytes: n.reserveBytes, IsFull: n.isFull,
			CPUCount: n.load.cpuCount, StealPercent: n.load.stealPercent, IsSaturated: n.load.isSaturated,
			IsOverloadLasting: n.load.isOverloadLasting, IsOverloadChronic: n.load.isOverloadChronic,
			IsBulkLoading: n.isBulkLoading, IsLeaderIneligible: m.isLeaderIneligible(n.Id), IsUnreachableFromCaches: n.cacheExclusion.IsActive(),
			UnreachableStores: n.verdict.UnreachableStoreIDs, IsInMaintenance: n.isInMaintenance && !n.IsDraining,
		}
		if m.cell != nil { // A StatusCollector has no controller.
			summary.LinkedStores, summary.IsRevocationBlocked = m.listLinkedStores(n), m.cell.revoker.isBlocked(n)
			summary.HasUnknownHolders = m.hasUnknownHolders(n)
		}
		summary.Holders = slices.DeleteFunc(slices.Clone(n.holderIDs), func(id uint32) bool { return m.find(id) == nil })
		summary.SilentHolders, summary.RetiredHolderCount = n.silentHolderIDs, len(n.holderIDs)-len(summary.Holders)
		summary.PreviousHolders = slices.DeleteFunc(slices.Clone(n.previousHolderIDs), func(id uint32) bool { return m.find(id) == nil })
		summary.RetiredPreviousHolderCount = len(n.previousHolderIDs) - len(summary.PreviousHolders)
		if n.isStore() {
			stores = append(stores, summary)
		} else {
			witnesses = append(witnesses, summary)
		}
	}
	return stores, witnesses
}

// getName returns the name of a node that a descriptor lists. It may be retired or in another cell.
func (m *membership) getName(listed *wire.Member) string {
	if n := m.find(listed.Id); n != nil {
		return n.getName()
	}
	return listed.Address
}

func (t *livenessTracker) handleClose(conn event.Conn) {
	for _, n := range t.members.nodes {
		if n.conn == conn {
			n.conn = nil
			t.updateState(n)
		}
	}
}
