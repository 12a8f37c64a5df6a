package store

import (
	"math"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// A recovered range skips this many generations and versions, so that it outranks whatever the
// lost replicas went on to do, and no version that a client holds can match again.
const (
	recoveryGenerationGap = 1 << 20
	recoveryVersionGap    = 1 << 40
)

// handleRecover first lets a leader that has lost its quorum step down. Raft takes up to twice
// leaderQuorumTicks for that, which can be longer than the controller's dead timeout.
func (r *replica) handleRecover(c call, request *wire.Recover) {
	r.store.pollUntil(c.Deadline, func() bool {
		if r.leader != nil && !r.hasLiveQuorum() {
			return false
		}
		r.recoverRange(c, request)
		return true
	}, func() {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the leader of range %d has yet to step down", r.getRangeID())
	})
}

// recoverRange makes the applied state of this replica a new range. The other stores have no
// replica of it yet, so they answer its first campaign with a request for a snapshot.
func (r *replica) recoverRange(c call, request *wire.Recover) {
	s, old := r.store, r.descriptor()
	stores := request.GetStores()
	switch {
	case !isPlacementValid(old, stores, request.GetWitnesses()) || !routing.ContainsMember(stores, s.self.Id):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "recovery needs %d distinct stores that include the survivor", minReplicaCount)
		return
	case r.leaderID != 0 || r.hasLiveQuorum():
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "range %d still has a majority", old.RangeId)
		return
	case !r.isIdle() || !s.rangeIDs.canAllocate(1):
		c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica of range %d is busy", old.RangeId)
		return
	}
	d := old.CloneVT()
	d.RangeId, d.Generation, d.FrozenFor = s.rangeIDs.allocate(), old.Generation+recoveryGenerationGap, nil
	d.Witnesses, d.WitnessEpoch = slices.Clone(request.Witnesses), 1
	assignVoters(d, stores)
	recovered := &wire.RangeState{
		Range: d.CloneVT(), AppliedPosition: uint64(routing.InitialPosition), LastVersion: r.state.LastVersion + recoveryVersionGap,
	}
	r.stop()
	s.workers.MustRun("recover a range", func() error {
		batch := s.machine.NewBatch()
		batch.DestroyRange(old, math.MaxUint32, false)
		batch.CreateRange(recovered)
		if err := batch.Commit(); err != nil {
			return err
		}
		return s.machine.FlushGeneration() // no log entry would repeat this after a crash
	}, func() {
		s.logger.Warn("recovered a range without its majority", "range", old.RangeId, "new_range", d.RangeId, "applied", r.getApplied())
		s.forgetReplica(r, math.MaxUint32)
		replyWithRoute(c, s.addReplica(recovered, nil, recovery.Fence{IsAdmitted: true}))
	})
}
