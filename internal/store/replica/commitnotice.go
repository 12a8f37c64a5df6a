package replica

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// A follower normally learns of a commit with the next append or heartbeat, which costs nothing. A read that waits
// there needs it sooner, so the follower asks for a commit notice. Each such request is a packet of its own in both
// directions. So the leader then sends notices unasked for a while, which share the packets of a round, and promises
// them in its appends. A lost notice costs only time.

// commitNoticePeriod is how long after a follower's request the leader promises notices.
const commitNoticePeriod = 10 * time.Second

// commitNotices is what a leader owes its followers.
type commitNotices struct {
	// seenIndex is the commit index at the last call of sendCommitNotices.
	seenIndex uint64
	// promisedIndex is the last entry whose commit all followers are told of.
	promisedIndex uint64
	// Entries that are proposed before periodEnd raise promisedIndex.
	periodEnd time.Duration
	waiters   []commitWaiter
}

// commitWaiter is a follower that has asked to be told when the commit index reaches index.
type commitWaiter struct {
	replicaID uint32
	index     uint64
}

// IsWorthApplyingAtOnce reports whether a read at a follower is likely to wait for committed entries of byteCount bytes.
func (r *Replica) IsWorthApplyingAtOnce(byteCount int) bool {
	return byteCount >= batching.MinEagerBytes && !routing.IsSystem(r.GetSummary())
}

// AwaitCommit reports that a read waits for the entry at index.
func (r *Replica) AwaitCommit(index uint64) Actions {
	r.wake()
	if r.leader == nil && r.leaderID != 0 && index > max(r.log.Commit, r.awaitedIndex) {
		r.awaitedIndex = index
		r.outbox.add(SendNotice{r.getStoreID(r.leaderID), &wire.RaftMessage{RangeId: r.GetRangeID(), From: r.id, To: r.leaderID, AwaitedIndex: index}})
	}
	return r.getActions()
}

func (l *Leader) addCommitWaiter(waiter commitWaiter) {
	if waiter.index <= l.replica.log.GetLastIndex() {
		l.notices.waiters, l.notices.periodEnd = append(l.notices.waiters, waiter), l.replica.env.Clock.Now()+commitNoticePeriod
		l.sendCommitNotices()
	}
}

// promiseCommitNotice precedes the proposal of an entry of byteCount bytes.
func (l *Leader) promiseCommitNotice(byteCount int) {
	if r := l.replica; r.IsWorthApplyingAtOnce(byteCount) || r.env.Clock.Now() < l.notices.periodEnd {
		l.notices.promisedIndex = r.log.GetLastIndex() + 1
	}
}

// markCommitNotices completes a message of the leader.
func (l *Leader) markCommitNotices(action *Send) {
	message, isSupported := &action.Message, l.replica.env.ClusterVersion >= clusterversion.V5
	message.IsCommitNotice = message.IsCommitNotice && isSupported
	lastIndex := message.Position.Index() + uint64(len(message.Entries))
	action.PromisesCommitNotice = isSupported && len(message.Entries) > 0 && message.Commit < lastIndex && lastIndex <= l.notices.promisedIndex
}

// sendCommitNotices tells the followers of a commit that may change the descriptor, that is promised, or that one has
// asked for. A heartbeat could carry the commit index only up to the follower's last acknowledgement.
func (l *Leader) sendCommitNotices() {
	r, notices, isSentToAll := l.replica, &l.notices, true
	switch {
	case r.log.Commit == notices.seenIndex:
		isSentToAll = false
	case l.phase == phaseElected || l.adminEntry != nil:
		r.raft.BroadcastCommit()
	case notices.seenIndex < notices.promisedIndex:
		r.raft.SendCommitNotice(0)
	default:
		isSentToAll = false
	}
	notices.seenIndex = r.log.Commit
	remaining := notices.waiters[:0]
	for _, waiter := range notices.waiters {
		if waiter.index > r.log.Commit {
			remaining = append(remaining, waiter)
		} else if !isSentToAll {
			r.raft.SendCommitNotice(waiter.replicaID)
		}
	}
	notices.waiters = remaining
}
