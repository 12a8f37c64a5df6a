package store

import (
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/witness"
)

const (
	peerHeartbeatTicks = 3
	// peerTimeoutTicks of silence make a peer suspect. A reset connection does so at once.
	peerTimeoutTicks = 14
	// peerRedialTicks of silence replace the connection, which TCP's backoff may keep silent.
	peerRedialTicks = 40
	// peerLingerTicks is how long a peer is kept after the last shared range.
	peerLingerTicks = 200
)

// peerSet carries Raft messages to other stores, detects their failures, and exchanges the marks
// that reveal an old disk.
type peerSet struct {
	store   *Store
	byID    map[uint32]*peer
	ordered []*peer
	flusher *event.Trigger

	// marks holds the newest fsynced mark of each store that this one has heard from.
	marks        map[uint32]*wire.Mark
	unsavedMarks map[uint32]bool
	// rosters holds the newest roster of each cell that a peer belongs to.
	rosters map[uint32]*wire.Roster
}

func newPeerSet(s *Store, marks map[uint32]*wire.Mark) *peerSet {
	set := &peerSet{
		store: s, byID: map[uint32]*peer{},
		marks: map[uint32]*wire.Mark{}, unsavedMarks: map[uint32]bool{}, rosters: map[uint32]*wire.Roster{},
	}
	maps.Copy(set.marks, marks)
	set.flusher = event.NewTrigger(s.loop, set.flush)
	return set
}

func (s *peerSet) getOrAdd(member *wire.Member) *peer {
	p := s.byID[member.Id]
	if p == nil {
		p = newPeer(s.store.loop, member)
		p.control.conn.OnDisconnect = func(error) { s.markSilent(p) }
		s.byID[member.Id], s.ordered = p, append(s.ordered, p)
		s.sendHeartbeat(p)
	}
	return p
}

func (s *peerSet) retain(d *wire.Descriptor)  { s.countRange(d, 1) }
func (s *peerSet) release(d *wire.Descriptor) { s.countRange(d, -1) }

func (s *peerSet) countRange(d *wire.Descriptor, delta int) {
	for _, member := range d.Replicas {
		if member.Store.Id != s.store.self.Id {
			s.getOrAdd(member.Store).rangeCount += delta
		}
	}
}

func (s *peerSet) close() {
	for _, p := range s.ordered {
		p.close()
	}
}

// isLive reports whether a store, which may be this one, takes part in Raft.
func (s *peerSet) isLive(storeID uint32) bool {
	if storeID == s.store.self.Id {
		return s.store.isHealthy()
	}
	p := s.byID[storeID]
	return p != nil && p.isLive
}

func (s *peerSet) canLead(storeID uint32) bool {
	if storeID == s.store.self.Id {
		return !s.store.isStopping
	}
	return s.isLive(storeID) && !s.byID[storeID].heartbeat.IsStopping
}

// isDegraded requires that storeID is this store or a live one.
func (s *peerSet) isDegraded(storeID uint32) bool {
	if storeID == s.store.self.Id {
		return s.store.degradation.isDegraded()
	}
	return s.byID[storeID].heartbeat.IsDegraded
}

// reachesWitnessQuorum reports whether another store could open the commit gate for witnesses.
func (s *peerSet) reachesWitnessQuorum(storeID uint32, witnesses []*wire.Member) bool {
	reachableCount, revokedCount := 0, 0
	for _, member := range witnesses {
		if s.isWitnessRevoked(member.Id) {
			revokedCount++
		} else if s.byID[storeID].reportsWitness(member.Id) {
			reachableCount++
		}
	}
	return witness.IsQuorum(reachableCount, revokedCount)
}

func (s *peerSet) isWitnessRevoked(witnessID uint32) bool {
	return routing.IsRevoked(s.rosters[routing.GetIssuingCell(witnessID)], witnessID)
}

func (s *peerSet) learnRoster(roster *wire.Roster) {
	if known := s.rosters[roster.GetCell()]; roster != nil && (known == nil || roster.Version > known.Version) {
		s.rosters[roster.Cell] = roster
		s.store.announcer.RecheckRevocations()
	}
}

func (s *peerSet) hasUnsavedMarks() bool { return len(s.unsavedMarks) > 0 }

func (s *peerSet) saveMarks(batch *raftlog.Batch) {
	for _, storeID := range slices.Sorted(maps.Keys(s.unsavedMarks)) {
		batch.SetPeerMark(storeID, s.marks[storeID])
	}
	clear(s.unsavedMarks)
}

func (s *peerSet) recordMark(storeID uint32, mark *wire.Mark) {
	known := s.marks[storeID]
	if routing.IsMarkAfter(mark, known) {
		s.marks[storeID], s.unsavedMarks[storeID] = mark, true
	}
}

// openOutbox returns the outbox for a message that is about to be added, or nil if it could not be of use.
func (s *peerSet) openOutbox(storeID uint32, isBulk bool) *outbox {
	p := s.byID[storeID]
	if p == nil || !p.isLive || !s.store.isHealthy() {
		return nil
	}
	outbox := &p.control
	if isBulk {
		outbox = &p.bulk
	}
	if outbox.isFull() {
		return nil
	}
	s.flusher.Schedule()
	return outbox
}

// sendNotice queues a message that is not one of Raft's, or drops it if it could not be of use.
func (s *peerSet) sendNotice(storeID uint32, notice *wire.RaftMessage) {
	if outbox := s.openOutbox(storeID, false); outbox != nil {
		outbox.addNotice(notice)
	}
}

func (s *peerSet) sendHeartbeat(p *peer) {
	p.isHeartbeatDue = true
	s.flusher.Schedule()
}

func (s *peerSet) sendHeartbeats() {
	for _, p := range s.ordered {
		s.sendHeartbeat(p)
	}
}

func (s *peerSet) flush() {
	if s.store.isHalted {
		return
	}
	for _, p := range s.ordered {
		if p.isHeartbeatDue || len(p.control.messages) > 0 {
			header := s.newBatchHeader(p, false)
			if p.isHeartbeatDue {
				header.Heartbeat, p.isHeartbeatDue = s.newHeartbeat(p), false
			}
			p.control.flush(header)
		}
		if len(p.bulk.messages) > 0 {
			p.bulk.flush(s.newBatchHeader(p, true))
		}
	}
}

func (s *peerSet) newBatchHeader(p *peer, isBulk bool) *wire.StoreBatch {
	mark := s.store.log.mark
	header := &wire.StoreBatch{From: s.store.self, ToStoreId: p.member.Id, BootEpoch: mark.BootEpoch, IsBulk: isBulk}
	if p.hasConfirmed {
		header.Mark = mark
	}
	return header
}

func (s *peerSet) newHeartbeat(p *peer) *wire.StoreHeartbeat {
	return &wire.StoreHeartbeat{
		ReceiverBootEpoch: p.bootEpoch, ReceiverMark: s.marks[p.member.Id],
		IsHealthy: s.store.isHealthy(), IsStopping: s.store.isStopping, IsDegraded: s.store.degradation.isDegraded(),
		UnixNanoseconds: s.store.loop.WallTime().UnixNano(), ReceiverLagNanoseconds: int64(p.lag),
		HearsReceiver: p.heartbeat != nil, SharesRange: p.rangeCount > 0,
		ReachableWitnessIds: s.store.announcer.GetReachableIDs(), Roster: s.rosters[s.store.config.Node.Cell],
	}
}

func (s *peerSet) tick() {
	for _, p := range s.ordered {
		if p.silentTicks++; p.silentTicks == peerTimeoutTicks {
			s.markSilent(p)
		}
		if !p.isLive {
			s.countDownTick(p)
		}
		if s.store.tickCount%peerRedialTicks == 0 {
			p.checkConnections()
		}
		if p.unneededTicks++; p.rangeCount > 0 {
			p.unneededTicks = 0
		}
	}
	s.ordered = slices.DeleteFunc(s.ordered, func(p *peer) bool {
		if p.unneededTicks < peerLingerTicks {
			return false
		}
		p.close()
		delete(s.byID, p.member.Id)
		return true
	})
	if s.store.tickCount%peerHeartbeatTicks == 0 {
		s.sendHeartbeats()
	}
}

// countDownTick wakes the leaders that may now record the absence of p.
func (s *peerSet) countDownTick(p *peer) {
	if p.downTicks++; p.downTicks != countTicks(s.store.config.AbsenceDelay) {
		return
	}
	for _, r := range s.store.replicas.list() {
		if r.leader != nil && routing.FindReplicaOnStore(r.descriptor(), p.member.Id) != nil {
			r.wake()
		}
	}
}

// isLongDown reports whether another store has not been live for the absence delay.
func (s *peerSet) isLongDown(storeID uint32) bool {
	p := s.byID[storeID]
	return p != nil && p.downTicks >= countTicks(s.store.config.AbsenceDelay)
}

func (s *peerSet) handleBatch(conn event.Conn, batch *wire.StoreBatch) {
	store := s.store
	if store.self.Id == 0 || batch.ToStoreId != store.self.Id || batch.From.GetId() == 0 {
		return
	}
	isNeeded := batch.Heartbeat.GetSharesRange() || len(batch.Messages) > 0
	if !isNeeded && s.byID[batch.From.Id] == nil {
		return
	}
	p := s.getOrAdd(batch.From)
	if batch.BootEpoch < p.bootEpoch {
		return // A late acknowledgement could promise more than the peer's disk now has.
	}
	if batch.BootEpoch > p.bootEpoch {
		p.bootEpoch = batch.BootEpoch
		s.markSilent(p)
	}
	if !batch.IsBulk {
		p.inbound, p.silentTicks = conn, 0
	}
	if isNeeded {
		p.unneededTicks = 0
	}
	if batch.Mark != nil {
		s.recordMark(p.member.Id, batch.Mark)
	}
	if batch.Heartbeat != nil {
		s.handleHeartbeat(p, batch.Heartbeat)
	}
	if !p.isLive || !store.isHealthy() {
		return
	}
	for index, message := range batch.Messages {
		prefetchReplicas(batch.Messages, index, func(message **wire.RaftMessage) *replica { return store.replicas.get((*message).RangeId) })
		store.handleRaftMessage(p.member.Id, message)
	}
}

func (s *peerSet) handleHeartbeat(p *peer, heartbeat *wire.StoreHeartbeat) {
	if !s.store.checkMark(heartbeat.ReceiverMark, p.member.Address) ||
		!s.store.checkMark(&wire.Mark{BootEpoch: heartbeat.ReceiverBootEpoch}, p.member.Address) {
		return
	}
	hasSeenBoot := heartbeat.ReceiverBootEpoch == s.store.log.mark.BootEpoch
	if p.heartbeat == nil {
		s.sendHeartbeat(p)
	}
	p.heartbeat, p.hasConfirmed = heartbeat, p.hasConfirmed || hasSeenBoot
	p.lag = time.Duration(s.store.loop.WallTime().UnixNano() - heartbeat.UnixNanoseconds)
	s.learnRoster(heartbeat.Roster)
	s.setLive(p, heartbeat.IsHealthy && heartbeat.HearsReceiver && hasSeenBoot)
}

func (s *peerSet) handleInboundClose(conn event.Conn) {
	for _, p := range s.ordered {
		if p.inbound == conn {
			s.markSilent(p)
		}
	}
}

func (s *peerSet) markSilent(p *peer) {
	p.heartbeat = nil
	s.setLive(p, false)
}

// setLive tells the shared ranges about a change. Quiescent ranges depend on it: they stay quiescent
// only for as long as no message between the two stores can have been lost.
func (s *peerSet) setLive(p *peer, isLive bool) {
	if p.isLive == isLive || s.store.isHalted {
		return
	}
	if p.isLive, p.downTicks = isLive, 0; isLive {
		s.store.withdrawDeclaredLoss(p.member.Id)
		p.bulk.sendPing() // connects before the first append
	} else {
		p.bulk.conn.Close()
	}
	s.store.logger.Info("a peer's liveness changed", "peer", p.member.Address, "is_live", isLive)
	s.sendHeartbeat(p)
	for _, r := range s.store.replicas.list() {
		member := routing.FindReplicaOnStore(r.descriptor(), p.member.Id)
		switch {
		case member == nil || r.isStopped:
		case isLive:
			r.handlePeerUp()
		default:
			r.handlePeerDown(member)
		}
	}
}
