package replica

import (
	"math"
	"time"
)

// maxLearnerLag covers two syncs of a disk that does not count as stalled. The promotion of a majority
// of learners delays the next commit by their lag.
const maxLearnerLag = 2 * time.Second

// catchUpTimer measures the lag of a move's learners in rounds. A round ends once all of them have
// the entry that was committed at its start.
type catchUpTimer struct {
	targetIndex uint64
	startedAt   time.Duration
	// previousLag is the duration of the last round, or 0.
	previousLag time.Duration
}

// hasConverged reports whether a round has just ended within maxLearnerLag, and was no shorter than the one before it.
func (t *catchUpTimer) hasConverged(matchIndex, commitIndex uint64, now time.Duration) bool {
	if matchIndex < t.targetIndex {
		return false
	}
	var lag time.Duration
	if t.targetIndex > 0 {
		lag = now - t.startedAt
	}
	hasConverged := t.previousLag > 0 && t.previousLag <= lag && lag <= maxLearnerLag
	*t = catchUpTimer{targetIndex: commitIndex, startedAt: now, previousLag: lag}
	return hasConverged
}

// mayPromoteLearners reports whether waiting would bring the learners no closer. One that follows a busy range
// stays behind by its latency times the rate of entries. It requires a move in progress.
func (l *Leader) mayPromoteLearners() bool {
	r, matchIndex, areCaughtUp := l.replica, uint64(math.MaxUint64), true
	for _, member := range r.GetDescriptor().Replicas {
		if member.Role != roleLearner {
			continue
		}
		if !r.isLive(member) {
			return false
		}
		matchIndex, areCaughtUp = min(matchIndex, r.raft.GetMatchIndex(member.Id)), areCaughtUp && l.isCaughtUp(member)
	}
	return areCaughtUp || l.reconfiguration.catchUp.hasConverged(matchIndex, r.log.Commit, r.env.Clock.Now())
}
