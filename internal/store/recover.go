package store

import (
	"cmp"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// rangeRecoverer creates a range from its last replica, or an empty one for the keys of a lost cell.
type rangeRecoverer struct {
	*resources
	identity  *identityKeeper
	lifecycle *replicaLifecycle
	rangeIDs  *rangeIDAllocator
}

// handleRecover first lets a leader that has lost its quorum step down. Raft takes up to twice
// raft.QuorumTicks for that, which can be longer than the controller's dead timeout.
func (m *rangeRecoverer) handleRecover(c call, r *localReplica, request *wire.Recover) {
	isReady := func() bool {
		return !m.replicas.isReplaying() && (request.IgnoresMajority || r.leader == nil || r.HasLiveQuorum())
	}
	m.replicas.changed.Wait(c.Deadline, isReady, func(isReady bool) {
		switch {
		case !isReady || r.IsStopped() || r.lacksKeys:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d is replaying, is stopped, lacks its keys or has yet to step down", r.GetRangeID())
		case !request.IgnoresMajority && (r.GetLeaderID() != 0 || r.HasLiveQuorum()):
			c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d still has a majority", r.GetRangeID())
		case request.IsDryRun:
			m.requireReadable(c, r, false, func() { c.Reply(describeSurvivor(r)) })
		case !replica.IsPlacementValid(r.GetDescriptor(), request.Stores, request.Witnesses) || !routing.ContainsMember(request.Stores, m.self.Id):
			c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "recovery needs %d distinct stores that include the survivor", replica.MinVoterCount)
		default:
			m.requireReadable(c, r, true, func() {
				r.execute(r.ForceCommit())
				m.replicas.changed.Wait(c.Deadline, func() bool { return r.IsIdle() || r.IsStopped() }, func(bool) { m.recoverRange(c, r, request) })
			})
		}
	})
}

func describeSurvivor(r *localReplica) *wire.Message {
	evidence := r.GetEvidence()
	if r.NeedsSnapshot() { // It lacks the files of its next entry, so a recovery gets only the applied state.
		evidence.LastPosition, evidence.Committed = uint64(r.GetApplied()), r.GetDescriptor()
	}
	response := &wire.EvidenceResponse{Replicas: []*wire.ReplicaEvidence{evidence}}
	return &wire.Message{Body: &wire.Message_EvidenceResponse{EvidenceResponse: response}}
}

// recoverRange makes the applied state of this replica a new range. The other stores have no
// replica of it yet, so they answer its first campaign with a request for a snapshot.
func (m *rangeRecoverer) recoverRange(c call, r *localReplica, request *wire.Recover) {
	old := r.GetDescriptor()
	if !r.IsIdle() {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d is busy", old.RangeId)
		return
	}
	rangeID := m.rangeIDs.allocate(m.self.Id, 1)
	if rangeID == 0 {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the store has yet to reserve a range ID for the recovery of range %d", old.RangeId)
		return
	}
	d := routing.TruncateAt(old, request.RightNeighbour)
	d.RangeId, d.OriginalRangeId, d.FrozenFor = rangeID, routing.GetBoundaryID(old), nil
	d.Generation, d.Cell = max(old.Generation, request.BaseGeneration)+routing.RecoveryGenerationGap, cmp.Or(request.Cell, old.Cell)
	d.Witnesses, d.WitnessEpoch = slices.Clone(request.Witnesses), 1
	d.SkipPositions = nil
	routing.AssignVoters(d, request.Stores)
	recovered := &wire.RangeState{
		Range: d.CloneVT(), AppliedPosition: uint64(routing.InitialPosition),
		ImportHistory: r.GetState().ImportHistory, VersionedBounds: r.GetState().VersionedBounds,
		LastVersion: getRecoveredVersion(r.GetState(), d.Generation, request),
	}
	r.stop()
	m.workers.MustRun("recover a range", func() error {
		batch := m.machine.NewBatch()
		remainder := &wire.Descriptor{RangeId: old.RangeId, StartKey: d.EndKey, EndKey: old.EndKey}
		batch.DestroyRange(remainder, replica.RangeTombstone, routing.ContainsKey(old, d.EndKey))
		batch.CreateRange(recovered)
		if err := batch.Commit(); err != nil {
			return err
		}
		return m.machine.FlushGeneration() // no log entry would repeat this after a crash
	}, func() {
		m.logger.Warn("recovered a range without its majority", "range", old.RangeId, "new_range", d.RangeId, "applied", r.GetApplied())
		m.lifecycle.forgetReplica(r, replica.RangeTombstone)
		route := m.lifecycle.addReplica(recovered, nil, recovery.VoteConstraint{IsAdmitted: true}).GetRoute()
		c.Reply(&wire.Message{Body: &wire.Message_Route{Route: route}})
	})
}

// createEmptyRange is recoverRange for keys of a lost cell, of which no replica survives. The request has the range's ID,
// so the tombstone of a replica that has moved away keeps a repetition from creating it again.
func (m *rangeRecoverer) createEmptyRange(c call, request *wire.Recover) {
	d := request.EmptyRange.CloneVT()
	d.Generation, d.Cell = request.BaseGeneration+routing.RecoveryGenerationGap, request.Cell
	d.Witnesses, d.WitnessEpoch = slices.Clone(request.Witnesses), 1
	routing.AssignVoters(d, request.Stores)
	switch {
	case !replica.IsPlacementValid(d, request.Stores, request.Witnesses) || !routing.ContainsMember(request.Stores, m.self.Id) || routing.IsSystem(d):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "an empty range needs user keys, and %d distinct stores that include the receiver", replica.MinVoterCount)
		return
	case m.replicas.isReplaying() || m.replicas.isReserved(d) || len(m.replicas.findOverlapping(d)) > 0 || m.replicas.tombstones[d.RangeId] != 0 ||
		!m.identity.adoptClusterVersion(clusterversion.GetRangeVersion(d)):
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the store is replaying, or has or had a replica with the keys of range %d", d.RangeId)
		return
	}
	lastVersion := getRecoveredVersion(&wire.RangeState{Range: &wire.Descriptor{}}, d.Generation, request)
	created := &wire.RangeState{Range: d, AppliedPosition: uint64(routing.InitialPosition), LastVersion: lastVersion}
	m.replicas.reserve(d)
	m.workers.MustRun("create an empty range", func() error {
		batch := m.machine.NewBatch()
		batch.CreateRange(created)
		if err := batch.Commit(); err != nil {
			return err
		}
		return m.machine.FlushGeneration() // no log entry would repeat this after a crash
	}, func() {
		m.replicas.endReservation(d)
		route := m.lifecycle.addReplica(created, nil, recovery.VoteConstraint{IsAdmitted: true}).GetRoute()
		c.Reply(&wire.Message{Body: &wire.Message_Route{Route: route}})
	})
}
