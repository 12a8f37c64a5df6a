package replica

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// quiesceTicks without activity let a range become quiescent.
const quiesceTicks = 2

type leaderPhase uint8

const (
	phaseElected leaderPhase = iota
	// phaseEstablished means that an entry of the term is applied, and so all earlier ones.
	phaseEstablished
	phaseEnded
)

// Leader is the state of one term in which a replica leads. It is never reused, so nothing that was
// started in one term can complete in another.
type Leader struct {
	replica *Replica
	term    uint64
	phase   leaderPhase
	// witnessedIndex ends the prefix of the log that is committed, or that witnesses have acknowledged in this term.
	witnessedIndex uint64
	notices        commitNotices
	idleTicks      int

	// readRound is the one in progress, or the zero value.
	readRound ReadRound

	// adminEntry is the one in flight. Nothing is proposed behind it.
	adminEntry      *proposedAdminEntry
	reconfiguration *reconfiguration
	merge           *pendingMerge
	// reservedPosition may be just beyond the log. See ReservePosition.
	reservedPosition routing.Position
	// frozenTicks counts while the range is frozen, during which it stays awake.
	frozenTicks int

	// destroyedIDs has the outgoing voters whose stores have acknowledged entries in their place. A crash can
	// bring such a voter back without the entries, so its heartbeats commit nothing.
	destroyedIDs []uint32
	// applyBacklogs has, by replica ID, the unapplied entries in each follower's last response, if they
	// exceeded maxSuccessorBacklog.
	applyBacklogs map[uint32]uint64
	commitTimer   commitTimer
	protection    protectionTimer
	lag           lagTimer
}

func (r *Replica) startLeadership() {
	l := &Leader{
		replica: r, term: r.log.Term, witnessedIndex: r.log.Commit, notices: commitNotices{seenIndex: r.log.Commit},
		commitTimer: commitTimer{gateLimitTicks: blockedGateTicks},
	}
	r.leader = l
	r.outbox.add(StartLeadership{Leader: l, CommitIndex: l.witnessedIndex, IsFailover: r.election.cause == causeFailover})
	// The acknowledgements of earlier terms are unknown, so every uncommitted entry is announced again.
	for _, entry := range r.log.GetEntriesAfter(l.witnessedIndex) {
		if hasUnknownKind(entry) {
			l.announceUnknownEntry(entry.Position)
		} else {
			l.announce(entry.Position, MustDecodeCommand(entry))
		}
	}
}

// endLeadership fails everything that waits for the term, if the replica leads.
func (r *Replica) endLeadership() {
	l := r.leader
	if l == nil {
		return
	}
	l.phase, r.leader = phaseEnded, nil
	r.outbox.add(EndLeadership{})
	if l.adminEntry != nil {
		r.outbox.addError(l.adminEntry.call, wire.Code_CODE_UNAVAILABLE, "range %d lost its leader during the change", r.GetRangeID())
	}
	if l.reconfiguration != nil {
		l.abortReconfiguration(wire.Code_CODE_UNAVAILABLE, "it lost its leader")
	}
	l.advanceMerge()
}

// GetTerm returns the term that l leads.
func (l *Leader) GetTerm() uint64 { return l.term }

// HasEnded reports whether the replica no longer leads the term.
func (l *Leader) HasEnded() bool { return l.phase == phaseEnded }

// CanPropose reports whether an entry that is based on the applied descriptor would take effect.
func (l *Leader) CanPropose() bool {
	return l.phase == phaseEstablished && l.adminEntry == nil && l.replica.raft.CanPropose()
}

// Propose records the time and the witness epoch in command, and sends it to the log,
// the followers and the witnesses. It requires CanPropose.
func (l *Leader) Propose(command *wire.Command) Actions {
	r := l.replica
	l.appendCommand(command)
	l.announce(r.log.GetLastPosition(), command)
	return r.getActions()
}

func (l *Leader) appendCommand(command *wire.Command) {
	r := l.replica
	command.WitnessEpoch, command.UnixNanoseconds = r.GetSummary().WitnessEpoch, r.env.Clock.WallTime().UnixNano()
	data := encodeCommand(command, &r.env.EntryPool)
	l.promiseCommitNotice(len(data))
	r.raft.Propose(data)
	r.wake()
}

// announce sends an entry to the witnesses of the epoch in its command.
func (l *Leader) announce(position routing.Position, command *wire.Command) {
	r := l.replica
	witnesses := r.GetSummary().Witnesses
	if epoch := command.GetWitnessEpoch(); epoch != r.GetSummary().WitnessEpoch {
		witnesses = r.log.findWitnesses(r.GetDescriptor(), epoch)
	}
	r.outbox.addAnnounce(position.Index(), newAnnouncement(r.GetRangeID(), position, command), witnesses)
}

// announceUnknownEntry invalidates all keys for an entry of a later release, which has no readable witness epoch. The
// entry can take effect only in the epoch that the changes before it lead to.
func (l *Leader) announceUnknownEntry(position routing.Position) {
	r := l.replica
	d := r.GetDescriptor()
	for _, change := range r.log.changes {
		if change.index < position.Index() && change.BaseGeneration == d.Generation {
			d = change.Range
		}
	}
	announcement := &wire.Announcement{RangeId: r.GetRangeID(), WitnessEpoch: d.WitnessEpoch, Position: uint64(position), RaisesFloor: true}
	r.outbox.addAnnounce(position.Index(), announcement, d.Witnesses)
}

// HandleWitnessed lets the entries up to index commit, which have passed the commit gate.
func (l *Leader) HandleWitnessed(index uint64) Actions {
	r := l.replica
	if !l.HasEnded() {
		l.witnessedIndex = index
		r.raft.RaiseCommitLimit(index)
		r.handleRaftChanges()
	}
	return r.getActions()
}

func (l *Leader) handleApplied() {
	if l.phase == phaseElected && l.replica.applied.Term() == l.term {
		l.phase = phaseEstablished
		l.replica.outbox.add(EstablishLeadership{})
	}
	l.advanceReconfiguration()
	l.advanceMerge()
}

func (l *Leader) tick(hasWaitingRequests bool) {
	r := l.replica
	l.transferIfCommitIsStalled()
	l.updateAbsences()
	l.fillReservedPosition()
	l.publishSkip()
	l.removeRevokedWitnesses()
	l.advanceReconfiguration()
	l.advanceMerge()
	l.resumeAbandonedMerge()
	l.raiseVersion()
	r.replicatedIndex = max(r.replicatedIndex, r.raft.GetReplicatedIndex())
	r.TruncateLog(r.replicatedIndex)
	l.lag.advance(r.log.Commit, r.env.Clock.Now())
	l.idleTicks++
	if l.idleTicks >= quiesceTicks && !hasWaitingRequests && l.canQuiesce() {
		// A follower that misses the last heartbeat times out, and its pre-vote wakes the leader.
		r.lifecycle = Quiescent
		r.raft.Quiesce()
		return
	}
	wasTransferring := !r.raft.CanPropose()
	r.raft.Tick()
	r.handleRaftChanges()
	if wasTransferring && l.CanPropose() {
		r.outbox.add(ResumeProposals{})
	}
}

func (l *Leader) canQuiesce() bool {
	r := l.replica
	isLagging := func(member memberAddress) bool {
		hasBacklog := l.applyBacklogs[member.replicaID] > 0 // Only heartbeats reveal its end.
		return (hasBacklog || r.raft.GetMatchIndex(member.replicaID) < r.log.GetLastIndex()) && r.env.Peers.IsLive(member.storeID)
	}
	return l.CanPropose() && l.reconfiguration == nil && l.readRound == ReadRound{} && !r.isVersionOutdated() &&
		r.GetSummary().FrozenFor == nil && r.applied.Index() == r.log.GetLastIndex() &&
		!slices.ContainsFunc(r.index.addresses, isLagging) && r.HasLiveQuorum()
}
