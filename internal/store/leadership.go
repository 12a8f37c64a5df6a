package store

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/witness"
)

const (
	// quiesceTicks without activity let a range go quiescent.
	quiesceTicks = 2
	// blockedGateTicks is how long the gate may stay blocked while another store could open it.
	blockedGateTicks = 20
	// maxSuccessorBacklog is the number of unapplied entries above which a follower is handed
	// leadership only as a last resort. Writes would wait until it had applied them all.
	maxSuccessorBacklog = 48
)

// leadership is the state of one term in which a replica leads. It is never reused, so nothing
// that was started in one term can complete in another.
type leadership struct {
	replica *replica
	term    uint64
	gate    *witness.Gate
	// announcedIndex is the last entry that the gate knows of.
	announcedIndex uint64
	// isEstablished means that an entry of this term is applied, and so all earlier ones.
	isEstablished bool
	hasEnded      bool

	writes    writeQueue
	readIndex readIndexQueue
	// change is the admin command in flight. Nothing is proposed behind it.
	change          *proposedChange
	reconfiguration *reconfiguration
	load            rangeLoad

	// applyBacklogs has, by replica ID, the unapplied entries in each follower's last response, if they
	// exceeded maxSuccessorBacklog.
	applyBacklogs map[uint32]uint64
	// mayBeProbing means that an empty append in the next Ready may be looking for a follower's log end.
	mayBeProbing bool
	idleTicks    int
	// frozenTicks counts while the range is frozen, during which it stays awake.
	frozenTicks int
	// transferTicks is positive while Raft drops proposals because of a transfer.
	transferTicks int
	// blockedTicks counts while the gate stays at blockedIndex, and blockedTickLimit backs off.
	blockedTicks, blockedTickLimit int
	blockedIndex                   uint64
	gateMonitor                    witness.GateMonitor
	commitWaiters                  []commitWaiter
}

func (r *replica) startLeadership() {
	r.leader = &leadership{
		replica: r, term: r.log.term, gate: witness.NewGate(r.log.commit), announcedIndex: r.log.commit,
		blockedTickLimit: blockedGateTicks,
	}
	r.store.metrics.leaders.Inc()
	if !r.election.isPlanned {
		r.store.metrics.elections.Inc()
	}
}

// establish runs once the first entry of the term is applied.
func (l *leadership) establish() {
	l.isEstablished = true
	l.replica.store.load.startTracking(l)
	l.replica.store.controllers.start(l)
}

// end fails everything that waits for this term.
func (l *leadership) end() {
	r := l.replica
	l.hasEnded, r.leader = true, nil
	l.gate.Close()
	r.store.metrics.leaders.Dec()
	r.store.controllers.stop(l)
	l.failWrites()
	l.failReadRounds()
	if l.change != nil {
		l.change.call.fail(wire.Code_CODE_UNAVAILABLE, "range %d lost its leader during the change", r.getRangeID())
	}
	if l.reconfiguration != nil {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, "it lost its leader")
	}
}

// canPropose reports whether an entry stamped with the applied descriptor would take effect.
func (l *leadership) canPropose() bool {
	l.replica.drainReady()
	return !l.hasEnded && l.isEstablished && l.change == nil && l.transferTicks == 0
}

// shouldSendAppend reports whether a MsgApp is of use to its follower. Raft treats one that is not
// sent as lost, and probes again after the next heartbeat.
func (l *leadership) shouldSendAppend(message *raftpb.Message) bool {
	if len(message.GetEntries()) == 0 {
		return l.needsEmptyAppends()
	}
	return l.applyBacklogs[uint32(message.GetTo())] < maxUnappliedEntries
}

// needsEmptyAppends reports whether appends without entries are worth sending. Raft sends one to
// each follower after every commit, which doubles the messages of a range with small batches. For
// writes, the next append or heartbeat carries the commit index soon enough.
func (l *leadership) needsEmptyAppends() bool {
	return l.mayBeProbing || !l.isEstablished || l.change != nil || l.transferTicks > 0
}

// newCommand returns a command with the stamp of the applied descriptor.
func (l *leadership) newCommand() *wire.Command {
	d := l.replica.descriptor()
	return &wire.Command{
		WitnessEpoch: d.WitnessEpoch, Witnesses: d.Witnesses, UnixNanoseconds: l.replica.store.loop.WallTime().UnixNano(),
	}
}

// finishProposal sends the entry that was just proposed to the log, the peers and the witnesses.
func (l *leadership) finishProposal(err error) {
	r := l.replica
	if err != nil {
		panic(fmt.Sprintf("range %d dropped a proposal in term %d: %v", r.getRangeID(), l.term, err))
	}
	r.wake()
	r.drainReady()
}

// announceNewEntries announces every entry that the gate does not know of: in a new term, all
// entries above the commit index, each to the witnesses in its own stamp.
func (l *leadership) announceNewEntries() {
	r := l.replica
	witnessed := l.gate.Witnessed()
	for _, entry := range r.log.getEntriesAfter(max(l.announcedIndex, r.log.base.Index())) {
		command := l.writes.findCommand(entry.GetIndex())
		if command == nil {
			command = mustDecodeCommand(entry)
		}
		announcement := newAnnouncement(r.getRangeID(), getEntryPosition(entry), command)
		r.store.announcer.Announce(r.getRangeID(), l.gate, entry.GetIndex(), announcement, command.GetWitnesses())
		l.announcedIndex = entry.GetIndex()
	}
	if l.gate.Witnessed() > witnessed {
		l.repeatAcknowledgements()
	}
}

func (s *Store) handleGateAdvance(rangeID uint64, gate *witness.Gate) {
	if r := s.replicas.get(rangeID); r != nil && r.leader != nil && r.leader.gate == gate {
		r.leader.repeatAcknowledgements()
	}
}

// repeatAcknowledgements steps again the acknowledgements that the gate has clamped.
func (l *leadership) repeatAcknowledgements() {
	r := l.replica
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if index := l.gate.GetRealIndex(id); index > progress.Match {
			r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, To: new(uint64(r.id)), Term: new(l.term), Index: &index})
		}
	})
}

func (l *leadership) tick() {
	r := l.replica
	r.raft.Tick()
	l.transferTicks = max(0, l.transferTicks-1)
	l.expireWrites()
	r.store.reporter.markBlocking(l.gateMonitor.Tick(l.gate))
	l.transferIfGateIsBlocked()
	l.updateAbsences()
	l.advanceReconfiguration()
	l.resumeAbandonedMerge()
	if l.hasEnded {
		return
	}
	r.store.proposer.schedule(l)

	isCaughtUp := true
	replicatedIndex := uint64(math.MaxUint64)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		replicatedIndex = min(replicatedIndex, progress.Match)
		if progress.Match < r.log.getLastIndex() && r.store.peers.isLive(r.getStoreID(uint32(id))) {
			isCaughtUp = false
		}
	})
	r.replicatedIndex = max(r.replicatedIndex, replicatedIndex)
	r.truncateLog()
	if l.idleTicks++; l.idleTicks >= quiesceTicks && isCaughtUp && l.isIdle() {
		l.quiesce()
	}
}

func (l *leadership) isIdle() bool {
	r := l.replica
	return l.canPropose() && l.reconfiguration == nil && len(l.writes.pending) == 0 && l.readIndex.isEmpty() &&
		r.descriptor().FrozenFor == nil &&
		len(r.waitingReads) == 0 && r.getApplied().Index() == r.log.getLastIndex() && r.hasLiveQuorum()
}

// quiesce stops ticks and heartbeats. A follower that misses this last heartbeat times out, and
// its pre-vote wakes the leader.
func (l *leadership) quiesce() {
	r := l.replica
	r.isAwake = false
	l.writes = writeQueue{isScheduled: l.writes.isScheduled} // an idle range keeps no buffers
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != uint64(r.id) && progress.Match == r.log.commit {
			r.sendEncoded(&wire.RaftMessage{
				Type: uint32(raftpb.MsgHeartbeat), To: uint32(id), Term: l.term, Commit: r.log.commit, Quiesce: true,
			})
		}
	})
}

// transferIfGateIsBlocked passes leadership to a follower that reaches the witnesses when this
// store does not. Raft's own transfer would wait for the clamped index to reach the last entry.
func (l *leadership) transferIfGateIsBlocked() {
	r := l.replica
	var successor *wire.Replica
	if l.gate.IsBlocked() && l.gate.Witnessed() == l.blockedIndex {
		successor = l.findBestFollower(func(member *wire.Replica) bool {
			return r.store.peers.reachesWitnessQuorum(member.Store.Id, r.descriptor().Witnesses)
		})
	}
	l.blockedIndex = l.gate.Witnessed()
	if successor == nil {
		l.blockedTicks = 0
	} else if l.blockedTicks++; l.blockedTicks >= l.blockedTickLimit {
		l.blockedTicks, l.blockedTickLimit = 0, min(2*l.blockedTickLimit, 16*blockedGateTicks)
		r.sendEncoded(&wire.RaftMessage{Type: uint32(raftpb.MsgTimeoutNow), To: successor.Id, Term: l.term})
	}
}

// findBestFollower returns the eligible live voter with the longest log, or nil.
func (l *leadership) findBestFollower(isEligible func(member *wire.Replica) bool) (best *wire.Replica) {
	r := l.replica
	for _, member := range r.descriptor().Replicas {
		if member.Id == r.id || member.Role == roleLearner || !r.store.peers.canLead(member.Store.Id) || !isEligible(member) {
			continue
		}
		if best == nil || l.gate.GetRealIndex(uint64(member.Id)) > l.gate.GetRealIndex(uint64(best.Id)) {
			best = member
		}
	}
	return best
}

// isCaughtUp reports whether member can reach the end of the log within about a round trip.
func (l *leadership) isCaughtUp(member *wire.Replica) bool {
	const maxLagEntries = 16
	index := l.gate.GetRealIndex(uint64(member.Id))
	return index > 0 && index+maxLagEntries >= l.replica.log.commit && l.replica.store.peers.isLive(member.Store.Id)
}

func (l *leadership) recordApplyBacklog(replicaID uint32, unappliedCount uint64) {
	switch {
	case unappliedCount <= maxSuccessorBacklog:
		delete(l.applyBacklogs, replicaID)
	case l.applyBacklogs == nil:
		l.applyBacklogs = map[uint32]uint64{replicaID: unappliedCount}
	default:
		l.applyBacklogs[replicaID] = unappliedCount
	}
}

func (l *leadership) hasApplyBacklog(member *wire.Replica) bool {
	return l.applyBacklogs[member.Id] > 0
}

// chooseSuccessor returns a follower that has the log. It prefers one without a backlog, which
// can take over at once, and then the one on preferredStoreID.
func (l *leadership) chooseSuccessor(preferredStoreID uint32) *wire.Replica {
	isReady := func(member *wire.Replica) bool {
		return l.canSucceed(member) && !l.hasApplyBacklog(member)
	}
	return cmp.Or(
		l.findBestFollower(func(member *wire.Replica) bool { return member.Store.Id == preferredStoreID && isReady(member) }),
		l.findBestFollower(isReady),
		l.findBestFollower(l.canSucceed),
	)
}

func (l *leadership) canSucceed(member *wire.Replica) bool {
	return member.Role != roleOutgoing && l.isCaughtUp(member)
}

func (l *leadership) transferTo(successor *wire.Replica) {
	if l.transferTicks == 0 {
		l.transferTicks = leaderQuorumTicks + 1 // Raft abandons a transfer one tick earlier
		l.replica.raft.TransferLeader(uint64(successor.Id))
		l.replica.wake()
		l.replica.store.scheduler.schedule(l.replica)
	}
}
