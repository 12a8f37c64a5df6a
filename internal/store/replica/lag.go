package replica

import (
	"math"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// maxVoterLag is the age of a committed entry from which a voter that lacks it could not replace another in a majority
// without an outage. The lag is noticed within twice that.
const maxVoterLag = time.Second

// lagTimer finds the entries that have been committed for maxVoterLag.
type lagTimer struct {
	// dueIndex was committed at least maxVoterLag before sampledAt, and sampledIndex at sampledAt.
	dueIndex, sampledIndex uint64
	sampledAt              time.Duration
}

func (t *lagTimer) advance(commitIndex uint64, now time.Duration) {
	if now-t.sampledAt >= maxVoterLag {
		*t = lagTimer{dueIndex: t.sampledIndex, sampledIndex: commitIndex, sampledAt: now}
	}
}

func (l *Leader) isVotingFollower(member *wire.Replica) bool {
	return member.Id != l.replica.id && member.Role != roleLearner
}

// HasLaggingVoter reports whether a voter, running or not, lacks an entry that has been committed for maxVoterLag.
func (l *Leader) HasLaggingVoter() bool {
	r := l.replica
	return r.raft.GetReplicatedIndex() < l.lag.dueIndex && slices.ContainsFunc(r.GetDescriptor().Replicas, func(member *wire.Replica) bool {
		return l.isVotingFollower(member) && r.raft.GetMatchIndex(member.Id) < l.lag.dueIndex
	})
}

// AppendLaggingStoreIDs adds the stores, unless storeIDs has them, whose running voter is too far behind to replace another
// in a majority. It serves a planned stop, so unlike HasLaggingVoter it does not wait for a large lag to last.
func (l *Leader) AppendLaggingStoreIDs(storeIDs []uint32) []uint32 {
	const maxLagEntries = 1024
	r := l.replica
	isLagging := func(index uint64) bool {
		return index < l.lag.dueIndex || index+maxLagEntries < r.log.Commit || index < r.log.GetBase().Index()
	}
	if !isLagging(r.raft.GetReplicatedIndex()) { // This needs no descriptor.
		return storeIDs
	}
	for _, member := range r.GetDescriptor().Replicas {
		if isLagging(r.raft.GetMatchIndex(member.Id)) && l.isVotingFollower(member) && r.isLive(member) && !slices.Contains(storeIDs, member.Store.Id) {
			storeIDs = append(storeIDs, member.Store.Id)
		}
	}
	return storeIDs
}

// Lag is the size of the entries that a voter lacks.
type Lag struct {
	// CommittedBytes is math.MaxInt32 if the voter needs a snapshot.
	CommittedBytes, UncommittedBytes int
}

// VisitLags passes visit the store and the lag of each running voter that lacks committed entries.
func (l *Leader) VisitLags(visit func(storeID uint32, lag Lag)) {
	r := l.replica
	if r.raft.GetReplicatedIndex() >= r.log.Commit {
		return
	}
	for _, member := range r.GetDescriptor().Replicas {
		switch index := r.raft.GetMatchIndex(member.Id); {
		case index >= r.log.Commit || !l.isVotingFollower(member) || !r.isLive(member):
		case index == 0 && l.lag.dueIndex == 0: // Its first response in this term may be on its way.
		case index < r.log.GetBase().Index():
			visit(member.Store.Id, Lag{CommittedBytes: math.MaxInt32})
		default:
			visit(member.Store.Id, Lag{r.log.CountCommittedBytes(index), r.log.CountBytes() - r.log.CountCommittedBytes(0)})
		}
	}
}
