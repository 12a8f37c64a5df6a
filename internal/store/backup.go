package store

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/exporter"
)

func (s *Store) handleExportPart(c call, r *localReplica, request *zephyrv1.ExportPartRequest) {
	s.awaitCurrentState(c, r, func() {
		if r.GetDescriptor().RestoringCell != 0 { // The backup would supersede the keys that the range has yet to load.
			c.Fail(wire.Code_CODE_UNAVAILABLE, "%v", routing.ErrRestoring)
			return
		}
		s.exporter.Export(c, request, exporter.Source{ClusterID: s.loop.GetIdentity().ClusterID, State: r.GetState(), IsStopped: r.IsStopped})
	})
}

// findLedRange is restorer.Config.FindLedRange.
func (s *Store) findLedRange(key []byte) (rangeID uint64, self *wire.Member) {
	if r := s.replicas.findByKey(key); r != nil && r.leader != nil {
		rangeID = r.GetRangeID()
	}
	return rangeID, s.self
}
