package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// A follower normally learns of a commit with the next append or heartbeat. If a read waits for
// that commit, the follower asks the leader to tell it at once.

// requestCommitNotice asks for a notice of the commit of index, unless one has been requested.
func (r *replica) requestCommitNotice(index uint64) {
	if r.leader == nil && r.leaderID != 0 && index > max(r.log.Commit, r.awaitedIndex) {
		r.awaitedIndex = index
		r.store.peers.SendNotice(r.getStoreID(r.leaderID), &wire.RaftMessage{RangeId: r.getRangeID(), From: r.id, To: r.leaderID, AwaitedIndex: index})
	}
}

// commitWaiter is a follower that has asked to be told when the commit index reaches index.
type commitWaiter struct {
	replicaID uint32
	index     uint64
}

func (l *leadership) addCommitWaiter(waiter commitWaiter) {
	if waiter.index <= l.replica.log.GetLastIndex() {
		l.commitWaiters = append(l.commitWaiters, waiter)
		l.sendCommitNotices()
	}
}

// sendCommitNotices sends an append without entries to each waiter whose index is committed. A
// heartbeat could carry the commit index only up to the follower's last acknowledgement.
func (l *leadership) sendCommitNotices() {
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
