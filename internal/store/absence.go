package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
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

// isIgnored reports whether the votes and acknowledgements of a replica must not reach Raft's count.
func (r *replica) isIgnored(replicaID uint32) bool {
	if !r.mayHaveAbsentVoter() {
		return false
	}
	isAbsent := false
	for d := range r.log.listDescriptors(r.descriptor()) {
		isAbsent = isAbsent || routing.FindReplica(d, replicaID).GetIsAbsent()
	}
	return isAbsent && !r.hasLostVoter()
}

func (r *replica) mayHaveAbsentVoter() bool { return r.index.hasAbsentVoter || len(r.log.changes) > 0 }

func (r *replica) hasLostVoter() bool {
	for d := range r.log.listDescriptors(r.descriptor()) {
		if routing.HasLostVoter(d, r.store.recovery.IsLost) {
			return true
		}
	}
	return false
}

// updateAbsences proposes a descriptor that matches the voters' liveness.
func (l *leadership) updateAbsences() {
	r, peers := l.replica, l.replica.store.peers
	if r.log.Commit < r.log.GetLastIndex() {
		r.raft.AdvanceCommit() // An absent voter counts if another has been lost since.
		r.handleRaftChanges()
	}
	if !r.index.hasAbsentVoter && r.areAllMembersLive() {
		return
	}
	d := r.descriptor()
	// One change never both ends an absence and starts another. Until it is applied, both voters would
	// be ignored, and it could not commit.
	isOutdated := func(member *wire.Replica) bool { return member.IsAbsent && peers.IsLive(member.Store.Id) }
	if !slices.ContainsFunc(d.Replicas, isOutdated) {
		isOutdated = func(member *wire.Replica) bool {
			return routing.IsVoter(member) && !member.IsAbsent && peers.IsLongDown(member.Store.Id)
		}
	}
	// A frozen range must stay in the generation that its merge names.
	if !slices.ContainsFunc(d.Replicas, isOutdated) || d.FrozenFor != nil || !r.hasLiveQuorum() || !l.canPropose() {
		return
	}
	next := l.newDescriptor()
	for _, member := range next.Replicas {
		member.IsAbsent = member.IsAbsent != isOutdated(member)
	}
	l.proposeChange(call{}, &wire.Change{Range: next})
}

// listBlockingVoters returns, once per range, the stores that are down while their range has a
// live quorum only if it counts absent voters.
func (s *Store) listBlockingVoters() (stores []*wire.Member) {
	isLive := func(member *wire.Replica) bool { return s.peers.IsLive(member.Store.Id) }
	for _, r := range s.scheduler.ticking {
		if !r.mayHaveAbsentVoter() {
			continue
		}
		for d := range r.log.listDescriptors(r.descriptor()) {
			if !slices.ContainsFunc(d.Replicas, (*wire.Replica).GetIsAbsent) || !routing.HasQuorum(d, isLive) ||
				routing.HasQuorum(d, func(member *wire.Replica) bool { return isLive(member) && !member.IsAbsent }) {
				continue
			}
			for _, member := range d.Replicas {
				if routing.IsVoter(member) && !member.IsAbsent && !isLive(member) && member.Store.Id != s.self.Id {
					stores = append(stores, member.Store)
				}
			}
		}
	}
	return stores
}
