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

// stallCause says why a leader's next entry does not commit, if another leader could commit it.
type stallCause uint8

const (
	stallNone stallCause = iota
	// stallFollowers means that followers answer heartbeats and receive no entries, as behind a link that drops large packets.
	stallFollowers
	// stallWitnesses means that a follower reaches the witnesses, and this store does not.
	stallWitnesses
	// stallHolders means that the store reaches neither every voter nor its position holders. The other voters may
	// reach both each other and theirs. One that does not reach its holders ignores the request.
	stallHolders
)

// commitTimer counts the ticks for which the commit index stays at commitIndex for one cause.
type commitTimer struct {
	commitIndex uint64
	cause       stallCause
	ticks       int
	// gateLimitTicks applies to stallWitnesses, and backs off.
	gateLimitTicks int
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

// transferIfCommitIsStalled passes the leadership on without commit progress. An orderly transfer would wait for the last entry to commit.
func (l *Leader) transferIfCommitIsStalled() {
	r, timer := l.replica, &l.commitTimer
	cause, successor := l.findStallCause()
	if cause != timer.cause || r.log.Commit != timer.commitIndex || successor == nil {
		timer.commitIndex, timer.cause, timer.ticks = r.log.Commit, cause, 0
	}
	if successor == nil {
		return
	}
	timer.ticks++
	switch {
	case cause == stallFollowers && timer.ticks >= stalledReplicationTicks:
		timer.ticks = 0
		r.env.OnReplicationStall()
		r.raft.RequestTakeover(successor.Id)
	case cause == stallWitnesses && timer.ticks >= timer.gateLimitTicks:
		timer.ticks, timer.gateLimitTicks = 0, min(2*timer.gateLimitTicks, 16*blockedGateTicks)
		r.raft.SendTimeoutNow(successor.Id)
	case cause == stallHolders && timer.ticks >= unprotectedTicks:
		timer.ticks = 0
		r.raft.SendTimeoutNow(successor.Id)
	}
}

// findStallCause also returns the follower that should lead instead, or nil.
func (l *Leader) findStallCause() (stallCause, *wire.Replica) {
	r := l.replica
	if r.log.Commit == r.log.GetLastIndex() {
		return stallNone, nil
	}
	if l.isAwaitingLiveFollowers() {
		return stallFollowers, l.findBestFollower(func(member *wire.Replica) bool { return !r.env.Peers.IsDegraded(member.Store.Id) })
	}
	if l.witnessedIndex <= r.log.Commit && !r.needsDeadVoter() {
		if successor := l.findBestFollower(l.reachesWitnessQuorum); successor != nil {
			return stallWitnesses, successor
		}
	}
	if !r.canWinElection() {
		return stallHolders, l.findBestFollower(func(*wire.Replica) bool { return true })
	}
	return stallNone, nil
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
