package store

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/store/exporter"
)

func (s *Store) handleExportPart(c call, r *localReplica, request *zephyrv1.ExportPartRequest) {
	s.awaitCurrentState(c, r, func() {
		s.exporter.Export(c, request, exporter.Source{ClusterID: s.loop.GetIdentity().ClusterID, State: r.GetState(), IsStopped: r.IsStopped})
	})
}
