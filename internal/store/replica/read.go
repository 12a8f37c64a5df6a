package replica

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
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

// IsWorthApplyingAtOnce reports whether a read at a follower is likely to wait for committed entries of byteCount bytes.
func (r *Replica) IsWorthApplyingAtOnce(byteCount int) bool {
	return byteCount >= batching.MinEagerBytes && !routing.IsSystem(r.GetSummary())
}

// AwaitCommit reports that a read waits for the entry at index. A follower normally learns of a commit
// with the next append or heartbeat, so it asks the leader for a notice of this one.
func (r *Replica) AwaitCommit(index uint64) Actions {
	r.wake()
	if r.leader == nil && r.leaderID != 0 && index > max(r.log.Commit, r.awaitedIndex) {
		r.awaitedIndex = index
		r.outbox.add(SendNotice{r.getStoreID(r.leaderID), &wire.RaftMessage{RangeId: r.GetRangeID(), From: r.id, To: r.leaderID, AwaitedIndex: index}})
	}
	return r.getActions()
}

// commitWaiter is a follower that has asked to be told when the commit index reaches index.
type commitWaiter struct {
	replicaID uint32
	index     uint64
}

func (l *Leader) addCommitWaiter(waiter commitWaiter) {
	if waiter.index <= l.replica.log.GetLastIndex() {
		l.commitWaiters = append(l.commitWaiters, waiter)
		l.sendCommitNotices()
	}
}

// sendCommitNotices sends an append without entries to each waiter whose index is committed. A
// heartbeat could carry the commit index only up to the follower's last acknowledgement.
func (l *Leader) sendCommitNotices() {
	log, remaining := &l.replica.log, l.commitWaiters[:0]
	for _, waiter := range l.commitWaiters {
		if waiter.index > log.Commit {
			remaining = append(remaining, waiter)
		} else {
			l.replica.raft.SendCommit(waiter.replicaID)
		}
	}
	l.commitWaiters = remaining
}
