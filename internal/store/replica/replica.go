package replica

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/prefetch"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// Lifecycle is the phase of a replica. The package documentation shows the transitions.
type Lifecycle uint8

const (
	// Recovering means that the replica may have forgotten promises. It neither votes nor answers
	// until the evidence of the other voters admits it.
	Recovering Lifecycle = iota
	// Awake means that the replica serves, and that a timeout is running.
	Awake
	// Quiescent means that the replica serves, and needs neither ticks nor heartbeats.
	Quiescent
	// Stopped means that the replica ignores all events, and only occupies its keys until it is removed.
	Stopped
)

// Replica is a store's member of one range. It must not be copied after Start.
type Replica struct {
	env         *Environment
	outbox      outbox
	id, storeID uint32
	lifecycle   Lifecycle
	// needsSnapshot is set, for good, by RequestSnapshot.
	needsSnapshot bool
	isDiverged    bool

	// leaderID is the replica that leads the current term, or 0 if it is unknown.
	leaderID uint32
	// leader is set while this replica leads.
	leader   *Leader
	election electionTimer

	// state is the applied state. It is replaced and never modified, so workers may hold it.
	state *wire.RangeState
	// applied, lacksKeys and index repeat parts of state.
	applied   routing.Position
	lacksKeys bool
	index     descriptorIndex

	// Every call to raft that can change its role, log or commit index is followed by handleRaftChanges.
	raft raft.Node
	log  memoryLog
	// applicableIndex is that of the log at the last Apply action.
	applicableIndex uint64
	// replicatedIndex is the highest index that the leader knows all replicas to have.
	replicatedIndex uint64
	// awaitedIndex is the highest index for which the replica has requested, or been promised, a commit notice.
	awaitedIndex uint64

	// constraint covers what the replica may have forgotten, if the store's disk is an old one.
	constraint recovery.VoteConstraint
	createdAt  time.Duration
	// deferredPreVote is the last request that arrived before the admission, or nil. Its sender may
	// have a backoff of several seconds by then.
	deferredPreVote *wire.RaftMessage
	// skipPositions are those of the entries that have followed the skip of a voter. The descriptor may lack them.
	skipPositions []uint64
	// unlistedSenders maps the senders that are not in the applied descriptor yet to their stores.
	unlistedSenders map[uint32]uint32
}

// Start initializes the replica of the store with storeID from its applied state. It continues the
// log recovered, which may be nil. Unless constraint admits the replica, it starts as [Recovering].
func (r *Replica) Start(env *Environment, storeID uint32, state *wire.RangeState, recovered *raftlog.Recovered, constraint recovery.VoteConstraint) Actions {
	*r = Replica{env: env, id: routing.FindReplicaOnStore(state.Range, storeID).GetId(), storeID: storeID, constraint: constraint, createdAt: env.Clock.Now()}
	r.outbox.pool = &env.actionQueues
	r.setState(state)
	r.index.update(state.Range)
	r.constraint.ExtendTo(state.Range) // state may come from a snapshot or a recovery.
	if r.isRemoved() {                 // It applied its own removal before the last shutdown.
		r.log, _ = newMemoryLog(nil, r.applied) // The store reads the log until the deletion has ended.
		return r.Destroy(state.Range.NextReplicaId - 1)
	}
	if constraint.CanAcknowledge() {
		r.lifecycle = Awake
	}
	var isContinued bool
	r.log, isContinued = newMemoryLog(recovered, r.applied)
	if !isContinued {
		r.outbox.add(ResetLog{r.log.GetBase()})
		raftHost{r}.SaveHardState(true)
	} else if len(recovered.Entries) > 0 {
		r.recordSkip(recovered.Entries)
	}
	r.raft.Start(r.id, &r.log.Log, getRaftMembers(state.Range), raftHost{r})
	r.applicableIndex = r.applied.Index()
	r.outbox.add(StartTicks{})
	r.outbox.add(ReportRoute{})
	r.expectElection()
	r.handleRaftChanges()
	return r.getActions()
}

// SetVoteConstraint admits a recovering replica, or lowers the floor of an admitted one.
func (r *Replica) SetVoteConstraint(constraint recovery.VoteConstraint) Actions {
	r.constraint = constraint
	if r.lifecycle == Recovering {
		r.lifecycle = Awake
	}
	if !recovery.IsSkip(r.log.Term, constraint.Term) || r.HasLiveQuorum() {
		r.adoptConstraintTerm()
	}
	if request := r.deferredPreVote; request != nil && r.IsServing() {
		r.deferredPreVote = nil
		return r.Receive(r.getStoreID(request.From), request)
	}
	return r.getActions()
}

// isSkipPending reports whether the replica has yet to leave out the terms of a skipped voter. It does so
// before it takes part in any term, but not while no election is possible: a store that keeps restarting
// without its peers would use up the terms of a position.
func (r *Replica) isSkipPending() bool { return r.constraint.Term > r.log.Term }

func (r *Replica) adoptConstraintTerm() {
	r.raft.AdoptTerm(r.constraint.Term)
	r.handleRaftChanges()
}

// Tick advances the timeouts. It requires NeedsTicks. The replica stays awake while hasWaitingRequests.
func (r *Replica) Tick(hasWaitingRequests bool) Actions {
	if r.leader != nil {
		r.leader.tick(hasWaitingRequests)
	} else {
		r.tickElection(hasWaitingRequests)
	}
	return r.getActions()
}

// Stop ends the replica's part in Raft.
func (r *Replica) Stop() Actions {
	if r.lifecycle != Stopped {
		r.lifecycle = Stopped
		r.endLeadership()
		r.outbox.add(StopServing{})
	}
	return r.getActions()
}

func (r *Replica) getActions() Actions { return Actions{&r.outbox} }

// wake records activity, which ends or postpones quiescence.
func (r *Replica) wake() {
	if r.leader != nil {
		r.leader.idleTicks = 0
	}
	r.endQuiescence()
}

func (r *Replica) endQuiescence() {
	if r.lifecycle == Quiescent {
		r.lifecycle = Awake
		r.outbox.add(StartTicks{})
	}
}

// IsServing reports whether the replica takes part in Raft.
func (r *Replica) IsServing() bool { return !r.IsStopped() && r.constraint.CanAcknowledge() }

// CanRead reports whether the replica may answer reads.
func (r *Replica) CanRead() bool { return !r.IsStopped() && r.constraint.CanRead() }

// NeedsTicks reports whether a timeout is running.
func (r *Replica) NeedsTicks() bool { return r.lifecycle == Awake || r.lifecycle == Recovering }

// IsStopped reports whether the replica is [Stopped].
func (r *Replica) IsStopped() bool { return r.lifecycle == Stopped }

// GetID returns the replica's ID, or 0 if it was started after its removal.
func (r *Replica) GetID() uint32 { return r.id }

// GetRangeID returns the ID of the range, which never changes.
func (r *Replica) GetRangeID() uint64 { return r.index.summary.RangeId }

// GetLeaderID returns the replica that leads the current term, or 0 if it is unknown.
func (r *Replica) GetLeaderID() uint32 { return r.leaderID }

// GetLog returns the log. The caller must not modify it.
func (r *Replica) GetLog() *raft.Log { return &r.log.Log }

// GetVoteConstraint returns the last constraint that was passed to Start or SetVoteConstraint.
func (r *Replica) GetVoteConstraint() recovery.VoteConstraint { return r.constraint }

// GetRoute names a term only together with its leader. A candidate's term may end with the
// candidate, and would then outrank every later hint of the actual leader.
func (r *Replica) GetRoute() *wire.Route {
	route := &wire.Route{Range: r.GetDescriptor(), LeaderStoreId: r.getStoreID(r.leaderID)}
	if route.LeaderStoreId != 0 {
		route.Term = r.log.Term
	}
	return route
}

// GetEvidence returns what the replica tells a recovering voter.
func (r *Replica) GetEvidence() *wire.ReplicaEvidence {
	evidence := &wire.ReplicaEvidence{RangeId: r.GetRangeID(), Term: r.log.Term, LastPosition: uint64(r.log.GetLastPosition()), IsAdmitted: r.constraint.CanAcknowledge()}
	evidence.IsRecovered = r.constraint.CanCampaign(r.log.GetLastPosition())
	for d, isCommitted := range r.log.listDescriptors(r.GetDescriptor()) {
		if isCommitted {
			evidence.Committed = d
		} else {
			evidence.Uncommitted = append(evidence.Uncommitted, d)
		}
	}
	return evidence
}

// getStoreID returns the store of a replica of this range, or 0 if it is unknown.
func (r *Replica) getStoreID(replicaID uint32) uint32 {
	if storeID := r.index.findStoreID(replicaID); storeID != 0 {
		return storeID
	}
	return r.unlistedSenders[replicaID]
}

// PrefetchIndirect starts loading what the replica points to into the CPU's cache.
func (r *Replica) PrefetchIndirect() {
	r.log.Prefetch()
	if r.leader != nil {
		prefetch.ForWrite(r.leader)
	}
}
