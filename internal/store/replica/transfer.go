package replica

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

const (
	// blockedGateTicks is how long the commit gate may stay blocked while another store could open it.
	blockedGateTicks = 20
	// stalledReplicationTicks is how long an entry may lack a quorum of live followers. It exceeds the
	// time after which a connection that is still carrying one entry is closed.
	stalledReplicationTicks = int(10 * time.Second / TickInterval)
	// maxSuccessorBacklog is the number of unapplied entries above which a follower is handed
	// leadership only as a last resort. Writes would wait until it had applied them all.
	maxSuccessorBacklog = 48
)

// blockedGateTimer counts the ticks for which the commit gate stays at witnessedIndex. limitTicks backs off.
type blockedGateTimer struct {
	witnessedIndex    uint64
	ticks, limitTicks int
}

// replicationTimer counts the ticks for which no quorum has the entry after commitIndex.
type replicationTimer struct {
	commitIndex uint64
	ticks       int
}

// TransferTo starts to pass the leadership to successor, unless a transfer is in progress.
func (l *Leader) TransferTo(successor *wire.Replica) Actions {
	r := l.replica
	if r.raft.CanPropose() {
		r.raft.TransferLeadership(successor.Id)
		r.wake()
	}
	return r.getActions()
}

// transferIfGateIsBlocked passes leadership to a follower that reaches the witnesses when this
// store does not. An orderly transfer would wait for the last entry to commit.
func (l *Leader) transferIfGateIsBlocked() {
	r, timer := l.replica, &l.blockedGate
	var successor *wire.Replica
	if l.witnessedIndex < r.log.GetLastIndex() && l.witnessedIndex == timer.witnessedIndex && !r.needsDeadVoter() {
		successor = l.findBestFollower(l.reachesWitnessQuorum)
	}
	timer.witnessedIndex = l.witnessedIndex
	if successor == nil {
		timer.ticks = 0
		return
	}
	timer.ticks++
	if timer.ticks >= timer.limitTicks {
		timer.ticks, timer.limitTicks = 0, min(2*timer.limitTicks, 16*blockedGateTicks)
		r.raft.SendTimeoutNow(successor.Id)
	}
}

// resignIfReplicationIsStalled lets the followers elect one of them if they answer heartbeats and
// receive no entries, as behind a link that drops large packets.
func (l *Leader) resignIfReplicationIsStalled() {
	r, timer := l.replica, &l.stalledReplication
	if commit := r.log.Commit; commit != timer.commitIndex || commit == r.log.GetLastIndex() || !l.isAwaitingLiveFollowers() {
		*timer = replicationTimer{commitIndex: commit}
		return
	}
	timer.ticks++
	if timer.ticks >= stalledReplicationTicks {
		timer.ticks = 0
		if successor := l.findBestFollower(func(member *wire.Replica) bool { return !r.env.Peers.IsDegraded(member.Store.Id) }); successor != nil {
			r.env.OnReplicationStall()
			r.raft.RequestTakeover(successor.Id)
		}
	}
}

// isAwaitingLiveFollowers reports whether no quorum has an uncommitted entry, although the followers that
// could take one are a quorum.
func (l *Leader) isAwaitingLiveFollowers() bool {
	r, d := l.replica, l.replica.GetDescriptor()
	return !routing.HasQuorum(d, func(member *wire.Replica) bool { return r.raft.GetMatchIndex(member.Id) > r.log.Commit }) &&
		routing.HasQuorum(d, func(member *wire.Replica) bool {
			return member.Id != r.id && r.isLive(member) && !l.hasApplyBacklog(member)
		})
}

// ChooseSuccessor returns a follower that has the log, or nil. It prefers one that reaches the witnesses, then one
// without a backlog, which can take over at once, and then the one on preferredStoreID.
func (l *Leader) ChooseSuccessor(preferredStoreID uint32) *wire.Replica {
	choose := func(isEligible func(member *wire.Replica) bool) *wire.Replica {
		return cmp.Or(
			l.findBestFollower(func(member *wire.Replica) bool {
				return member.Store.Id == preferredStoreID && isEligible(member) && l.canSucceedNow(member)
			}),
			l.findBestFollower(func(member *wire.Replica) bool { return isEligible(member) && l.canSucceedNow(member) }),
			l.findBestFollower(func(member *wire.Replica) bool { return isEligible(member) && l.canSucceed(member) }),
		)
	}
	return cmp.Or(choose(l.canOpenGate), choose(func(*wire.Replica) bool { return true }))
}

// ChooseHealthySuccessor returns a follower that would lead better than a degraded store, or nil.
func (l *Leader) ChooseHealthySuccessor() *wire.Replica {
	r := l.replica
	return l.findBestFollower(func(member *wire.Replica) bool {
		return l.canSucceedNow(member) && !r.env.Peers.IsDegraded(member.Store.Id) && l.canOpenGate(member)
	})
}

// canOpenGate is false for a successor that would block the writes and then hand the range back.
func (l *Leader) canOpenGate(member *wire.Replica) bool {
	return len(l.replica.GetSummary().Witnesses) == 0 || l.reachesWitnessQuorum(member)
}

// findBestFollower returns the eligible live voter with the longest log, or nil.
func (l *Leader) findBestFollower(isEligible func(member *wire.Replica) bool) (best *wire.Replica) {
	r := l.replica
	for _, member := range r.GetDescriptor().Replicas {
		if member.Id == r.id || member.Role == roleLearner || !r.env.Peers.CanLead(member.Store.Id) || !isEligible(member) {
			continue
		}
		if best == nil || r.raft.GetMatchIndex(member.Id) > r.raft.GetMatchIndex(best.Id) {
			best = member
		}
	}
	return best
}

func (l *Leader) reachesWitnessQuorum(member *wire.Replica) bool {
	return l.replica.env.Peers.ReachesWitnessQuorum(member.Store.Id, recovery.GetWitnesses(l.replica.GetDescriptor()))
}

func (l *Leader) canSucceedNow(member *wire.Replica) bool {
	return l.canSucceed(member) && !l.hasApplyBacklog(member)
}

func (l *Leader) canSucceed(member *wire.Replica) bool {
	return member.Role != roleOutgoing && l.isCaughtUp(member)
}

// isCaughtUp reports whether member can reach the end of the log within about a round trip.
func (l *Leader) isCaughtUp(member *wire.Replica) bool {
	const maxLagEntries = 16
	index := l.replica.raft.GetMatchIndex(member.Id)
	return index > 0 && index+maxLagEntries >= l.replica.log.Commit && l.replica.isLive(member)
}

func (l *Leader) recordApplyBacklog(replicaID uint32, unappliedCount uint64) {
	switch {
	case unappliedCount <= maxSuccessorBacklog:
		delete(l.applyBacklogs, replicaID)
	case l.applyBacklogs == nil:
		l.applyBacklogs = map[uint32]uint64{replicaID: unappliedCount}
	default:
		l.applyBacklogs[replicaID] = unappliedCount
	}
}

func (l *Leader) hasApplyBacklog(member *wire.Replica) bool { return l.applyBacklogs[member.Id] > 0 }

// HasBackloggedFollower reports whether a live follower has many committed entries yet to apply.
func (l *Leader) HasBackloggedFollower() bool {
	return slices.ContainsFunc(l.replica.GetDescriptor().Replicas, func(member *wire.Replica) bool {
		return l.hasApplyBacklog(member) && l.replica.isLive(member)
	})
}
