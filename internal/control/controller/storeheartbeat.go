package controller

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// handleStoreHeartbeat passes the report of the member n to each part of the controller, and collects their answers.
func (c *cellController) handleStoreHeartbeat(r request, n *node, report *wire.StoreReport) {
	if report == nil || !report.IsFirst && n.conn != r.conn {
		r.fail(wire.Code_CODE_UNAVAILABLE, "the controller needs the first report of store %s", n.Node.Address)
		return
	}
	n.recordHeartbeat(r.conn, c.uptime)
	if !slices.Equal(n.holderIDs, report.PositionHolderIds) || !slices.Equal(n.silentHolderIDs, report.SilentHolderIds) {
		c.scheduler.requestPlan() // The assessment depends on them.
	}
	n.recordReport(report, c.uptime)
	n.refusesMigrations = report.RefusesMigrations && report.IsComplete && !c.isInService()
	c.ranges.applyReport(n, report)
	c.liveness.updateState(n)
	c.checkReports()
	c.revoker.handleBlockingWitnesses(n, report)
	c.caches.recordRedirects(n, report.RedirectedCacheAddresses)
	c.restores.publishVersion(report.AwaitedRestoreVersion)
	recoveryWitnesses := c.holders.chooseRecoveryWitnesses()
	response := &wire.HeartbeatResponse{
		NodeId: n.Id, Roster: c.revoker.getStoreRoster(), IsFullyReplicated: c.scheduler.isFullyReplicated(), Total: c.scheduler.getTotalUsage(),
		RefusesMigrations: !c.isInService(), RefusesLearners: n.IsDraining, IsFullyAvailable: c.scheduler.isFullyAvailable(),
		WitnessAddresses: c.holders.listWitnessAddresses(recoveryWitnesses), RecoveryWitnesses: recoveryWitnesses, RestoreVersion: c.restores.publishedVersion,
	}
	response.PositionHolders, response.RetiredHolderIds = c.holders.getPositionHolderChange(n, report), c.holders.listRetiredIDs(report.SilentHolderIds)
	if c.getClusterVersion() >= clusterversion.V6 { // The store saves it.
		rootKey, _ := keys.GetSystemSpan(rootCell)
		response.RootRange = c.ranges.routes.Find(rootKey).GetRange()
	}
	if report.IsFirst || n.sentMembershipVersion != c.members.record.Version {
		response.StoreAddresses, n.sentMembershipVersion = c.members.listStoreAddresses(), c.members.record.Version
	}
	response.LacksRepairSpace = c.scheduler.isAssessmentComplete() && c.scheduler.assessment.Nodes[n.Id].LacksRepairSpace
	if report.NeedsRebuild && response.IsFullyReplicated && c.ranges.areAllReplicated() {
		// The retirement ends the full replication, so a second damaged store has to wait for the repair.
		c.departures.recordCrash(n.Node)
		c.members.retire(n, "its data is damaged")
		response.MayRebuild = true
	}
	if len(report.Loads)+len(report.Replicas) > 0 || report.AwaitedRestoreVersion > 0 {
		n.lastActiveAt = c.uptime
	}
	if c.uptime-n.lastActiveAt > activePeriod {
		response.IntervalMilliseconds = c.getIdleInterval()
	}
	c.replyToHeartbeat(r, response)
}
