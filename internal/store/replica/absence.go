package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A replica that restarts needs evidence from every voter that it may have formed a quorum with, so
// a dead store would block the next restart of any other. A leader therefore records a silent voter
// as absent in the descriptor, and clears that when the voter is back.
//
// Raft's configuration stays as it is. Candidates and leaders only ignore an absent voter's votes
// and acknowledgements, their own included, from the moment that the absence is in their log until
// they have applied its end. Both entries, and all between them, are thus committed without the
// voter, so the other voters' evidence is complete. Ignoring messages never makes Raft unsafe, and
// so a range can count the voter again as soon as another one is lost, which it could not do with a
// learner.
//
// The price: while a voter is absent, the range waits for a second one that goes down, even if the
// first returns. It waits until that store answers, with any disk, or an operator removes it.
// Stores with position holders need no evidence from a silent voter, so among them no absence is recorded.

// isIgnored reports whether the votes and acknowledgements of a replica must not reach Raft's count.
func (r *Replica) isIgnored(replicaID uint32) bool {
	if !r.mayHaveAbsentVoter() {
		return false
	}
	return r.log.isAbsent(r.GetDescriptor(), replicaID) && !r.log.needsAbsentVoters(r.GetDescriptor(), r.env.IsLost)
}

func (r *Replica) mayHaveAbsentVoter() bool { return r.index.hasAbsentVoter || len(r.log.changes) > 0 }

// updateAbsences proposes a descriptor that matches the voters' liveness.
func (l *Leader) updateAbsences() {
	r, peers := l.replica, l.replica.env.Peers
	if r.log.Commit < r.log.GetLastIndex() {
		r.raft.AdvanceCommit() // An absent voter counts if another has been lost since.
		r.handleRaftChanges()
	}
	if !r.index.hasAbsentVoter && r.areAllMembersLive() {
		return
	}
	d := r.GetDescriptor()
	// One change never both ends an absence and starts another. Until it is applied, both voters would
	// be ignored, and it could not commit.
	isOutdated := func(member *wire.Replica) bool { return member.IsAbsent && peers.IsLive(member.Store.Id) }
	if !slices.ContainsFunc(d.Replicas, isOutdated) {
		isOutdated = func(member *wire.Replica) bool {
			return routing.IsVoter(member) && !member.IsAbsent && peers.HasExceededAbsenceTimeout(member.Store.Id) && r.hasVoterWithoutHolders()
		}
	}
	// A frozen range must stay in the generation that its merge names.
	if !slices.ContainsFunc(d.Replicas, isOutdated) || d.FrozenFor != nil || !r.HasLiveQuorum() || !l.CanPropose() {
		return
	}
	next := l.newDescriptor()
	for _, member := range next.Replicas {
		member.IsAbsent = member.IsAbsent != isOutdated(member)
	}
	l.proposeChange(rpc.IncomingCall{}, &wire.Change{Range: next})
}

// HandleAbsenceTimeout lets a leader record the absence of the store with storeID.
func (r *Replica) HandleAbsenceTimeout(storeID uint32) Actions {
	if r.leader != nil && routing.FindReplicaOnStore(r.GetDescriptor(), storeID) != nil {
		r.wake()
	}
	return r.getActions()
}

// ListBlockingVoters returns the stores that are down while the range has a live quorum only if it
// counts absent voters.
func (r *Replica) ListBlockingVoters() (stores []*wire.Member) {
	if !r.mayHaveAbsentVoter() {
		return nil
	}
	for d := range r.log.listDescriptors(r.GetDescriptor()) {
		if !slices.ContainsFunc(d.Replicas, (*wire.Replica).GetIsAbsent) || !routing.HasQuorum(d, r.isLive) ||
			routing.HasQuorum(d, func(member *wire.Replica) bool { return r.isLive(member) && !member.IsAbsent }) {
			continue
		}
		for _, member := range d.Replicas {
			if routing.IsVoter(member) && !member.IsAbsent && !r.isLive(member) && member.Store.Id != r.storeID {
				stores = append(stores, member.Store)
			}
		}
	}
	return stores
}
