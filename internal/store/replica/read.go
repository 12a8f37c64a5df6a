package replica

import (
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// ReadRound is what a ReadIndex round confirms.
type ReadRound struct {
	// CommitIndex covers every write that was acknowledged before the round started.
	CommitIndex uint64
	// LastPosition was the end of the log when the round started.
	LastPosition routing.Position
}

// CanStartReadRound reports whether the leader is established and no round is in progress.
func (l *Leader) CanStartReadRound() bool {
	return l.phase == phaseEstablished && l.readRound == ReadRound{}
}

// StartReadRound asks the followers to confirm the term. It requires CanStartReadRound.
func (l *Leader) StartReadRound() Actions {
	r := l.replica
	l.readRound = ReadRound{CommitIndex: r.log.Commit, LastPosition: r.log.GetLastPosition()}
	r.raft.StartReadRound()
	// A round leaves nothing to replicate, so it does not reset idleTicks. Otherwise the witnesses'
	// lease renewals would keep the system range sending heartbeats at every tick.
	r.endQuiescence()
	return r.getActions()
}

func (l *Leader) finishReadRound() {
	if l.readRound != (ReadRound{}) && l.replica.raft.IsReadRoundConfirmed() {
		l.replica.outbox.add(FinishReadRound{l.readRound})
		l.readRound = ReadRound{}
	}
}

// IsTrailing reports whether the replica follows a leader that will apply position much sooner.
func (r *Replica) IsTrailing(position routing.Position) bool {
	return r.leader == nil && r.leaderID != 0 && (r.log.GetLastPosition() < position || r.HasApplyBacklog())
}
