package recovery

import (
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/queue"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// pollTicks separates two rounds of requests, and two calls with a durable position to a witness.
	pollTicks = 5
	// positionRepeatTicks separates two copies of an unchanged durable position, for a witness that has lost it.
	positionRepeatTicks = 10 * pollTicks
	// provenSkipTicks without an answer let a proven disk do without the evidence of a voter. Safety against one
	// rollback does not depend on it. The evidence of the voters that do answer guards against more.
	provenSkipTicks  = 2 * pollTicks
	maxRangesPerCall = 256
	callTimeout      = 2 * time.Second
)

// Config connects a [Manager] to its store.
type Config struct {
	// SkipTicks calls of Tick without an answer let the witnesses be asked in place of a voter.
	SkipTicks   int
	GetIdentity func() *wire.Identity
	// Holders is from the log, and may be nil.
	Holders *wire.PositionHolders
	// SaveHolders writes holders to the log, and calls done once GetDurablePosition includes the record.
	SaveHolders func(holders *wire.PositionHolders, done func())
	// RetainPeer and ReleasePeer start and end the heartbeats with a holder, which lead to HandleStoreUp.
	RetainPeer, ReleasePeer func(store *wire.Member)
	// OnProtected is called when IsProtected may hold for further sequences.
	OnProtected func()
	// GetControllerAddresses returns the last known stores of the cell's system range.
	GetControllerAddresses func() []string
	// GetDurablePosition returns how far the store has synced its log.
	GetDurablePosition func() *wire.DurableLogPosition
	// IsLive reports whether the store exchanges heartbeats with another one, whose disk makes progress.
	IsLive func(storeID uint32) bool
	// CountSilentTicks returns for how long the store has heard nothing from another one, or 0.
	CountSilentTicks func(storeID uint32) int
	// CountDownTicks returns for how long another store has been live neither for this one nor for its peers, or 0.
	CountDownTicks func(storeID uint32) int
	// IsWitnessRevoked reports whether the controller has ended a witness's ID.
	IsWitnessRevoked func(witnessID uint32) bool
	// TrySendToWitness sends message over another connection of the store, if one works.
	TrySendToWitness func(address string, message *wire.Message) (isSent bool)
	// IsWitnessQuorum reports whether an entry of a user range may commit with these counts of witnesses.
	IsWitnessQuorum func(acknowledgedCount, revokedCount int) bool
	// CheckDurablePosition receives a durable position of the store that the node at holderAddress has seen. It ends the
	// store's ID and returns false if the disk has not reached it.
	CheckDurablePosition func(durablePosition *wire.DurableLogPosition, holderAddress string) bool
	// LearnEpochs receives those of each answer, which may be nil, before a replica can be admitted because of it.
	LearnEpochs func(epochs *wire.SystemEpochs)
	// RecordDurablePosition receives a durable position of another store, with which that store's disk is later compared.
	RecordDurablePosition func(storeID uint32, durablePosition *wire.DurableLogPosition)
}

// Manager is all that a store sees of recovery. It gathers evidence for the replicas, and has the store's syncs protected by
// its position holders. It belongs to one loop.
type Manager struct {
	*protector

	loop      event.Loop
	config    Config
	tickCount int
	sender    *event.Trigger
	isClosed  bool

	attempts map[uint64]*RecoveryAttempt
	// ordered holds the values of attempts, and closed ones until the next tick.
	ordered []*RecoveryAttempt
	// sources has a few elements: the cell's witnesses, and the stores that somebody waits for.
	sources []*source
	// callCount numbers the calls to all sources.
	callCount uint64

	// votes has the held votes by range ID.
	votes map[uint64][]*heldVote
	// voteChecker checks the votes of changedVoteRangeIDs, and the next tick those of answeredVoteRangeIDs.
	changedVoteRangeIDs, answeredVoteRangeIDs queue.Unique[uint64]
	voteChecker                               *event.Trigger

	// round rises whenever a store answers from a boot that is new to the manager. Only the answers
	// to the requests of the current round count: before it crashed, that store may have committed an
	// entry which it had not synced itself, and which the others received only after their answers.
	round int

	sentPosition   *wire.DurableLogPosition
	isDiskVerified bool
	// recoveryList is nil until a controller has sent it.
	recoveryList *wire.RecoveryList
	controllers  *rpc.Pool
	// isAskingController has the addresses with a request for recoveryList in flight.
	isAskingController map[string]bool
}

// NewManager returns a manager without attempts.
func NewManager(loop event.Loop, config Config) *Manager {
	c := &Manager{loop: loop, config: config, attempts: map[uint64]*RecoveryAttempt{}, controllers: rpc.NewPool(loop), isAskingController: map[string]bool{}}
	c.sender, c.voteChecker = event.NewTrigger(loop, c.sendCalls), event.NewTrigger(loop, c.checkChangedVotes)
	c.votes = map[uint64][]*heldVote{}
	c.protector = newProtector(loop, protectorConfig{Config: config, CanAdvertisePosition: c.CanAdvertisePosition, OnChecked: c.handleVerificationStep})
	c.offerDurablePosition()
	return c
}

// Close closes all connections. No callback runs afterwards.
func (c *Manager) Close() {
	c.isClosed = true
	c.protector.Close()
	c.controllers.Close()
	for _, s := range c.sources {
		s.peer.Close()
	}
}

// CountAttempts returns the number of replicas that have yet to recover.
func (c *Manager) CountAttempts() int { return len(c.attempts) }

// Tick repeats failed calls and open requests.
func (c *Manager) Tick() {
	c.protector.Tick()
	c.tickCount++
	isPoll := c.tickCount%pollTicks == 0
	c.ordered = slices.DeleteFunc(c.ordered, func(attempt *RecoveryAttempt) bool { return attempt.isClosed })
	for _, attempt := range c.ordered {
		attempt.closeIfRecovered()
		if isPoll && attempt.isWaiting() {
			attempt.advance(true)
		}
	}
	c.tickVotes(isPoll)
	c.requestRecoveryList()
	if isPoll {
		c.offerDurablePosition()
	}
	c.sources = slices.DeleteFunc(c.sources, func(s *source) bool {
		isUnused := c.tickCount-s.neededAt > 2*pollTicks
		if isUnused {
			s.peer.Close()
		}
		return isUnused
	})
	for _, s := range c.sources {
		c.sendCall(s)
	}
}

// Probe finds out whether store is lost, and checks the durable position that it holds. An ID of 0 means a witness.
// The caller repeats it at every tick at which that matters.
func (c *Manager) Probe(store *wire.Member) {
	s := c.useSource(store)
	s.isDue = s.isDue || c.tickCount%pollTicks == 0
}

// IsLost reports whether store is known never to return.
func (c *Manager) IsLost(store *wire.Member) bool { return c.getStoreState(store) == storeLost }

func (c *Manager) getStoreState(store *wire.Member) storeState {
	switch s := c.findSource(store); {
	case slices.Contains(c.config.GetIdentity().LostStoreIds, store.Id):
		return storeLost
	case s == nil:
		return storeExpected
	case s.isLost:
		return storeLost
	case s.isFailing && c.tickCount-s.answeredAt >= c.config.SkipTicks:
		return storeTimedOut
	}
	return storeExpected
}

// getVoterState is getStoreState for the admission of a replica.
func (c *Manager) getVoterState(store *wire.Member) storeState {
	state := c.getStoreState(store)
	if s := c.findSource(store); state == storeExpected && s != nil && c.IsDiskProven() && c.tickCount-s.answeredAt >= provenSkipTicks {
		return storeTimedOut
	}
	return state
}

func (c *Manager) findSource(node *wire.Member) *source { return c.findRoute(node, "") }

func (c *Manager) findRoute(node *wire.Member, witnessAddress string) *source {
	for _, s := range c.sources {
		if s.storeID == node.Id && s.peer.Address() == node.Address && s.witnessAddress == witnessAddress {
			return s
		}
	}
	return nil
}

// useSource returns the source for node, and keeps it for another round.
func (c *Manager) useSource(node *wire.Member) *source { return c.useRoute(node, "") }

// useRoute is useSource with a value for source.witnessAddress.
func (c *Manager) useRoute(node *wire.Member, witnessAddress string) *source {
	s := c.findRoute(node, witnessAddress)
	if s == nil {
		s = &source{storeID: node.Id, peer: rpc.NewPeer(c.loop, strings.Clone(node.Address)), witnessAddress: strings.Clone(witnessAddress), isDue: true}
		s.answeredAt = c.tickCount - c.config.CountSilentTicks(node.Id)
		c.sources = append(c.sources, s)
	}
	s.neededAt = c.tickCount
	c.sender.Schedule()
	return s
}

func (c *Manager) offerDurablePosition() {
	durablePosition := c.config.GetDurablePosition()
	for _, address := range c.config.GetIdentity().WitnessAddresses {
		s := c.useSource(&wire.Member{Address: address})
		s.isDue = s.isDue || durablePosition != c.sentPosition || c.tickCount%positionRepeatTicks == 0
	}
	c.sentPosition = durablePosition
	c.updateVerification()
}

// sendCalls leaves the failing sources to the next tick, so that a refused connection is no busy loop.
func (c *Manager) sendCalls() {
	for _, s := range c.sources {
		if !s.isFailing {
			c.sendCall(s)
		}
	}
}

func (c *Manager) sendCall(s *source) {
	identity := c.config.GetIdentity()
	if c.isClosed || identity.NodeId == 0 || s.isCalling || !s.isDue && s.rangeIDs.Len() == 0 {
		return
	}
	request := &wire.EvidenceRequest{
		From: &wire.Member{Id: identity.NodeId, Address: identity.Address}, RangeIds: s.rangeIDs.Pop(maxRangesPerCall),
		BootEpoch: c.config.GetDurablePosition().BootEpoch, NeedsAllDurablePositions: !c.isDiskVerified, WitnessAddress: s.witnessAddress,
	}
	if c.canSendDurablePosition(s) {
		request.DurablePosition = c.config.GetDurablePosition()
	}
	s.isCalling, s.isDue = true, false
	c.callCount++
	round, callNumber := c.round, c.callCount
	s.peer.Call(&wire.Message{Body: &wire.Message_EvidenceRequest{EvidenceRequest: request}}, callTimeout, func(reply *wire.Message) {
		s.isCalling = false
		if !c.isClosed {
			s.isEmptyWitness = s.storeID == 0 && rpc.IsNoClusterError(reply)
			response := reply.GetEvidenceResponse()
			if s.witnessAddress != "" && !response.GetIsForwarded() {
				response = nil
			}
			if request.DurablePosition != nil && response != nil {
				s.positionCallNumber = callNumber
			}
			c.handleReply(s, round, request, response)
		}
	})
}

func (c *Manager) startRound() {
	c.round++
	for _, attempt := range c.ordered {
		attempt.answers, attempt.asked = nil, nil
		attempt.advance(false)
	}
}

// handleReply takes a nil response for a failed call.
func (c *Manager) handleReply(s *source, round int, request *wire.EvidenceRequest, response *wire.EvidenceResponse) {
	s.isFailing = response == nil
	if s.isFailing {
		s.isDue = true
		for _, rangeID := range request.RangeIds {
			s.rangeIDs.Push(rangeID)
		}
		c.updateVerification()
		return
	}
	c.config.LearnEpochs(response.SystemEpochs)
	if !c.config.CheckDurablePosition(response.DurablePosition, s.getAddress()) {
		return
	}
	s.isDue = s.isDue || s.storeID == 0 && request.DurablePosition == nil && c.CanAdvertisePosition()
	c.recordDurablePositions(s, response)
	s.hasAnswered, s.isLost, s.answeredAt = true, response.StoreId != s.storeID, c.tickCount
	if !s.isLost && response.BootEpoch != s.bootEpoch {
		s.bootEpoch = response.BootEpoch
		c.startRound()
	}
	for _, evidence := range response.Replicas {
		switch attempt := c.attempts[evidence.RangeId]; {
		case attempt == nil || s.isLost:
		case s.storeID == 0:
			attempt.recordWitnessAnswer(s.peer.Address(), response.ConfirmedWitnessId, evidence)
		case round == c.round:
			attempt.record(s, evidence)
		}
	}
	c.recordVoteEvidence(s, request.RangeIds, response.Replicas)
	for _, rangeID := range response.MissingRangeIds {
		if attempt := c.attempts[rangeID]; attempt != nil && !s.isLost {
			attempt.replica.SendSnapshot(s.storeID)
		}
	}
	c.updateVerification()
	for _, rangeID := range request.RangeIds {
		if attempt := c.attempts[rangeID]; attempt != nil {
			attempt.advance(false)
		}
	}
	c.sendCall(s)
}
