package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// This file connects the store to its position holders, and makes it one for other stores. Package recovery
// describes the protocol.

// maxUnprotectedMessages bounds the messages that wait for the position holders. Raft repeats a dropped one.
const maxUnprotectedMessages = 1 << 15

// protectionQueue holds the messages and leaders that wait for a sync to be protected.
type protectionQueue struct {
	recovery *recovery.Manager
	log      *logWriter
	// messages is ordered by sequence.
	messages []unprotectedMessage
	// leaders have a protection timer running. One timer serves them all.
	leaders []*leadership
	timer   *event.Trigger
}

type unprotectedMessage struct {
	waitingMessage
	// sequence is that of a durable position which includes what the message depends on.
	sequence uint64
}

func (s *Store) newProtectionQueue() *protectionQueue {
	q := &protectionQueue{log: s.log}
	q.timer = event.NewTrigger(s.loop, q.handleTimer)
	return q
}

// handleSynced passes r the message of an AwaitSync action, whose writes are durable.
func (q *protectionQueue) handleSynced(r *localReplica, message *raft.Message) replica.Actions {
	if q.recovery.IsProtected(q.log.durablePosition.Sequence) {
		return r.HandleSynced(message)
	}
	return r.HandleUnprotectedSync(message)
}

func (q *protectionQueue) addMessage(r *localReplica, message raft.Message) {
	q.recovery.RequestProtection()
	if len(q.messages) < maxUnprotectedMessages {
		q.messages = append(q.messages, unprotectedMessage{waitingMessage{r, message}, q.log.durablePosition.Sequence})
	}
}

func (q *protectionQueue) deliverMessages() {
	count := 0
	for ; count < len(q.messages) && q.recovery.IsProtected(q.messages[count].sequence); count++ {
		waiting := &q.messages[count]
		waiting.replica.execute(waiting.replica.HandleSynced(&waiting.message))
	}
	q.messages = slices.Delete(q.messages, 0, count)
}

func (q *protectionQueue) setTimer(l *leadership) {
	q.leaders = append(q.leaders, l)
	q.timer.ScheduleAfter(replica.ProtectionDelay)
}

func (q *protectionQueue) handleTimer() {
	count := len(q.leaders)
	for _, l := range q.leaders[:count] {
		l.execute(l.HandleProtectionTimer())
	}
	q.leaders = slices.Delete(q.leaders, 0, count)
}

func (h *recoveryHost) savePositionHolders(holders *wire.PositionHolders, done func()) {
	h.logger.Info("changing the position holders", "current", holders.Current, "previous", holders.Previous)
	h.log.open.SetPositionHolders(holders)
	h.log.open.advancesDurablePosition = true
	h.log.runAfterSync(func() {
		done()
		h.peers.RepeatAbsenceTimeouts()
		h.link.ScheduleHeartbeat()
	})
}

// changePositionHolders takes the holders that the controller has chosen, or nil.
func (h *recoveryHost) changePositionHolders(holders *wire.PositionHolders) {
	if holders == nil || h.environment.ClusterVersion < clusterversion.V5 {
		return
	}
	h.recovery.ChangeHolders(holders.Current, func() bool {
		return !h.replicas.isReplaying() && h.reporter.changedRanges.Len() == 0 && !slices.ContainsFunc(h.replicas.list(), func(r *localReplica) bool {
			return !r.GetVoteConstraint().IsCoveredBy(r.GetLog().GetLastPosition())
		})
	})
}

// handleHoldPosition makes the durable position of another store durable here.
func (h *recoveryHost) handleHoldPosition(c call, request *wire.HoldPosition) {
	storeID, position := request.GetStoreId(), request.GetDurablePosition()
	response := &wire.EvidenceResponse{StoreId: h.self.Id, DurablePosition: h.peers.GetDurablePosition(storeID), SystemEpochs: h.controllers.epochs}
	reply := func() { c.Reply(&wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}}) }
	switch {
	case request.GetHolderId() != h.self.Id || !routing.IsDurablePositionAfter(position, h.log.file.GetPeerDurablePosition(storeID)):
		reply()
	case h.log.isStalled():
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the log of store %d is stalled", h.self.Id)
	default:
		h.peers.RecordDurablePosition(storeID, position)
		h.log.runAfterSync(reply)
	}
}
