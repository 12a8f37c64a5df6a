package store

import (
	"cmp"
	"slices"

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
	// seenCommit is the commit index at the last call of broadcastUrgentCommit.
	seenCommit uint64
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
	idleTicks     int
	// frozenTicks counts while the range is frozen, during which it stays awake.
	frozenTicks int
	// blockedTicks counts while the gate stays at blockedIndex, and blockedTickLimit backs off.
	blockedTicks, blockedTickLimit int
	blockedIndex                   uint64
	gateMonitor                    witness.GateMonitor
	commitWaiters                  []commitWaiter
}

func (r *replica) startLeadership() {
	r.leader = &leadership{
		replica: r, term: r.log.Term, gate: witness.NewGate(r.log.Commit), announcedIndex: r.log.Commit,
		seenCommit: r.log.Commit, blockedTickLimit: blockedGateTicks,
	}
	r.leader.writes.releaseMemory()
	r.store.metrics.leaders.Inc()
	if !r.election.isPlanned {
		r.store.metrics.elections.Inc()
	}
}

// establish runs once the first entry of the term is applied.
func (l *leadership) establish() {
	l.isEstablished = true
	l.replica.store.announcer.OfferHistory(l.replica.descriptor())
	l.replica.store.scheduler.scheduleReadRound(l)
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
		l.change.call.Fail(wire.Code_CODE_UNAVAILABLE, "range %d lost its leader during the change", r.getRangeID())
	}
	if l.reconfiguration != nil {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, "it lost its leader")
	}
}

// canPropose reports whether an entry stamped with the applied descriptor would take effect.
func (l *leadership) canPropose() bool {
	return !l.hasEnded && l.isEstablished && l.change == nil && l.replica.raft.CanPropose()
}

// newCommand returns a command with the stamp of the applied descriptor.
func (l *leadership) newCommand() *wire.Command {
	command := &wire.Command{}
	l.stampCommand(command)
	return command
}

func (l *leadership) stampCommand(command *wire.Command) {
	command.WitnessEpoch, command.UnixNanoseconds = l.replica.getSummary().WitnessEpoch, l.replica.store.loop.WallTime().UnixNano()
}

// propose sends an entry to the log, the peers and the witnesses. It requires canPropose.
func (l *leadership) propose(command *wire.Command) {
	r := l.replica
	r.raft.Propose(encodeCommand(command))
	r.wake()
	r.handleRaftChanges()
}

// announceNewEntries announces every entry that the gate does not know of: in a new term, all
// entries above the commit index, each to the witnesses of its own stamp.
func (l *leadership) announceNewEntries() {
	r := l.replica
	if l.announcedIndex == r.log.GetLastIndex() {
		return
	}
	for _, entry := range r.log.GetEntriesAfter(l.announcedIndex) {
		l.announcedIndex = entry.Position.Index()
		command := l.writes.findCommand(l.announcedIndex)
		if command == nil {
			command = mustDecodeCommand(entry)
		}
		announcement := newAnnouncement(r.getRangeID(), entry.Position, command)
		witnesses := r.getSummary().Witnesses
		if epoch := command.GetWitnessEpoch(); epoch != r.getSummary().WitnessEpoch {
			witnesses = r.log.findWitnesses(r.descriptor(), epoch)
		}
		r.store.announcer.Announce(r.getRangeID(), l.gate, l.announcedIndex, announcement, witnesses)
	}
	r.raft.RaiseCommitLimit(l.gate.Witnessed())
}

func (s *Store) handleGateAdvance(rangeID uint64, gate *witness.Gate) {
	if r := s.replicas.getAndPrefetch(rangeID); r != nil && r.leader != nil && r.leader.gate == gate {
		r.raft.RaiseCommitLimit(gate.Witnessed())
		r.handleRaftChanges()
	}
}

// broadcastUrgentCommit tells the followers at once of a commit that may change the descriptor. For
// writes, the next append or heartbeat carries the commit index soon enough, and saves half the messages.
func (l *leadership) broadcastUrgentCommit() {
	r := l.replica
	if r.log.Commit > l.seenCommit && (!l.isEstablished || l.change != nil) {
		r.raft.BroadcastCommit()
	}
	l.seenCommit = r.log.Commit
}

func (l *leadership) tick() {
	r := l.replica
	l.expireWrites()
	r.store.reporter.markBlocking(l.gateMonitor.Tick(l.gate))
	l.transferIfGateIsBlocked()
	l.updateAbsences()
	l.advanceReconfiguration()
	l.resumeAbandonedMerge()
	if l.hasEnded {
		return
	}
	r.replicatedIndex = max(r.replicatedIndex, r.raft.GetReplicatedIndex())
	r.truncateLog()
	if l.idleTicks++; l.idleTicks >= quiesceTicks && l.isIdle() {
		l.quiesce()
		return
	}
	r.store.proposer.schedule(l)
	r.raft.Tick()
	r.handleRaftChanges()
}

func (l *leadership) isIdle() bool {
	r := l.replica
	isLagging := func(member memberAddress) bool {
		hasBacklog := l.applyBacklogs[member.replicaID] > 0 // Only heartbeats reveal its end.
		return (hasBacklog || r.raft.GetMatchIndex(member.replicaID) < r.log.GetLastIndex()) && r.store.peers.IsLive(member.storeID)
	}
	return l.canPropose() && l.reconfiguration == nil && len(l.writes.pending) == 0 && l.readIndex.isEmpty() &&
		r.getSummary().FrozenFor == nil && len(r.waitingReads) == 0 && r.getApplied().Index() == r.log.GetLastIndex() &&
		!slices.ContainsFunc(r.index.addresses, isLagging) && r.hasLiveQuorum()
}

// quiesce stops ticks and heartbeats. A follower that misses this last heartbeat times out, and
// its pre-vote wakes the leader.
func (l *leadership) quiesce() {
	l.replica.isAwake = false
	l.writes.releaseMemory()
	l.replica.raft.Quiesce()
}

// transferIfGateIsBlocked passes leadership to a follower that reaches the witnesses when this
// store does not. An orderly transfer would wait for the last entry to commit.
func (l *leadership) transferIfGateIsBlocked() {
	r := l.replica
	var successor *wire.Replica
	if l.gate.IsBlocked() && l.gate.Witnessed() == l.blockedIndex {
		successor = l.findBestFollower(func(member *wire.Replica) bool {
			return r.store.peers.ReachesWitnessQuorum(member.Store.Id, r.descriptor().Witnesses)
		})
	}
	l.blockedIndex = l.gate.Witnessed()
	if successor == nil {
		l.blockedTicks = 0
	} else if l.blockedTicks++; l.blockedTicks >= l.blockedTickLimit {
		l.blockedTicks, l.blockedTickLimit = 0, min(2*l.blockedTickLimit, 16*blockedGateTicks)
		r.raft.SendTimeoutNow(successor.Id)
	}
}

// findBestFollower returns the eligible live voter with the longest log, or nil.
func (l *leadership) findBestFollower(isEligible func(member *wire.Replica) bool) (best *wire.Replica) {
	r := l.replica
	for _, member := range r.descriptor().Replicas {
		if member.Id == r.id || member.Role == roleLearner || !r.store.peers.CanLead(member.Store.Id) || !isEligible(member) {
			continue
		}
		if best == nil || r.raft.GetMatchIndex(member.Id) > r.raft.GetMatchIndex(best.Id) {
			best = member
		}
	}
	return best
}

// isCaughtUp reports whether member can reach the end of the log within about a round trip.
func (l *leadership) isCaughtUp(member *wire.Replica) bool {
	const maxLagEntries = 16
	index := l.replica.raft.GetMatchIndex(member.Id)
	return index > 0 && index+maxLagEntries >= l.replica.log.Commit && l.replica.store.peers.IsLive(member.Store.Id)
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
	if r := l.replica; r.raft.CanPropose() {
		r.raft.TransferLeadership(successor.Id)
		r.wake()
	}
}
