package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// replica is this store's member of one Raft group.
type replica struct {
	store *Store
	id    uint32
	// state is the applied state. It is replaced and never modified, so workers may hold it.
	state *wire.RangeState
	// applied and index repeat parts of state.
	applied routing.Position
	index   descriptorIndex
	// raft is not started if id is 0. Every call that can change its role or log is followed by handleRaftChanges.
	raft raft.Node
	log  memoryLog
	// lastWrite numbers the log batch that holds the newest entry, term or vote of this replica.
	lastWrite uint64
	// replicatedIndex is the highest index that the leader knows all replicas to have.
	replicatedIndex uint64
	// awaitedIndex is the highest index for which the replica has requested a commit notice.
	awaitedIndex uint64
	// replayIndex is the commit index that the replica started with.
	replayIndex uint64
	createdAt   time.Duration

	// leaderID is the replica that leads the current term, or 0 if unknown.
	leaderID uint32
	// leader is set while this replica leads.
	leader   *leadership
	election electionTimer
	// unlistedSenders maps the senders that are not in the applied descriptor yet to their stores.
	unlistedSenders map[uint32]uint32

	apply        applyQueue
	waitingReads []*read
	checksum     *checksumResult

	// fence covers what the replica may have forgotten, if the store's disk is an old one.
	fence recovery.Fence
	// isStopped means that the replica only occupies its keys until it is removed.
	isStopped bool
	// isAwake means that the replica needs ticks, and isTicking that it is in the scheduler's list.
	isAwake, isTicking bool
}

// addReplica starts a replica from its applied state. It continues previous, or else the log
// that was recovered for it at boot. Unless fence admits it, it starts by collecting evidence.
func (s *Store) addReplica(rangeState *wire.RangeState, previous *raftlog.Recovered, fence recovery.Fence) *replica {
	groupID := getGroupID(rangeState.Range, s.self.Id)
	if previous == nil {
		previous = s.replicas.claimRecoveredLog(groupID)
	}
	r := &replica{store: s, id: groupID.ReplicaID, fence: fence, createdAt: s.loop.Now()}
	r.setState(rangeState, true)
	s.replicas.add(r)
	s.retainMembers(rangeState.Range)
	if r.id == 0 {
		r.isStopped = true // it applied its own removal before the last shutdown
		return r
	}

	var isContinued bool
	r.log, isContinued = newMemoryLog(previous, r.getApplied())
	r.replayIndex = r.log.Commit
	if !isContinued {
		s.log.reset(r)
	}
	r.raft.Start(r.id, &r.log.Log, getRaftMembers(rangeState.Range), raftHost{r})
	r.apply.queuedIndex = r.getApplied().Index()
	r.expectElection()
	s.recovery.Start(r.getRangeID(), r)
	r.handleRaftChanges()
	s.reporter.markChanged(r.getRangeID())
	return r
}

// stop ends the replica's part in Raft and fails the requests that wait for it.
func (r *replica) stop() {
	r.isStopped = true
	r.store.recovery.Stop(r.getRangeID())
	if r.leader != nil {
		r.leader.end()
	}
	r.store.reader.retryWaitingReads(r)
}

// forgetReplica releases the keys of a stopped replica, whose ID is dead up to tombstone.
func (s *Store) forgetReplica(r *replica, tombstone uint32) {
	s.replicas.remove(r, tombstone)
	s.releaseMembers(r.descriptor())
	s.reporter.markChanged(r.getRangeID())
}

func (s *Store) retainMembers(d *wire.Descriptor) {
	s.peers.Retain(d)
	s.announcer.Retain(d.Witnesses)
}

func (s *Store) releaseMembers(d *wire.Descriptor) {
	s.peers.Release(d)
	s.announcer.Release(d.Witnesses)
}

func (r *replica) descriptor() *wire.Descriptor { return r.state.Range }
func (r *replica) getRangeID() uint64           { return r.index.summary.RangeId }
func (r *replica) getApplied() routing.Position { return r.applied }

// getSummary returns the fields of the descriptor that requests are checked against. The caller must not retain them.
func (r *replica) getSummary() *wire.Descriptor { return &r.index.summary }

func (r *replica) setState(state *wire.RangeState, hasNewDescriptor bool) {
	r.state, r.applied = state, routing.Position(state.AppliedPosition)
	if hasNewDescriptor {
		r.index.update(state.Range)
	}
}

func (r *replica) getGroupID() raftlog.GroupID {
	return raftlog.GroupID{RangeID: r.getRangeID(), ReplicaID: r.id}
}

// getRoute names a term only together with its leader. A candidate's term may die with the
// candidate, and would then outrank every later hint of the actual leader.
func (r *replica) getRoute() *wire.Route {
	route := &wire.Route{Range: r.descriptor(), LeaderStoreId: r.getStoreID(r.leaderID)}
	if route.LeaderStoreId != 0 {
		route.Term = r.log.Term
	}
	return route
}

// getStoreID returns the store of a replica of this range, or 0 if it is unknown.
func (r *replica) getStoreID(replicaID uint32) uint32 {
	if storeID := r.index.findStoreID(replicaID); storeID != 0 {
		return storeID
	}
	return r.unlistedSenders[replicaID]
}

// isActive reports whether the replica may vote and answer.
func (r *replica) isActive() bool { return r.fence.IsAdmitted && !r.isStopped }

// isIdle reports whether the replica has applied all that it knows to be committed, so that no
// worker has its state or is about to.
func (r *replica) isIdle() bool {
	return !r.isStopped && !r.apply.isRunning && r.getApplied().Index() >= r.log.Commit
}
