package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// A store boots with the state of its last flush, and replays the entries that it had committed since.
// Until that has ended, its replicas and their descriptors say nothing about what its disk holds: a
// range may be missing because its split is not replayed, and a frozen replica may look abandoned
// because the range that absorbs it does not exist yet.

// isReplaying reports whether a replica is still applying entries that it had committed before the
// boot. Meanwhile the store must delete nothing because of its list of replicas, and must not report
// that list as complete. A replica that needs a snapshot replays no further, and does not count.
func (s *replicaSet) isReplaying() bool {
	return slices.ContainsFunc(s.listUnreplayed(), func(r *localReplica) bool { return !r.NeedsSnapshot() })
}

// trackReplay records that r had committed the entries up to replayIndex before the boot.
func (s *replicaSet) trackReplay(r *localReplica, replayIndex uint64) {
	if r.replayIndex = replayIndex; !r.hasEndedReplay() {
		s.replaying = append(s.replaying, r)
	}
}

func (r *localReplica) hasEndedReplay() bool {
	return r.IsStopped() || r.GetApplied().Index() >= r.replayIndex
}

func (s *replicaSet) listUnreplayed() []*localReplica {
	s.replaying = slices.DeleteFunc(s.replaying, (*localReplica).hasEndedReplay)
	return s.replaying
}

func (s *replicaSet) claimRecoveredLog(id raftlog.GroupID) *raftlog.Recovered {
	recovered := s.recoveredLogs[id]
	delete(s.recoveredLogs, id)
	return recovered
}

// hasUnclaimedLog reports whether the store may have voted or acknowledged entries in a range of which it
// has no replica. The split that creates it is not replayed yet, or a snapshot or removal of the parent has
// skipped that split. In the second case a snapshot of the range continues the log.
func (s *replicaSet) hasUnclaimedLog(rangeID uint64) bool {
	for id := range s.recoveredLogs {
		if id.RangeID == rangeID && !s.isLogDead(id) {
			return true
		}
	}
	return false
}

// isLogDead reports whether the replica of an unclaimed log has been destroyed or succeeded by another.
func (s *replicaSet) isLogDead(id raftlog.GroupID) bool {
	r := s.get(id.RangeID)
	return id.ReplicaID <= s.tombstones[id.RangeID] || r != nil && r.GetID() >= id.ReplicaID
}

// listUnclaimedLogs returns the IDs of the logs that a checkpoint must keep, in ascending order.
func (s *replicaSet) listUnclaimedLogs() []raftlog.GroupID {
	return slices.SortedFunc(maps.Keys(s.recoveredLogs), func(a, b raftlog.GroupID) int {
		return cmp.Or(cmp.Compare(a.RangeID, b.RangeID), cmp.Compare(a.ReplicaID, b.ReplicaID))
	})
}

// mayClaimRecoveredLog reports whether a replay may still give a recovered log its replica.
func (s *replicaSet) mayClaimRecoveredLog() bool {
	return s.isReplaying() && len(s.recoveredLogs) > 0
}

// dropDeadLogs releases the recovered logs that no replica can claim.
func (s *replicaSet) dropDeadLogs() {
	if !s.mayClaimRecoveredLog() {
		maps.DeleteFunc(s.recoveredLogs, func(id raftlog.GroupID, _ *raftlog.Recovered) bool { return s.isLogDead(id) })
	}
}
