package store

import (
	"cmp"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
	"github.com/zephyrline/zephyr/internal/store/staging"
	"github.com/zephyrline/zephyr/internal/witness"
)

// heartbeatExchange fills the heartbeats that member.Link sends to the controller, and acts on the responses.
type heartbeatExchange struct {
	*resources
	reporter     *reporter
	controllers  *controllerHost
	peers        *liveness.Tracker
	announcer    *witness.Announcer
	recovery     *recovery.Manager
	receiver     *snapshot.Receiver
	uploads      *staging.Receiver
	repairer     *repairer
	scheduler    *scheduler
	disk         *diskMonitor
	load         *loadMonitor
	identity     *identityKeeper
	installer    *installer
	rebuilder    *rebuilder
	recoveryHost *recoveryHost
	isHealthy    func() bool
	retire       func(reason string)

	hasReachedController, hasRemovedQuarantine bool
}

func (h *heartbeatExchange) fillHeartbeat(heartbeat *wire.Heartbeat, isFirst bool) {
	// The store may miss a drain order while it has no controller.
	h.reporter.acceptsMigrations = h.reporter.acceptsMigrations && !isFirst
	report := h.reporter.takeReport(isFirst)
	report.IsStopping, report.IsRecovering, report.IsBulkLoading = h.reporter.isStopping, !h.reporter.hasRecovered || h.reporter.wasReplaying, h.uploads.IsActive()
	report.DiskCapacityBytes, report.DiskAvailableBytes = h.disk.capacityBytes, h.disk.availableBytes
	report.IsDiskFull, report.DiskReserveBytes = h.disk.isFull, h.disk.getReserveBytes()
	report.RefusesMigrations = !h.reporter.acceptsMigrations && !h.receiver.IsReceiving(h.installer.isMigration)
	report.RefusesLearners = h.reporter.isDraining && !h.receiver.IsReceiving(func(*wire.Descriptor) bool { return true })
	report.IsStalled, report.NeedsRebuild = !h.isHealthy(), h.repairer.needsRebuild() && !h.reporter.wasReplaying
	report.RedirectedCacheAddresses = h.controllers.redirectedCaches.Pop(h.controllers.redirectedCaches.Len())
	report.HasDivergedReplica, report.Health = h.reporter.hasDivergedReplica, h.monitor.NewReport(h.peers.IsRetained)
	report.Health.HasFlappingWitnessLinks = h.announcer.HasFlappingLinks()
	report.PositionHolderIds, report.IsDiskProven = h.recovery.ListHolderIDs(), h.recovery.IsDiskProven()
	report.PreviousHolderIds = h.recovery.ListPreviousHolderIDs()
	report.SilentHolderIds, report.LaggingStoreIds = h.recovery.ListSilentHolderIDs(), h.listLaggingStoreIDs()
	h.metrics.holders.Set(float64(len(report.PositionHolderIds)))
	h.metrics.silentHolders.Set(float64(len(report.SilentHolderIds)))
	report.HasHeardController, heartbeat.Store = h.controllers.hasHeardController, report
}

// listLaggingStoreIDs skips the quiescent leaders, whose live followers have the whole log.
func (h *heartbeatExchange) listLaggingStoreIDs() (storeIDs []uint32) {
	for _, r := range h.scheduler.ticking {
		if r.leader != nil {
			storeIDs = r.leader.AppendLaggingStoreIDs(storeIDs)
		}
	}
	return storeIDs
}

// ReportRefusal implements snapshot.Source. The move would otherwise hold up the drain until its timeout.
func (r *localReplica) ReportRefusal(replicaID uint32) {
	if !r.IsStopped() && r.leader != nil {
		r.leader.execute(r.leader.HandleLearnerRefused(replicaID))
	}
}

func (h *heartbeatExchange) handleHeartbeatResponse(response *wire.HeartbeatResponse, _ time.Duration, _ time.Time) {
	h.controllers.hasHeardController = true
	h.identity.publishClusterVersion()
	h.rebuilder.learnEpochs(response.SystemEpochs)
	if response.IsRetired {
		for _, d := range response.ReplacingRanges {
			for _, r := range h.replicas.findOverlapping(d) {
				r.execute(r.HandleCommittedDescriptor(d))
			}
		}
		if h.reporter.wasReplaying || response.NodeId != h.self.Id { // "zephyr init" may have set the ID meanwhile.
			return
		}
		if h.recoveryHost.mayHaveLastCopy() {
			return
		}
		// The controller has yet to see the unreported replicas, for which it may readmit the ID.
		if h.reporter.changedRanges.Len() == 0 {
			h.retire("the cell's controller has replaced it")
		}
		return
	}
	if response.MayRebuild {
		h.retire("a data file is corrupt") // only now, when no range depends on the rest of the data
		return
	}
	if h.self.Id == 0 {
		h.identity.adoptIdentity()
	}
	h.peers.LearnRoster(response.Roster)
	h.recovery.RecordRetiredHolders(response.RetiredHolderIds)
	h.recoveryHost.changePositionHolders(response.PositionHolders)
	if version := response.Roster.GetVersion(); version >= h.reporter.membershipVersion { // A deposed controller may not know of a drain.
		h.reporter.membershipVersion, h.reporter.isDraining = version, response.RefusesLearners
		h.reporter.acceptsMigrations = response.Roster != nil && !response.RefusesMigrations
	}
	if response.RestoreVersion > h.reporter.publishedRestoreVersion {
		h.reporter.publishedRestoreVersion = response.RestoreVersion
		h.replicas.changed.Signal()
	}
	h.load.totalUsage = cmp.Or(response.Total, h.load.totalUsage)
	// The first response can predate the controller's knowledge of this store's old ID.
	// On a full or nearly full disk, the full replication waits for the space of the quarantined data.
	lacksSpace := h.disk.isFull || response.LacksRepairSpace
	isQuarantineNeeded := !response.IsFullyReplicated && (!response.IsFullyAvailable || !lacksSpace)
	if h.hasReachedController && !isQuarantineNeeded && !h.reporter.wasReplaying && !h.hasRemovedQuarantine {
		h.hasRemovedQuarantine = true
		h.removeQuarantinedData()
	}
	h.hasReachedController = true
}

// handleResponse also gives the system ranges that this store leads their recovery witnesses.
func (h *heartbeatExchange) handleResponse(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time) {
	h.handleHeartbeatResponse(response, sentSinceBoot, sentWallTime)
	if response.Roster == nil { // The response lists no members.
		return
	}
	for _, hosted := range h.controllers.hosted {
		hosted.leader.execute(hosted.leader.SetRecoveryWitnesses(response.RecoveryWitnesses))
	}
}

func (h *heartbeatExchange) removeQuarantinedData() {
	h.workers.Run(func() error { return datadir.RemoveQuarantined(h.config.getDataConfig()) }, func(err error) {
		if err != nil {
			h.logger.Warn("removing quarantined data failed", "error", err)
		}
	})
}
