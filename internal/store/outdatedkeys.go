package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// discardOutdatedKeys deletes the keys of the replicas that a snapshot with state offered would replace, because
// the disk has no space for both. The replicas keep their IDs, votes and logs, and wait for a snapshot.
//
// It requires what an install does, and that the log lacks the snapshot's position. A majority has then
// committed that position without this store, so each of its members has all that these keys contain. A
// replica without keys acknowledges no entries, so it is never part of such a majority.
func (s *Store) discardOutdatedKeys(offered *wire.RangeState) {
	outdated := slices.DeleteFunc(s.replicas.findOverlapping(offered.Range), func(r *localReplica) bool { return r.lacksKeys })
	isNeeded := func(r *localReplica) bool {
		return r.IsStopped() || r.GetRangeID() == offered.Range.RangeId && r.GetLog().Contains(routing.Position(offered.AppliedPosition))
	}
	if len(outdated) == 0 || routing.IsSystem(offered.Range) || s.replicas.isReplaying() || slices.ContainsFunc(outdated, isNeeded) ||
		s.checkInstall(offered) != nil {
		return
	}
	s.logger.Warn("discarding outdated keys, because the disk has no space for their snapshot", "range", offered.Range.RangeId)
	for _, r := range outdated {
		r.stop()
	}
	states := make([]*wire.RangeState, len(outdated))
	s.workers.MustRun("discard outdated keys", func() error {
		batch := s.machine.NewBatch()
		for index, r := range outdated {
			states[index] = batch.DiscardKeys(r.GetState())
		}
		return batch.Commit()
	}, func() {
		for index, r := range outdated {
			s.forgetReplica(r, 0)
			s.continueReplica(r, states[index])
			s.compactor.scheduleCompaction(r, 0)
		}
	})
}
