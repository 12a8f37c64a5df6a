package store

import (
	"cmp"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// This file connects the store to its member.Link, which exchanges heartbeats with the controller.

func (s *Store) fillHeartbeat(heartbeat *wire.Heartbeat, isFirst bool) {
	report := s.reporter.takeReport(isFirst)
	report.IsStopping, report.IsRecovering, report.IsBulkLoading = s.isStopping, !s.hasRecovered, s.uploads.IsActive()
	report.DiskCapacityBytes, report.DiskAvailableBytes = s.disk.capacityBytes, s.disk.availableBytes
	report.RefusesMigrations = !s.acceptsMigrations && !s.receiver.IsReceiving(s.isMigration)
	heartbeat.Store = report
}

func (s *Store) handleHeartbeatResponse(response *wire.HeartbeatResponse, _ time.Duration, _ time.Time) {
	if response.IsRetired {
		// The controller has yet to see the unreported replicas, for which it may readmit the ID.
		if s.reporter.changedRanges.Len() == 0 {
			s.retire("the cell's controller has replaced it")
		}
		return
	}
	if response.IsFullyReplicated && s.repairer.needsRebuild() {
		s.retire("a data file is corrupt") // only now, when no range depends on the rest of the data
		return
	}
	if s.self.Id == 0 {
		s.adoptIdentity()
	}
	s.peers.LearnRoster(response.Roster)
	s.acceptsMigrations = !response.RefusesMigrations
	s.load.totalUsage = cmp.Or(response.Total, s.load.totalUsage)
	// The first response can predate the controller's knowledge of this store's old ID.
	if s.hasReachedController && response.IsFullyReplicated && !s.hasRemovedQuarantine {
		s.hasRemovedQuarantine = true
		s.removeQuarantinedData()
	}
	s.hasReachedController = true
}
