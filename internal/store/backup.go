package store

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/exporter"
)

// handleExportPart starts the export once a ReadIndex round has shown that the replica has applied
// every acknowledged write.
func (s *Store) handleExportPart(c call, r *localReplica, request *zephyrv1.ExportPartRequest) {
	if r.leader == nil || r.leader.readIndex.isFull() {
		s.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
		return
	}
	s.confirmer.confirm(r.leader, func(round confirmation) {
		s.replicas.changed.Wait(c.Deadline, func() bool { return r.IsStopped() || r.GetApplied().Index() >= round.CommitIndex }, func(isInTime bool) {
			if !round.isConfirmed() || !isInTime || r.IsStopped() {
				s.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
				return
			}
			s.exporter.Export(c, request, exporter.Source{ClusterID: s.loop.GetIdentity().ClusterID, State: r.GetState(), IsStopped: r.IsStopped})
		})
	})
}
