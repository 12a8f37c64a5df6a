package witness

import (
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	announceTimeout = time.Second
	// retransmitDelay is the pause after a failed call, and between probes of a silent witness.
	retransmitDelay = 20 * time.Millisecond
	// maxBatchBytes ends a batch of announcements.
	maxBatchBytes = 256 << 10
	// announcementOverheadBytes bounds the encoded size of an announcement without its key hashes.
	announcementOverheadBytes = 40
	maxIdleCallCount          = 4
)

// stream carries one store's announcements to one witness ID.
//
// An entry is retransmitted only while it lacks a quorum: any two witnesses include one that has
// it. So the queue of a dead witness is bounded by the uncommitted entries of the store.
type stream struct {
	loop      event.Loop
	config    *AnnouncerConfig
	witnessID uint32
	peer      *rpc.Peer
	// sender and retransmitter both run flush, at the end of the iteration and after a delay.
	sender, retransmitter *event.Trigger

	queue       []delivery
	initReplies []*wire.TagInit
	// historyBytes counts the key hashes of initReplies, which share one message.
	historyBytes   int
	histories      *historyTable
	needsKeepalive bool
	callCount      int
	referenceCount int

	// sessionID and runID are from the last wire.AnnounceResponse. They are 0 after the loss of a
	// baseline, so that the next acknowledgement asks for all baselines again.
	sessionID, runID uint64
	baselines        []*wire.Baseline

	// isAcknowledging is whether the last call that finished was acknowledged.
	isAcknowledging bool
	// isFenced is whether a call since the last acknowledged one was refused because of a recovery.
	isFenced  bool
	isRevoked bool
	isClosed  bool

	// idleCalls, message, body and request are reusable memory.
	idleCalls []*announceCall
	message   wire.Message
	body      wire.Message_AnnounceRequest
	request   wire.AnnounceRequest
}

// announceCall is one wire.AnnounceRequest in flight.
type announceCall struct {
	batch        []delivery
	hasBaselines bool
	onReply      func(reply *wire.Message)
}

// delivery is one entry on its way to one witness.
type delivery struct {
	rangeID    uint64
	entry      *gateEntry
	witnessBit uint8
}

func newStream(loop event.Loop, config *AnnouncerConfig, histories *historyTable, witness *wire.Member) *stream {
	s := &stream{
		loop: loop, config: config, histories: histories,
		witnessID: witness.Id,
		peer:      rpc.NewMemberPeer(loop, &wire.Member{Id: witness.Id, Address: strings.Clone(witness.Address)}),
		isRevoked: config.IsRevoked(witness.Id),
	}
	s.sender, s.retransmitter = event.NewTrigger(loop, s.flush), event.NewTrigger(loop, s.flush)
	s.peer.OnMessage = s.handleInitRequest
	s.requestKeepalive()
	return s
}

func (s *stream) requestKeepalive() {
	if s.callCount == 0 {
		s.needsKeepalive = true
		s.sender.Schedule()
	}
}

func (s *stream) checkReachability() bool {
	return s.isAcknowledging && !s.isRevoked && s.peer.CheckResponsiveness()
}

func (s *stream) isUnused() bool {
	return s.referenceCount == 0 && s.callCount == 0 && len(s.queue) == 0
}

// revoke fails the calls in flight. Their deliveries return to the queue, which flush settles.
func (s *stream) revoke() {
	s.isRevoked = true
	s.config.OnSessionChange() // No acknowledgement will tell whether the session has changed.
	s.peer.Close()
	s.sender.Schedule()
}

func (s *stream) close() {
	s.isClosed = true
	s.peer.Close()
}

func (s *stream) flush() {
	if s.isClosed {
		return
	}
	queue := slices.DeleteFunc(s.queue, func(d delivery) bool { return !d.entry.isPending() })
	initReplies := s.initReplies
	s.queue, s.initReplies, s.historyBytes = nil, nil, 0
	switch {
	case s.isRevoked:
		for _, d := range queue {
			d.entry.revoked |= d.witnessBit
			d.entry.markFenced(s.config.IsFenced)
		}
		s.advanceGates(queue)
	case !s.peer.CheckResponsiveness():
		// The witness repeats its InitRequests, so their replies can be dropped.
		s.queue = queue
		if len(s.baselines) > 0 {
			s.forgetSession()
		}
		s.retransmitter.ScheduleAfter(retransmitDelay)
	default:
		for unsent := queue; len(unsent) > 0 || len(s.baselines) > 0 || s.needsKeepalive; {
			unsent = s.sendBatch(unsent)
		}
		clear(queue)
		s.queue = append(queue[:0], s.queue...)
		if len(initReplies) > 0 {
			response := &wire.InitResponse{Tags: initReplies}
			s.peer.Send(&wire.Message{Body: &wire.Message_InitResponse{InitResponse: response}})
		}
	}
}

// sendBatch sends a prefix of queue in one call, and returns the rest.
func (s *stream) sendBatch(queue []delivery) []delivery {
	announcements := s.request.Announcements[:0]
	for size := 0; len(announcements) < len(queue) && size < maxBatchBytes; {
		announcement := queue[len(announcements)].entry.announcement
		announcements = append(announcements, announcement)
		size += announcementOverheadBytes + 8*len(announcement.KeyHashes)
	}
	call := s.takeCall()
	call.batch, call.hasBaselines = append(call.batch, queue[:len(announcements)]...), len(s.baselines) > 0
	s.request = wire.AnnounceRequest{
		WitnessId: s.witnessID, StoreId: s.loop.GetIdentity().NodeID, Announcements: announcements, SessionId: s.sessionID, Baselines: s.baselines,
	}
	s.message, s.body.AnnounceRequest = wire.Message{Body: &s.body}, &s.request
	s.needsKeepalive, s.baselines = false, nil
	s.callCount++
	s.peer.Call(&s.message, announceTimeout, call.onReply)
	clear(announcements)
	return queue[len(announcements):]
}

func (s *stream) takeCall() (call *announceCall) {
	if last := len(s.idleCalls) - 1; last >= 0 {
		call, s.idleCalls = s.idleCalls[last], s.idleCalls[:last]
		return call
	}
	call = &announceCall{}
	call.onReply = func(reply *wire.Message) {
		s.handleReply(call.batch, call.hasBaselines, reply)
		s.loop.RecycleMessage(reply)
		clear(call.batch)
		if call.batch = call.batch[:0]; len(s.idleCalls) < maxIdleCallCount {
			s.idleCalls = append(s.idleCalls, call)
		}
	}
	return call
}

func (s *stream) handleReply(batch []delivery, hasBaselines bool, reply *wire.Message) {
	s.callCount--
	s.isAcknowledging = reply.Body == nil || reply.GetAnnounceResponse() != nil
	s.isFenced = s.isFenced && !s.isAcknowledging || reply.GetError().GetCode() == wire.Code_CODE_FAILED_PRECONDITION
	if response := reply.GetAnnounceResponse(); response != nil && !s.isClosed {
		s.adoptSession(response)
	} else if !s.isAcknowledging && hasBaselines {
		s.forgetSession()
	}
	// A witness needs a commit of the system range to join, and proves nothing before a later baseline.
	s.isAcknowledging = s.isAcknowledging || s.witnessID == 0 && rpc.IsNoClusterError(reply)
	if s.isAcknowledging {
		prefetchEntries(batch)
		s.acknowledge(batch)
	} else if len(batch) > 0 {
		s.queue = append(s.queue, batch...)
		s.retransmitter.ScheduleAfter(retransmitDelay)
	}
}

func (s *stream) adoptSession(response *wire.AnnounceResponse) {
	if response.SessionId != s.sessionID {
		s.sessionID = response.SessionId
		s.config.OnSessionChange()
	}
	if response.RunId != s.runID {
		s.runID = response.RunId
		s.config.OnBaselinesMissing(&wire.Member{Id: s.witnessID, Address: s.peer.Address()})
	}
}

func (s *stream) forgetSession() { s.sessionID, s.runID, s.baselines = 0, 0, nil }

func prefetchEntries(batch []delivery) {
	for _, d := range batch {
		prefetch.ForWrite(d.entry)
	}
	for _, d := range batch {
		prefetch.ForWrite(d.entry.gate)
	}
}

// acknowledge marks the whole batch first, so that each gate advances once.
func (s *stream) acknowledge(batch []delivery) {
	for _, d := range batch {
		d.entry.acknowledged |= d.witnessBit
	}
	s.advanceGates(batch)
}

func (s *stream) advanceGates(batch []delivery) {
	for _, d := range batch {
		if !s.isClosed && d.entry.gate.advance() {
			s.config.OnAdvance(d.rangeID, d.entry.gate)
		}
	}
}

func (s *stream) handleInitRequest(message *wire.Message) {
	for _, tag := range message.GetInitRequest().GetTags() {
		s.config.OnInit(tag, func(position routing.Position, gate *Gate) {
			reply := &wire.TagInit{RangeId: tag.RangeId, WitnessEpoch: tag.WitnessEpoch, Nonce: tag.Nonce, Position: uint64(position)}
			history := s.histories.find(routing.Tag{RangeID: tag.RangeId, WitnessEpoch: tag.WitnessEpoch})
			if tag.IsRenewal {
				history = &writeHistory{keyHashes: gate.listPendingKeyHashes()}
			}
			if history != nil && s.historyBytes < maxBatchBytes {
				reply.HasHistory, reply.KeyHashes = true, history.keyHashes
				s.historyBytes += 8 * len(reply.KeyHashes)
			}
			s.enqueueInitReply(reply)
		})
	}
}

func (s *stream) enqueueInitReply(reply *wire.TagInit) {
	s.initReplies = append(s.initReplies, reply)
	s.sender.Schedule()
}
