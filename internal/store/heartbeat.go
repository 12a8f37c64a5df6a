package store

import (
	"cmp"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// This file connects the store to its member.Link, which exchanges heartbeats with the controller.

func (s *Store) fillHeartbeat(heartbeat *wire.Heartbeat, isFirst bool) {
	// The store may miss a drain order while it has no controller.
	s.acceptsMigrations = s.acceptsMigrations && !isFirst
	report := s.reporter.takeReport(isFirst)
	report.IsStopping, report.IsRecovering, report.IsBulkLoading = s.isStopping, !s.hasRecovered || s.reporter.wasReplaying, s.uploads.IsActive()
	report.DiskCapacityBytes, report.DiskAvailableBytes = s.disk.capacityBytes, s.disk.availableBytes
	report.IsDiskFull, report.DiskReserveBytes = s.disk.isFull, s.disk.getReserveBytes()
	report.RefusesMigrations = !s.acceptsMigrations && !s.receiver.IsReceiving(s.isMigration)
	report.RefusesLearners = s.reporter.isDraining && !s.receiver.IsReceiving(func(*wire.Descriptor) bool { return true })
	report.IsStalled, report.NeedsRebuild = !s.isHealthy(), s.repairer.needsRebuild() && !s.reporter.wasReplaying
	report.RedirectedCacheAddresses = s.controllers.redirectedCaches.Pop(s.controllers.redirectedCaches.Len())
	report.HasDivergedReplica, report.Health = s.hasDivergedReplica, s.monitor.NewReport(s.peers.IsRetained)
	report.PositionHolderIds, report.IsDiskProven = s.recovery.ListHolderIDs(), s.recovery.IsDiskProven()
	report.SilentHolderIds, report.LaggingStoreIds = s.recovery.ListSilentHolderIDs(), s.listLaggingStoreIDs()
	s.metrics.holders.Set(float64(len(report.PositionHolderIds)))
	s.metrics.silentHolders.Set(float64(len(report.SilentHolderIds)))
	heartbeat.Store = report
}

// listLaggingStoreIDs skips the quiescent leaders, whose live followers have the whole log.
func (s *Store) listLaggingStoreIDs() (storeIDs []uint32) {
	for _, r := range s.scheduler.ticking {
		if r.leader != nil {
			storeIDs = r.leader.AppendLaggingStoreIDs(storeIDs)
		}
	}
	return storeIDs
}

// isRefusedLearner reports whether a snapshot with descriptor d would give a draining store a replica.
// A move that was planned before the drain can be carried out at any later time.
func (s *Store) isRefusedLearner(d *wire.Descriptor) bool {
	return s.reporter.isDraining && !routing.IsVoter(routing.FindReplicaOnStore(d, s.self.Id))
}

// ReportRefusal implements snapshot.Source. The move would otherwise hold up the drain until its timeout.
func (r *localReplica) ReportRefusal(replicaID uint32) {
	if !r.IsStopped() && r.leader != nil {
		r.leader.execute(r.leader.HandleLearnerRefused(replicaID))
	}
}

func (s *Store) handleHeartbeatResponse(response *wire.HeartbeatResponse, _ time.Duration, _ time.Time) {
	s.controllers.hasHeardController = true
	s.publishClusterVersion()
	s.learnEpochs(response.SystemEpochs)
	if response.IsRetired {
		if s.reporter.wasReplaying || response.NodeId != s.self.Id { // "zephyr init" may have set the ID meanwhile.
			return
		}
		if s.mayHaveLastCopy() {
			return
		}
		// The controller has yet to see the unreported replicas, for which it may readmit the ID.
		if s.reporter.changedRanges.Len() == 0 {
			s.retire("the cell's controller has replaced it")
		}
		return
	}
	if response.MayRebuild {
		s.retire("a data file is corrupt") // only now, when no range depends on the rest of the data
		return
	}
	if s.self.Id == 0 {
		s.adoptIdentity()
	}
	s.peers.LearnRoster(response.Roster)
	s.recovery.RecordRetiredHolders(response.RetiredHolderIds)
	s.changePositionHolders(response.PositionHolders)
	if version := response.Roster.GetVersion(); version >= s.reporter.membershipVersion { // A deposed controller may not know of a drain.
		s.reporter.membershipVersion, s.reporter.isDraining = version, response.RefusesLearners
		s.acceptsMigrations = response.Roster != nil && !response.RefusesMigrations
	}
	if response.RestoreVersion > s.reporter.publishedRestoreVersion {
		s.reporter.publishedRestoreVersion = response.RestoreVersion
		s.replicas.changed.Signal()
	}
	s.load.totalUsage = cmp.Or(response.Total, s.load.totalUsage)
	// The first response can predate the controller's knowledge of this store's old ID.
	// On a full or nearly full disk, the full replication waits for the space of the quarantined data.
	lacksSpace := s.disk.isFull || response.LacksRepairSpace
	isQuarantineNeeded := !response.IsFullyReplicated && (!response.IsFullyAvailable || !lacksSpace)
	if s.hasReachedController && !isQuarantineNeeded && !s.reporter.wasReplaying && !s.hasRemovedQuarantine {
		s.hasRemovedQuarantine = true
		s.removeQuarantinedData()
	}
	s.hasReachedController = true
}
