package recovery

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Replica is the subject of an [Inquiry].
type Replica interface {
	// GetEvidence returns what the replica would tell another voter.
	GetEvidence() *wire.ReplicaEvidence
	GetFence() Fence
	// SetFence admits the replica, or lowers the floor of an admitted one.
	SetFence(fence Fence)
	HasLeader() bool
	// SendSnapshot sends the applied state to a store that has only the log of its replica.
	SendSnapshot(storeID uint32)
	// HandleCommittedDescriptor takes the newest descriptor in any answer. It may stop the replica.
	HandleCommittedDescriptor(d *wire.Descriptor)
}

// Inquiry is the recovery of one replica. It lasts until the replica counts in its range's quorums
// and has reached its floor: until then, the voter that set the floor may have to be skipped.
type Inquiry struct {
	collector *Collector
	rangeID   uint64
	replica   Replica
	isClosed  bool

	answers answerList
	// witnessAnswers is indexed by address.
	witnessAnswers map[string]witnessAnswer
	// contacts are stores that have shown an interest in the range. They are asked as well, because
	// they may be the only ones that can tell where it has moved.
	contacts []*wire.Member
	// asked holds the sources that have had the question at least once.
	asked []*source

	// voters, timedOut and veto are from the last verdict.
	voters, timedOut []*wire.Member
	veto             string
}

// Start begins the recovery of a replica, in place of any earlier one for its range.
func (c *Collector) Start(rangeID uint64, replica Replica) {
	c.Stop(rangeID)
	i := &Inquiry{collector: c, rangeID: rangeID, replica: replica}
	c.inquiries[rangeID], c.ordered = i, append(c.ordered, i)
	if i.closeIfRecovered(); i.isWaiting() {
		i.advance(false)
	}
}

// Stop ends the recovery of a range's replica, if it has one.
func (c *Collector) Stop(rangeID uint64) {
	if i := c.inquiries[rangeID]; i != nil {
		i.isClosed = true
		delete(c.inquiries, rangeID)
	}
}

// AddContact notes that store has sent a message about a range.
func (c *Collector) AddContact(rangeID uint64, store *wire.Member) {
	if i := c.inquiries[rangeID]; i != nil && i.isWaiting() && !routing.ContainsMember(i.contacts, store.Id) {
		i.contacts = append(i.contacts, store.CloneVT())
		i.requestEvidence(store, false)
	}
}

// Wait says that a replica takes no part in its range for lack of an answer from Store.
type Wait struct {
	Store *wire.Member
	// TicksLeft is the time until Store is skipped, unless Veto says why it never is.
	TicksLeft int
	Veto      string
}

// ListWaits returns one element per replica and silent node.
func (c *Collector) ListWaits() (waits []Wait) {
	witnessWaits := c.listWitnessWaits()
	for _, i := range c.ordered {
		for _, store := range i.voters {
			if s := c.findSource(store); i.isWaiting() && s != nil && c.tickCount-s.answeredAt > 2*pollTicks && !c.IsLost(store) && !c.config.Protector.HasHolders() {
				waits = append(waits, Wait{Store: store, TicksLeft: max(0, s.answeredAt+c.config.SkipTicks-c.tickCount), Veto: i.veto})
			}
		}
		if i.isWaiting() {
			waits = append(append(waits, witnessWaits...), i.listStalledWaits()...)
		}
	}
	return slices.Concat(waits, c.listVoteWaits(), c.config.Protector.ListWaits())
}

// ExpectsAnswers reports whether a replica has had no answer, although a voter has not failed to give one.
func (c *Collector) ExpectsAnswers() bool {
	return slices.ContainsFunc(c.ordered, func(i *Inquiry) bool {
		return i.isWaiting() && len(i.answers) == 0 && slices.ContainsFunc(i.voters, func(store *wire.Member) bool { return c.getStoreState(store) == storeExpected })
	})
}

// isWaiting reports whether the replica depends on answers. A leader brings it to its floor.
func (i *Inquiry) isWaiting() bool {
	return !i.isClosed && (!i.replica.GetFence().IsAdmitted || !i.replica.HasLeader())
}

func (i *Inquiry) closeIfRecovered() {
	fence := i.replica.GetFence()
	if i.isClosed || !fence.IsAdmitted {
		return
	}
	own, selfID := i.replica.GetEvidence(), i.collector.config.GetIdentity().NodeId
	isAbsent := func(d *wire.Descriptor) bool { return routing.FindReplicaOnStore(d, selfID).GetIsAbsent() }
	if routing.Position(own.LastPosition) >= fence.Floor && !isAbsent(own.Committed) && !slices.ContainsFunc(own.Uncommitted, isAbsent) {
		i.collector.Stop(i.rangeID)
	}
}

func (i *Inquiry) record(s *source, evidence *wire.ReplicaEvidence) {
	i.answers = slices.DeleteFunc(i.answers, func(a answer) bool { return a.storeID == s.storeID })
	i.answers = append(i.answers, answer{s.storeID, evidence})
}

// ask queues the question for node, if it is new or isRepeated.
func (i *Inquiry) requestEvidence(node *wire.Member, isRepeated bool) {
	s := i.collector.useSource(node)
	isNew := !slices.Contains(i.asked, s)
	if isNew {
		i.asked = append(i.asked, s)
	}
	if isNew || isRepeated {
		s.rangeIDs.Push(i.rangeID)
	}
}

// advance evaluates the answers so far, and then admits the replica or asks further.
func (i *Inquiry) advance(repeatsRequests bool) {
	if i.isClosed {
		return
	}
	c := i.collector
	answers := append(answerList{{c.config.GetIdentity().NodeId, i.replica.GetEvidence()}}, i.answers...)
	v := c.evaluateAnswers(answers)
	if i.replica.HandleCommittedDescriptor(v.newest); i.isClosed {
		return
	}
	i.voters, i.timedOut, i.veto = v.voters, v.timedOut, ""
	for _, store := range slices.Concat(v.voters, i.contacts) {
		i.requestEvidence(store, repeatsRequests)
	}
	isDiskProven := c.config.Protector.IsDiskProven()
	if len(v.timedOut) > 0 && !isDiskProven {
		i.veto = i.queryWitnesses(v, routing.Position(answers[0].LastPosition), repeatsRequests)
	}
	if isDiskProven && !answers.hasQuorums(v.configurations) {
		return
	}
	if !v.fence.IsAdmitted || i.veto != "" || !c.isDiskVerified {
		return
	}
	if previous := i.replica.GetFence(); previous.IsAdmitted {
		previous.Floor = min(previous.Floor, v.fence.Floor) // Every complete set of answers is valid.
		v.fence = previous
	} else if c.mayBeSuperseded(v.newest, i.answers) {
		return
	} else if v.isTermUnknown && !isDiskProven {
		v.fence.Term += SkippedTermCount
	}
	i.replica.SetFence(v.fence)
	i.closeIfRecovered()
}
