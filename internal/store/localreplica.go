package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/readpath"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// localReplica is a replica together with what the components of its store keep about it. They share
// one allocation, so that an event costs few CPU cache misses.
type localReplica struct {
	replica.Replica
	executor executor
	// leader is set from the action StartLeadership to the action EndLeadership.
	leader *leadership
	// lastWrite numbers the log batch that holds the newest entry, term or vote of this replica.
	lastWrite uint64
	// replayIndex is the commit index of the log that was recovered at boot.
	replayIndex uint64
	apply       applyQueue
	// published is what the readers of all loops know of the replica.
	published    *readpath.Replica
	checksum     *checksumResult
	survivorScan *survivorScan
	// isReadable repeats that of published, whose memory other CPUs hold.
	isReadable bool
	// isTicking records membership in the scheduler's list.
	isTicking bool
	// lacksKeys repeats that of the state. See discardOutdatedKeys.
	lacksKeys bool
}

// executor carries out the actions of replicas.
type executor func(r *localReplica, actions replica.Actions)

// execute carries out the result of an event of r.
func (r *localReplica) execute(actions replica.Actions) { r.executor(r, actions) }

func (r *localReplica) setReadable(isReadable bool) {
	if isReadable != r.isReadable {
		r.isReadable = isReadable
		r.published.SetReadable(isReadable)
	}
}

func (r *localReplica) stop() { r.execute(r.Stop()) }

func (r *localReplica) getGroupID() raftlog.GroupID {
	return raftlog.GroupID{RangeID: r.GetRangeID(), ReplicaID: r.GetID()}
}

func (r *localReplica) hasWaitingRequests() bool {
	return r.published.HasWaitingReads() || r.leader != nil && (len(r.leader.writes.pending) > 0 || len(r.leader.readIndex.waiting) > 0)
}

// addReplica starts a replica from its applied state. It continues previous, or else the log
// that was recovered for it at boot. Unless constraint admits it, it starts by collecting evidence.
func (s *Store) addReplica(state *wire.RangeState, previous *raftlog.Recovered, constraint recovery.VoteConstraint) *localReplica {
	isFirstStart := previous == nil
	if isFirstStart {
		previous = s.replicas.claimRecoveredLog(raftlog.GetGroupID(state.Range, s.self.Id))
	}
	owner := readpath.Owner{ClusterID: s.loop.GetIdentity().ClusterID, StoreID: s.self.Id}
	r := &localReplica{executor: s.executor, published: s.reads.source.AddReplica(owner, state)}
	actions := r.Start(s.replicaEnvironment, s.self.Id, state, previous, constraint)
	if r.apply.queuedIndex, r.lacksKeys = r.GetApplied().Index(), state.LacksKeys; r.lacksKeys {
		r.apply.phase = applyEnded
		defer s.awaitSnapshot(r)
	}
	if s.replicas.add(r); isFirstStart {
		s.replicas.trackReplay(r, r.GetLog().Commit)
	}
	s.retainMembers(state.Range)
	if r.execute(actions); !r.IsStopped() {
		s.recovery.Start(r.GetRangeID(), recoveringReplica{r})
	}
	return r
}

// continueReplica starts a replica with state, and with the term, vote and log of the stopped one.
// It drops the entries unless they continue state.
func (s *Store) continueReplica(stopped *localReplica, state *wire.RangeState) *localReplica {
	log := stopped.GetLog()
	previous := &raftlog.Recovered{HardState: log.HardState, Base: log.GetBase(), Entries: log.GetEntriesAfter(log.GetBase().Index())}
	r := s.addReplica(state, previous, stopped.GetVoteConstraint())
	r.lastWrite = max(r.lastWrite, stopped.lastWrite) // The log may not be synced yet.
	s.replicas.trackReplay(r, stopped.replayIndex)
	return r
}

// restartReplica undoes the stop of r.
func (s *Store) restartReplica(r *localReplica) {
	s.forgetReplica(r, 0)
	s.continueReplica(r, r.GetState())
}

// forgetReplica releases the keys of a stopped replica, whose ID is dead up to tombstone.
func (s *Store) forgetReplica(r *localReplica, tombstone uint32) {
	s.replicas.remove(r, tombstone)
	s.reads.source.RemoveReplica(r.published)
	s.releaseMembers(r.GetDescriptor())
	s.reporter.markChanged(r.GetRangeID())
}

func (s *Store) retainMembers(d *wire.Descriptor) {
	s.peers.Retain(d)
	s.announcer.Retain(recovery.GetWitnesses(d))
}

func (s *Store) releaseMembers(d *wire.Descriptor) {
	s.peers.Release(d)
	s.announcer.Release(recovery.GetWitnesses(d))
}
