package recovery

import (
	"maps"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// A skip covers the forgotten votes up to [SkippedTermCount] terms after the last committed entry. A vote in a
// later term, such as the first after another skip, counts only once a rollback can no longer hide it:
//
//   - All voters have synced the term, so every later quorum knows of it.
//   - Or a witness of every possible proof has a durable position that includes the vote, so an older disk is
//     exposed before it can skip a voter. A quorum must have the term first. No leader of an earlier term can then
//     give a baseline to a witness that has lost the position in a crash.
//
// See journal/bugs/forgotten-vote-after-skip.md.

// MustHoldVote reports whether a vote in term needs [Manager.HoldVote], if the voter's last committed entry is at committed.
func MustHoldVote(term uint64, committed routing.Position) bool {
	return term > committed.Term()+SkippedTermCount
}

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
	// hasFailingWitness means that the last check found a witness without the position whose last call had failed on every route.
	hasFailingWitness bool
}

// HoldVote delivers vote once no rollback can hide it, unless it is obsolete by then.
func (c *Manager) HoldVote(vote Vote) {
	v := &heldVote{Vote: vote, answers: answerList{{c.config.GetIdentity().NodeId, vote.GetEvidence()}}}
	c.votes[v.RangeID] = append(c.votes[v.RangeID], v)
	c.scheduleVoteCheck(v.RangeID)
	c.requestTerms(v)
}

// listMissingStores returns the stores that are not known to have the term of v. Only the candidate is sure to know
// the current voters and witnesses, because it cannot win without every committed entry.
func (c *Manager) listMissingStores(v *heldVote) (stores []*wire.Member) {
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

func (c *Manager) requestTerms(v *heldVote) {
	for _, store := range c.listMissingStores(v) {
		c.useSource(store).rangeIDs.Push(v.RangeID)
	}
}

// recordVoteEvidence takes the answer of s to a call for rangeIDs, and has the votes checked that it can affect.
func (c *Manager) recordVoteEvidence(s *source, rangeIDs []uint64, replicas []*wire.ReplicaEvidence) {
	if s.storeID == 0 {
		for _, rangeID := range s.votingRangeIDs.Pop(s.votingRangeIDs.Len()) {
			c.scheduleVoteCheck(rangeID)
		}
		return
	}
	for _, rangeID := range rangeIDs {
		if len(c.votes[rangeID]) > 0 {
			c.scheduleVoteCheck(rangeID)
			c.answeredVoteRangeIDs.Push(rangeID)
		}
	}
	for _, evidence := range replicas {
		if !s.isLost {
			c.recordTerm(s.storeID, evidence)
		}
	}
}

// recordTerm takes the evidence of the store with storeID.
func (c *Manager) recordTerm(storeID uint32, evidence *wire.ReplicaEvidence) {
	for _, v := range c.votes[evidence.RangeId] {
		if v.answers.find(storeID) == nil && (evidence.Term >= v.Term && evidence.IsSynced || v.isDestroyed(storeID, evidence.Tombstone)) {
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

// tickVotes asks again where an answer lacked the term. Only a poll visits all votes, which can be one per replica.
func (c *Manager) tickVotes(isPoll bool) {
	rangeIDs := c.answeredVoteRangeIDs.Pop(c.answeredVoteRangeIDs.Len())
	if isPoll {
		rangeIDs = slices.Sorted(maps.Keys(c.votes))
	}
	for _, rangeID := range rangeIDs {
		c.checkVotes(rangeID)
		for _, v := range c.votes[rangeID] {
			c.requestTerms(v)
		}
	}
}

func (c *Manager) scheduleVoteCheck(rangeID uint64) {
	c.changedVoteRangeIDs.Push(rangeID)
	c.voteChecker.Schedule()
}

func (c *Manager) checkChangedVotes() {
	for _, rangeID := range c.changedVoteRangeIDs.Pop(c.changedVoteRangeIDs.Len()) {
		c.checkVotes(rangeID)
	}
}

func (c *Manager) checkVotes(rangeID uint64) {
	votes := c.votes[rangeID]
	delete(c.votes, rangeID)
	for _, v := range votes {
		switch {
		case c.isClosed || v.IsObsolete():
		case c.advanceVote(v):
			v.Deliver()
		default:
			c.votes[rangeID] = append(c.votes[rangeID], v)
		}
	}
}

// advanceVote sends the durable position to the witnesses when that is due, and reports whether v may count.
func (c *Manager) advanceVote(v *heldVote) (isSafe bool) {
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
	v.hasFailingWitness = false
	isSafe = c.notifyWitnesses(v, candidate.Committed)
	for _, d := range candidate.Uncommitted {
		isSafe = c.notifyWitnesses(v, d) && isSafe
	}
	return isSafe
}

// notifyWitnesses reports whether as many witnesses of d have the durable position of v as an entry would need.
func (c *Manager) notifyWitnesses(v *heldVote, d *wire.Descriptor) (hasQuorum bool) {
	witnesses := GetWitnesses(d)
	acknowledgedCount, revokedCount := 0, 0
	for _, member := range witnesses {
		routes := c.useWitnessRoutes(v, member.Address)
		if slices.ContainsFunc(routes, func(s *source) bool { return s.positionCallNumber >= v.firstCallNumber }) {
			acknowledgedCount++
			continue
		}
		isFailing := true
		for _, s := range routes {
			s.isDue, isFailing = true, isFailing && s.isFailing
			s.votingRangeIDs.Push(v.RangeID)
		}
		v.hasFailingWitness = v.hasFailingWitness || isFailing
		if c.config.IsWitnessRevoked(member.Id) {
			revokedCount++
		}
	}
	return len(witnesses) == 0 || acknowledgedCount > 0 && (len(d.Witnesses) == 0 || c.config.IsWitnessQuorum(acknowledgedCount, revokedCount))
}

// useWitnessRoutes returns the source for the witness at address and, while that fails, one through each other store that has the term of v.
func (c *Manager) useWitnessRoutes(v *heldVote, address string) []*source {
	routes := []*source{c.useSource(&wire.Member{Address: address})}
	if routes[0].isFailing {
		for _, replica := range v.answers.find(v.Candidate.Id).Committed.Replicas {
			if store := replica.Store; store.Id != c.config.GetIdentity().NodeId && v.answers.find(store.Id) != nil {
				routes = append(routes, c.useRoute(&wire.Member{Address: store.Address}, address))
			}
		}
	}
	return routes
}

// ForwardRequest passes another store's request on to the witness at request.WitnessAddress, and the result to reply.
func (c *Manager) ForwardRequest(request *wire.EvidenceRequest, reply func(*wire.Message)) {
	s := c.findSource(&wire.Member{Address: request.WitnessAddress})
	if s == nil || c.isClosed {
		reply(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the store has no connection to a witness at %s", request.WitnessAddress))
		return
	}
	forwarded := &wire.EvidenceRequest{From: request.From, DurablePosition: request.DurablePosition}
	s.peer.Call(&wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: forwarded}}, callTimeout, func(result *wire.Message) {
		// Only a store has a boot epoch, and one may have taken over the address.
		if response := result.GetEvidenceResponse(); response == nil || response.BootEpoch != 0 {
			reply(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "no witness answers at %s", s.peer.Address()))
		} else {
			response = &wire.EvidenceResponse{DurablePosition: response.DurablePosition, IsForwarded: true}
			reply(&wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}})
		}
	})
}

// listVoteWaits returns the silent voters that hold up a vote.
func (c *Manager) listVoteWaits() (waits []Wait) {
	for _, rangeID := range slices.Sorted(maps.Keys(c.votes)) {
		v := c.votes[rangeID][len(c.votes[rangeID])-1]
		for _, store := range c.listMissingStores(v) {
			if v.hasFailingWitness && c.getStoreState(store) == storeTimedOut && store.Id != v.Candidate.Id {
				waits = append(waits, Wait{
					Store: store, RangeID: rangeID, BlockingReason: "an election after a restart needs every voter while the range's witnesses do not answer",
				})
			}
		}
	}
	return waits
}
