package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// A skip covers the forgotten votes up to [SkippedTermCount] terms after the last committed entry. A vote in a
// later term, such as the first after another skip, counts only once a rollback can no longer hide it:
//
//   - All voters have synced the term, so every later quorum knows of it.
//   - Or a witness of every possible proof has a durable position that includes the vote, so an older disk is
//     exposed before it can skip a voter. A quorum must have the term first. No leader of an earlier term can then
//     give a baseline to a witness that has lost the position in a crash.
//
// See journal/bug-forgotten-vote-after-skip.md.

// Vote is a vote that a replica has granted and synced.
type Vote struct {
	RangeID, Term uint64
	// Candidate may be the replica's own store.
	Candidate *wire.Member
	// GetEvidence returns that of the replica.
	GetEvidence func() *wire.ReplicaEvidence
	// IsObsolete reports whether the election has ended for the replica.
	IsObsolete func() bool
	// Deliver lets the candidate count the vote.
	Deliver func()
}

type heldVote struct {
	Vote
	// answers are those of the stores that have synced the term.
	answers answerList
	// firstCallNumber is that of the first call after a quorum was known to have the term, or 0.
	firstCallNumber uint64
}

// HoldVote delivers vote once no rollback can hide it, unless it is obsolete by then.
func (c *Collector) HoldVote(vote Vote) {
	v := &heldVote{Vote: vote, answers: answerList{{c.config.GetIdentity().NodeId, vote.GetEvidence()}}}
	c.votes = append(c.votes, v)
	c.voteChecker.Schedule()
	c.requestTerms(v)
}

// listMissingStores returns the stores that are not known to have the term of v. Only the candidate is sure to know
// the current voters and witnesses, because it cannot win without every committed entry.
func (c *Collector) listMissingStores(v *heldVote) (stores []*wire.Member) {
	d := v.answers.find(v.Candidate.Id).GetCommitted()
	if d == nil {
		return []*wire.Member{v.Candidate}
	}
	for _, replica := range d.Replicas {
		if routing.IsVoter(replica) && v.answers.find(replica.Store.Id) == nil && !c.IsLost(replica.Store) {
			stores = append(stores, replica.Store)
		}
	}
	return stores
}

func (c *Collector) requestTerms(v *heldVote) {
	for _, store := range c.listMissingStores(v) {
		c.useSource(store).rangeIDs.Push(v.RangeID)
	}
}

// recordTerms takes the evidence of the store with storeID.
func (c *Collector) recordTerms(storeID uint32, replicas []*wire.ReplicaEvidence) {
	for _, v := range c.votes {
		index := slices.IndexFunc(replicas, func(evidence *wire.ReplicaEvidence) bool { return evidence.RangeId == v.RangeID })
		if index < 0 || v.answers.find(storeID) != nil {
			continue
		}
		if evidence := replicas[index]; evidence.Term >= v.Term && evidence.IsSynced || v.isDestroyed(storeID, evidence.Tombstone) {
			if v.answers = append(v.answers, answer{storeID, evidence}); storeID == v.Candidate.Id {
				c.requestTerms(v)
			}
		}
	}
}

// isDestroyed reports whether tombstone covers the replica that the candidate expects on the store with storeID.
func (v *heldVote) isDestroyed(storeID, tombstone uint32) bool {
	return slices.ContainsFunc(v.answers.find(v.Candidate.Id).GetCommitted().GetReplicas(), func(replica *wire.Replica) bool {
		return replica.Store.Id == storeID && replica.Id <= tombstone
	})
}

func (c *Collector) tickVotes() {
	c.checkVotes()
	for _, v := range c.votes {
		c.requestTerms(v)
	}
}

func (c *Collector) checkVotes() {
	votes := c.votes
	c.votes = nil
	for _, v := range votes {
		switch {
		case c.isClosed || v.IsObsolete():
		case c.advanceVote(v):
			v.Deliver()
		default:
			c.votes = append(c.votes, v)
		}
	}
}

// advanceVote sends the durable position to the witnesses when that is due, and reports whether v may count.
func (c *Collector) advanceVote(v *heldVote) (isSafe bool) {
	missing, candidate := c.listMissingStores(v), v.answers.find(v.Candidate.Id)
	if len(missing) == 0 {
		return true
	}
	hasTerm := func(replica *wire.Replica) bool { return !routing.ContainsMember(missing, replica.Store.Id) }
	if candidate.GetCommitted() == nil || !routing.HasQuorum(candidate.Committed, hasTerm) {
		return false
	}
	if v.firstCallNumber == 0 {
		v.firstCallNumber = c.callCount + 1
	}
	isSafe = c.notifyWitnesses(v, candidate.Committed)
	for _, d := range candidate.Uncommitted {
		isSafe = c.notifyWitnesses(v, d) && isSafe
	}
	return isSafe
}

// notifyWitnesses reports whether as many witnesses of d have the durable position of v as an entry would need.
func (c *Collector) notifyWitnesses(v *heldVote, d *wire.Descriptor) (hasQuorum bool) {
	witnesses := GetWitnesses(d)
	acknowledgedCount, revokedCount := 0, 0
	for _, member := range witnesses {
		s := c.useSource(&wire.Member{Address: member.Address})
		if s.positionCallNumber >= v.firstCallNumber {
			acknowledgedCount++
		} else if s.isDue = true; c.config.IsWitnessRevoked(member.Id) {
			revokedCount++
		}
	}
	return len(witnesses) == 0 || acknowledgedCount > 0 && (len(d.Witnesses) == 0 || c.config.IsWitnessQuorum(acknowledgedCount, revokedCount))
}

// listVoteWaits returns the silent voters that hold up a vote.
func (c *Collector) listVoteWaits() (waits []Wait) {
	for _, v := range c.votes {
		for _, store := range c.listMissingStores(v) {
			if c.getStoreState(store) == storeTimedOut && store.Id != v.Candidate.Id {
				waits = append(waits, Wait{Store: store, Veto: "an election after a restart needs every voter while the range's witnesses do not answer"})
			}
		}
	}
	return waits
}
