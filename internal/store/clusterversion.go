package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// adoptClusterVersion persists version if it is above the store's, and reports whether the store has it now.
// It precedes the entries and snapshots of a store with that version, so that no directory that an
// earlier release accepts has data that the release cannot read. It blocks the loop once per upgrade.
func (s *Store) adoptClusterVersion(version clusterversion.Version) (isAdopted bool) {
	if version <= s.replicaEnvironment.ClusterVersion {
		return true
	}
	if err := s.config.Identity.RaiseClusterVersion(version); err != nil {
		s.logger.Error("cannot persist the cluster version", "version", version, "error", err)
		return false
	}
	s.adoptIdentity()
	s.publishClusterVersion()
	return true
}

// publishClusterVersion passes the persisted cluster version to the replicas.
func (s *Store) publishClusterVersion() {
	if version := s.config.Identity.GetClusterVersion(); version > s.replicaEnvironment.ClusterVersion {
		s.logger.Info("raised the cluster version", "version", version)
		s.markDataDirectory()
		s.replicaEnvironment.ClusterVersion = version
		for _, r := range s.replicas.list() {
			r.execute(r.HandleClusterVersionChange())
		}
	}
}

func (s *Store) handleSnapshotOffer(c call, offer *wire.OfferSnapshot) {
	if version := clusterversion.GetRangeVersion(offer.GetState().GetRange()); !s.adoptClusterVersion(version) {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "store %d cannot persist cluster version %d", s.self.Id, version)
		return
	}
	s.receiver.HandleOffer(c, offer)
}

// handleUnknownEntry stops the application of a replica's log. The replica keeps its log and its vote, and the
// store its other replicas. It continues after an upgrade, or from a snapshot that this release can read.
func (s *Store) handleUnknownEntry(task *applyTask) {
	s.logger.Error("a replica has stopped at an entry of a later release", "range", task.replica.GetRangeID(), "error", task.unknownEntryError)
	if task.absorbed != nil {
		s.restartReplica(task.absorbed)
	}
	s.abandonLogApplication(task.replica)
}
