package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/readpath"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
	"github.com/zephyrline/zephyr/internal/witness"
)

// replicaLifecycle starts, restarts and destroys the local replicas.
type replicaLifecycle struct {
	*resources
	peers       *liveness.Tracker
	announcer   *witness.Announcer
	recovery    *recovery.Manager
	reporter    *reporter
	reads       *readServer
	receiver    *snapshot.Receiver
	environment *replica.Environment
	executor    executor
}

// addReplica starts a replica from its applied state. It continues previous, or else the log
// that was recovered for it at boot. Unless constraint admits it, it starts by collecting evidence.
func (m *replicaLifecycle) addReplica(state *wire.RangeState, previous *raftlog.Recovered, constraint recovery.VoteConstraint) *localReplica {
	isFirstStart := previous == nil
	if isFirstStart {
		previous = m.replicas.claimRecoveredLog(raftlog.GetGroupID(state.Range, m.self.Id))
	}
	owner := readpath.Owner{ClusterID: m.loop.GetIdentity().ClusterID, StoreID: m.self.Id}
	r := &localReplica{executor: m.executor, published: m.reads.source.AddReplica(owner, state)}
	actions := r.Start(m.environment, m.self.Id, state, previous, constraint)
	if r.apply.queuedIndex, r.lacksKeys = r.GetApplied().Index(), state.LacksKeys; r.lacksKeys {
		r.apply.phase = applyEnded
		defer m.awaitSnapshot(r)
	}
	if m.replicas.add(r); isFirstStart {
		m.replicas.trackReplay(r, r.GetLog().Commit)
	}
	m.retainMembers(state.Range)
	if r.execute(actions); !r.IsStopped() {
		m.recovery.Start(r.GetRangeID(), recoveringReplica{r})
	}
	return r
}

// continueReplica starts a replica with state, and with the term, vote and log of the stopped one.
// It drops the entries unless they continue state.
func (m *replicaLifecycle) continueReplica(stopped *localReplica, state *wire.RangeState) *localReplica {
	log := stopped.GetLog()
	previous := &raftlog.Recovered{HardState: log.HardState, Base: log.GetBase(), Entries: log.GetEntriesAfter(log.GetBase().Index())}
	r := m.addReplica(state, previous, stopped.GetVoteConstraint())
	r.lastWrite = max(r.lastWrite, stopped.lastWrite) // The log may not be synced yet.
	m.replicas.trackReplay(r, stopped.replayIndex)
	return r
}

// restartReplica undoes the stop of r.
func (m *replicaLifecycle) restartReplica(r *localReplica) {
	m.forgetReplica(r, 0)
	m.continueReplica(r, r.GetState())
}

// forgetReplica releases the keys of a stopped replica, whose ID is dead up to tombstone.
func (m *replicaLifecycle) forgetReplica(r *localReplica, tombstone uint32) {
	m.replicas.remove(r, tombstone)
	m.reads.source.RemoveReplica(r.published)
	m.releaseMembers(r.GetDescriptor())
	m.reporter.markChanged(r.GetRangeID())
}

func (m *replicaLifecycle) retainMembers(d *wire.Descriptor) {
	m.peers.Retain(d)
	m.announcer.Retain(recovery.GetWitnesses(d))
}

func (m *replicaLifecycle) releaseMembers(d *wire.Descriptor) {
	m.peers.Release(d)
	m.announcer.Release(recovery.GetWitnesses(d))
}

// destroyWhenIdle destroys r once it has applied all that it knows to be committed, and no merge needs its keys.
func (m *replicaLifecycle) destroyWhenIdle(r *localReplica, tombstone uint32) {
	canDestroy := func() bool { return r.IsIdle() && !m.replicas.isReplaying() && m.replicas.findAbsorber(r) == nil }
	// After a timeout, the notice or request that led here is repeated.
	m.replicas.changed.Wait(m.loop.Now()+busyReplicaTimeout, func() bool { return r.IsStopped() || canDestroy() }, func(bool) {
		if canDestroy() {
			r.execute(r.Destroy(tombstone))
		}
	})
}

// destroyReplica deletes the data of a stopped replica.
func (m *replicaLifecycle) destroyReplica(r *localReplica, tombstone uint32) {
	d := r.GetDescriptor()
	m.workers.MustRun("destroy a replica", func() error {
		batch := m.machine.NewBatch()
		batch.DestroyRange(d, tombstone, true)
		return batch.Commit()
	}, func() {
		m.forgetReplica(r, tombstone)
	})
}
