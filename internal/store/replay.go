package store

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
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

// mayReplay reports whether the replay of a split may yet create a replica of the range with a log.
func (s *replicaSet) mayReplay(rangeID uint64) bool {
	for id := range s.recoveredLogs {
		if id.RangeID == rangeID && id.ReplicaID > s.tombstones[rangeID] {
			return s.mayClaimRecoveredLog()
		}
	}
	return false
}

// hasUnclaimedChildLog reports whether an unapplied split of r creates a range that has a recovered log.
func (s *replicaSet) hasUnclaimedChildLog(r *localReplica) bool {
	for _, entry := range r.GetLog().GetEntriesAfter(r.GetApplied().Index()) {
		if !replica.IsAdminEntry(entry) {
			continue
		}
		for _, child := range replica.MustDecodeCommand(entry).GetChange().GetChildren() {
			if s.mayReplay(child.RangeId) {
				return true
			}
		}
	}
	return false
}

// mayClaimRecoveredLog reports whether a recovered log may still get a replica. Once every replica has
// applied what it had committed before the boot, the remaining logs are those of dead replicas.
func (s *replicaSet) mayClaimRecoveredLog() bool {
	return len(s.listUnreplayed()) > 0 && len(s.recoveredLogs) > 0
}

// dropDeadLogs releases the recovered logs once no replica can claim them.
func (s *replicaSet) dropDeadLogs() {
	if !s.mayClaimRecoveredLog() {
		s.recoveredLogs = nil
	}
}
