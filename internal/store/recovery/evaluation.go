package recovery

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// NeedsAbsentVoters reports whether lost voters leave d without a quorum, unless its absent voters count again.
func NeedsAbsentVoters(d *wire.Descriptor, isLost func(store *wire.Member) bool) bool {
	return !routing.HasQuorum(d, func(replica *wire.Replica) bool { return !replica.IsAbsent && !isLost(replica.Store) })
}

// storeState is what is known about a store that has been asked.
type storeState uint8

const (
	storeExpected storeState = iota
	storeTimedOut
	storeLost
)

// answer is one store's evidence about a range.
type answer struct {
	storeID uint32
	*wire.ReplicaEvidence
}

type answerList []answer

// find returns the evidence of a store, or nil.
func (l answerList) find(storeID uint32) *wire.ReplicaEvidence {
	for _, a := range l {
		if a.storeID == storeID {
			return a.ReplicaEvidence
		}
	}
	return nil
}

// hasDestroyedVoter reports whether the range is known to have left the configuration d behind.
func (l answerList) hasDestroyedVoter(d *wire.Descriptor) bool {
	return slices.ContainsFunc(d.Replicas, func(replica *wire.Replica) bool {
		return routing.IsVoter(replica) && l.find(replica.Store.Id).GetTombstone() >= replica.Id
	})
}

// hasQuorums reports whether a quorum of each of configurations has answered. One of the other stores then knows
// every term that the replica has won by unprotected votes.
func (l answerList) hasQuorums(configurations []*wire.Descriptor) bool {
	return !slices.ContainsFunc(configurations, func(d *wire.Descriptor) bool {
		return !routing.HasQuorum(d, func(replica *wire.Replica) bool { return l.find(replica.Store.Id) != nil })
	})
}

// evaluationResult is the conclusion from the answers so far.
type evaluationResult struct {
	// constraint is admitted if no further answer is needed, provided that timedOut may be skipped.
	constraint VoteConstraint
	// newest is the newest committed descriptor in any answer.
	newest *wire.Descriptor
	// configurations are the descriptors under which the range may have committed its last entry.
	configurations []*wire.Descriptor
	// voters are the stores whose answers matter. timedOut has those whose logs the witnesses must vouch for.
	voters, timedOut []*wire.Member
	// isTermUnknown means that one of voters is skipped, which may have a later term than constraint.
	isTermUnknown bool
}

// evaluate applies the package's rule. The first of answers is that of the replica itself.
func evaluate(answers answerList, getState func(store *wire.Member) storeState) evaluationResult {
	v := evaluationResult{constraint: VoteConstraint{IsAdmitted: true}}
	for _, a := range answers {
		if a.Committed.GetGeneration() > v.newest.GetGeneration() {
			v.newest = a.Committed
		}
		v.constraint.Term = max(v.constraint.Term, a.Term)
	}
	v.constraint.EndKey, v.constraint.Generation = v.newest.EndKey, v.newest.Generation

	// The replica may have committed and applied a change that the others only have in their logs.
	// They may as well overwrite it, so such a change adds voters and removes none.
	configurations := []*wire.Descriptor{v.newest}
	for _, a := range answers {
		for _, d := range a.Uncommitted {
			if d.Generation > v.newest.Generation {
				configurations = append(configurations, d)
				v.constraint.EndKey = slices.MinFunc([][]byte{v.constraint.EndKey, d.EndKey}, bytes.Compare)
				v.constraint.Generation = max(v.constraint.Generation, d.Generation)
			}
		}
	}
	// A tombstone is not a position. It proves that there is a later configuration, which must be found.
	configurations = slices.DeleteFunc(configurations, answers.hasDestroyedVoter)
	if len(configurations) == 0 {
		configurations, v.constraint.IsAdmitted = []*wire.Descriptor{v.newest}, false
	}

	// A promotion is committed by a quorum, so a replica that no quorum has seen promoted has never
	// voted. That lets a move go on beside a dead voter. A voter that has yet to recover may have forgotten the promotion.
	isLearner := len(configurations) == 1 && v.constraint.IsAdmitted && configurations[0] == v.newest &&
		!routing.IsVoter(routing.FindReplicaOnStore(v.newest, answers[0].storeID))
	if isLearner && routing.HasQuorum(v.newest, func(replica *wire.Replica) bool { return answers.find(replica.Store.Id).GetIsRecovered() }) {
		return v
	}

	v.configurations = configurations
	require := func(store *wire.Member, needsLog bool) *wire.ReplicaEvidence {
		if store.Id == answers[0].storeID || routing.ContainsMember(v.voters, store.Id) {
			return nil
		}
		v.voters = append(v.voters, store)
		evidence := answers.find(store.Id)
		switch getState(store) {
		case storeLost:
			v.isTermUnknown = true
			return nil
		case storeTimedOut:
			v.isTermUnknown = true
			if needsLog {
				v.timedOut = append(v.timedOut, store)
			}
			return nil
		}
		v.constraint.IsAdmitted = v.constraint.IsAdmitted && evidence != nil
		return evidence
	}
	isLost := func(store *wire.Member) bool { return getState(store) == storeLost }
	needsAbsent := slices.ContainsFunc(configurations, func(d *wire.Descriptor) bool { return NeedsAbsentVoters(d, isLost) })
	var laggingViews []*wire.Descriptor
	for _, d := range configurations {
		for _, replica := range d.Replicas {
			if !routing.IsVoter(replica) || replica.IsAbsent && !needsAbsent {
				continue
			}
			// A replica that still takes itself for a learner could not win the election that its
			// position would demand. What it has that is committed, a voter has too.
			evidence := require(replica.Store, true)
			if view := evidence.GetCommitted(); view != nil {
				if routing.IsVoter(routing.FindReplicaOnStore(view, replica.Store.Id)) {
					v.constraint.Floor = max(v.constraint.Floor, routing.Position(evidence.LastPosition))
				}
				laggingViews = append(laggingViews, view)
			}
		}
	}
	// A removed voter may be a candidate that holds a forgotten vote. It can still win for as long
	// as another voter has not learned of the removal, so its term matters.
	for _, view := range laggingViews {
		for _, replica := range view.Replicas {
			if routing.IsVoter(replica) && !replica.IsAbsent && routing.FindReplicaOnStore(v.newest, replica.Store.Id) == nil {
				require(replica.Store, false)
			}
		}
	}
	return v
}
