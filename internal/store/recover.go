package store

import (
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// A recovered range skips this many generations and versions, so that it outranks whatever the
// lost replicas went on to do, and no version that a client holds can match again.
const (
	recoveryGenerationGap = 1 << 20
	recoveryVersionGap    = 1 << 40
)

// handleRecover first lets a leader that has lost its quorum step down. Raft takes up to twice
// raft.QuorumTicks for that, which can be longer than the controller's dead timeout.
func (s *Store) handleRecover(c call, r *localReplica, request *wire.Recover) {
	s.replicas.changed.Wait(c.Deadline, func() bool { return r.leader == nil || r.HasLiveQuorum() }, func(isSatisfied bool) {
		if isSatisfied {
			s.recoverRange(c, r, request)
		} else {
			c.Fail(wire.Code_CODE_UNAVAILABLE, "the leader of range %d has yet to step down", r.GetRangeID())
		}
	})
}

// recoverRange makes the applied state of this replica a new range. The other stores have no
// replica of it yet, so they answer its first campaign with a request for a snapshot.
func (s *Store) recoverRange(c call, r *localReplica, request *wire.Recover) {
	old := r.GetDescriptor()
	stores := request.GetStores()
	switch {
	case !replica.IsPlacementValid(old, stores, request.GetWitnesses()) || !routing.ContainsMember(stores, s.self.Id):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "recovery needs %d distinct stores that include the survivor", replica.MinVoterCount)
		return
	case r.GetLeaderID() != 0 || r.HasLiveQuorum():
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d still has a majority", old.RangeId)
		return
	case !r.IsIdle():
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d is busy", old.RangeId)
		return
	}
	rangeID := s.rangeIDs.allocate(s.self.Id, 1)
	if rangeID == 0 {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the store has yet to reserve a range ID for the recovery of range %d", old.RangeId)
		return
	}
	d := old.CloneVT()
	d.RangeId, d.Generation, d.FrozenFor = rangeID, old.Generation+recoveryGenerationGap, nil
	d.Witnesses, d.WitnessEpoch = slices.Clone(request.Witnesses), 1
	assignVoters(d, stores)
	recovered := &wire.RangeState{
		Range: d.CloneVT(), AppliedPosition: uint64(routing.InitialPosition), LastVersion: r.GetState().LastVersion + recoveryVersionGap,
	}
	r.stop()
	s.workers.MustRun("recover a range", func() error {
		batch := s.machine.NewBatch()
		batch.DestroyRange(old, replica.RangeTombstone, false)
		batch.CreateRange(recovered)
		if err := batch.Commit(); err != nil {
			return err
		}
		return s.machine.FlushGeneration() // no log entry would repeat this after a crash
	}, func() {
		s.logger.Warn("recovered a range without its majority", "range", old.RangeId, "new_range", d.RangeId, "applied", r.GetApplied())
		s.forgetReplica(r, replica.RangeTombstone)
		route := s.addReplica(recovered, nil, recovery.Fence{IsAdmitted: true}).GetRoute()
		c.Reply(&wire.Message{Body: &wire.Message_Route{Route: route}})
	})
}
