package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Replica is the subject of a [RecoveryAttempt].
type Replica interface {
	// GetEvidence returns what the replica would tell another voter.
	GetEvidence() *wire.ReplicaEvidence
	GetVoteConstraint() VoteConstraint
	// SetVoteConstraint admits the replica, or lowers the floor of an admitted one.
	SetVoteConstraint(constraint VoteConstraint)
	HasLeader() bool
	// SendSnapshot sends the applied state to a store that has only the log of its replica.
	SendSnapshot(storeID uint32)
	// HandleCommittedDescriptor takes the newest descriptor in any answer. It may stop the replica.
	HandleCommittedDescriptor(d *wire.Descriptor)
}

// RecoveryAttempt is the recovery of one replica. It lasts until the replica counts in its range's quorums
// and has reached its floor: until then, the voter that set the floor may have to be skipped.
type RecoveryAttempt struct {
	manager  *Manager
	rangeID  uint64
	replica  Replica
	isClosed bool

	answers answerList
	// witnessAnswers is indexed by address.
	witnessAnswers map[string]witnessAnswer
	// contacts are stores that have shown an interest in the range. They are asked as well, because
	// they may be the only ones that can tell where it has moved.
	contacts []*wire.Member
	// asked holds the sources that have had the question at least once.
	asked []*source

	// voters, timedOut and blockingReason are from the last evaluationResult.
	voters, timedOut []*wire.Member
	blockingReason   string
}

// Start begins the recovery of a replica, in place of any earlier one for its range.
func (c *Manager) Start(rangeID uint64, replica Replica) {
	c.Stop(rangeID)
	attempt := &RecoveryAttempt{manager: c, rangeID: rangeID, replica: replica}
	c.attempts[rangeID], c.ordered = attempt, append(c.ordered, attempt)
	attempt.closeIfRecovered()
	if attempt.isWaiting() {
		attempt.advance(false)
	}
}

// Stop ends the recovery of a range's replica, if it has one.
func (c *Manager) Stop(rangeID uint64) {
	if attempt := c.attempts[rangeID]; attempt != nil {
		attempt.isClosed = true
		delete(c.attempts, rangeID)
	}
}

// AddContact notes that store has sent a message about a range.
func (c *Manager) AddContact(rangeID uint64, store *wire.Member) {
	if attempt := c.attempts[rangeID]; attempt != nil && attempt.isWaiting() && !routing.ContainsMember(attempt.contacts, store.Id) {
		attempt.contacts = append(attempt.contacts, store.CloneVT())
		attempt.requestEvidence(store, false)
	}
}

// ExpectsAnswers reports whether a replica has had no answer, although a voter has not failed to give one.
func (c *Manager) ExpectsAnswers() bool {
	return slices.ContainsFunc(c.ordered, func(attempt *RecoveryAttempt) bool {
		return attempt.isWaiting() && len(attempt.answers) == 0 && slices.ContainsFunc(attempt.voters, func(store *wire.Member) bool { return c.getStoreState(store) == storeExpected })
	})
}

// isWaiting reports whether the replica depends on answers. A leader brings it to its floor.
func (attempt *RecoveryAttempt) isWaiting() bool {
	return !attempt.isClosed && (!attempt.replica.GetVoteConstraint().IsAdmitted || !attempt.replica.HasLeader())
}

func (attempt *RecoveryAttempt) closeIfRecovered() {
	constraint := attempt.replica.GetVoteConstraint()
	if attempt.isClosed || !constraint.IsAdmitted {
		return
	}
	own, selfID := attempt.replica.GetEvidence(), attempt.manager.config.GetIdentity().NodeId
	isAbsent := func(d *wire.Descriptor) bool { return routing.FindReplicaOnStore(d, selfID).GetIsAbsent() }
	if routing.Position(own.LastPosition) >= constraint.Floor && !isAbsent(own.Committed) && !slices.ContainsFunc(own.Uncommitted, isAbsent) {
		attempt.manager.Stop(attempt.rangeID)
	}
}

func (attempt *RecoveryAttempt) record(s *source, evidence *wire.ReplicaEvidence) {
	attempt.answers = slices.DeleteFunc(attempt.answers, func(a answer) bool { return a.storeID == s.storeID })
	attempt.answers = append(attempt.answers, answer{s.storeID, evidence})
}

// requestEvidence queues the question for node, if it is new or isRepeated.
func (attempt *RecoveryAttempt) requestEvidence(node *wire.Member, isRepeated bool) {
	s := attempt.manager.useSource(node)
	isNew := !slices.Contains(attempt.asked, s)
	if isNew {
		attempt.asked = append(attempt.asked, s)
	}
	if isNew || isRepeated {
		s.rangeIDs.Push(attempt.rangeID)
	}
}

// advance evaluates the answers so far, and then admits the replica or asks further.
func (attempt *RecoveryAttempt) advance(repeatsRequests bool) {
	if attempt.isClosed {
		return
	}
	c := attempt.manager
	answers := append(answerList{{c.config.GetIdentity().NodeId, attempt.replica.GetEvidence()}}, attempt.answers...)
	v := c.evaluateAnswers(answers)
	attempt.replica.HandleCommittedDescriptor(v.newest)
	if attempt.isClosed {
		return
	}
	attempt.voters, attempt.timedOut, attempt.blockingReason = v.voters, v.timedOut, ""
	for _, store := range slices.Concat(v.voters, attempt.contacts) {
		attempt.requestEvidence(store, repeatsRequests)
	}
	isDiskProven := c.IsDiskProven()
	if len(v.timedOut) > 0 && !isDiskProven {
		attempt.blockingReason = attempt.queryWitnesses(v, routing.Position(answers[0].LastPosition), repeatsRequests)
	}
	if isDiskProven && !answers.hasQuorums(v.configurations) {
		return
	}
	if !v.constraint.IsAdmitted || attempt.blockingReason != "" || !c.isDiskVerified {
		return
	}
	if previous := attempt.replica.GetVoteConstraint(); previous.IsAdmitted {
		previous.Floor = min(previous.Floor, v.constraint.Floor) // Every complete set of answers is valid.
		v.constraint = previous
	} else if c.mayBeSuperseded(v.newest, attempt.answers) {
		return
	} else if v.isTermUnknown && !isDiskProven {
		v.constraint.Term += SkippedTermCount
	}
	attempt.replica.SetVoteConstraint(v.constraint)
	attempt.closeIfRecovered()
}
