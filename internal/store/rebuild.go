package store

import (
	"errors"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

// rebuilder is a store's part in the rebuild of a system range. Package rebuild describes the protocol.
type rebuilder struct {
	*resources
	identity    *identityKeeper
	lifecycle   *replicaLifecycle
	link        *member.Link
	controllers *controllerHost
	rangeIDs    *rangeIDAllocator
	staged      stagedRecords
}

// learnEpochs takes epochs from any node, or nil, and stops the controllers that they replace.
func (b *rebuilder) learnEpochs(received *wire.SystemEpochs) {
	h := b.controllers
	merged := routing.MergeEpochs(b.config.Node.Cell, h.epochs, received)
	if merged == h.epochs {
		return
	}
	h.epochs = merged
	for _, hosted := range slices.Clone(h.hosted) {
		if routing.IsOfEarlierEpoch(hosted.GetDescriptor(), merged) {
			h.stop(hosted.leader)
		}
	}
	b.identity.update(func(identity *wire.Identity) error {
		identity.SystemEpochs = routing.MergeEpochs(identity.Cell, identity.SystemEpochs, merged)
		return nil
	}, func(err error) {
		b.logger.Warn("a system range has been rebuilt", "cell_epoch", merged.CellEpoch, "root_epoch", merged.RootEpoch, "save_error", err)
	})
}

// destroyFencedReplicas runs at each tick, because a replica may be busy, or come from a late snapshot.
func (b *rebuilder) destroyFencedReplicas() {
	if b.controllers.epochs == nil || b.replicas.isReplaying() {
		return
	}
	for _, cell := range []uint32{0, b.config.Node.Cell} {
		start, _ := keys.GetSystemSpan(cell)
		if r := b.replicas.findByKey(start); r != nil && routing.IsOfEarlierEpoch(r.GetDescriptor(), b.controllers.epochs) && r.IsIdle() {
			r.execute(r.Destroy(replica.RangeTombstone))
		}
	}
}

func (b *rebuilder) handleEpochFence(c call, fence *wire.EpochFence) {
	if refusal := clusterversion.Require(b.config.Identity.GetClusterVersion(), clusterversion.V5, `"zephyr rebuild"`); refusal != nil {
		c.Fail(refusal.Code, "%s", refusal.Message)
		return
	}
	epochs := &wire.SystemEpochs{Cell: b.config.Node.Cell}
	if fence.GetIncludesCell() {
		epochs.CellEpoch = fence.Epoch
	}
	if fence.GetIncludesRoot() {
		epochs.RootEpoch = fence.Epoch
	}
	b.identity.update(func(identity *wire.Identity) error {
		if last := identity.EpochFence.GetEpoch(); fence.GetEpoch() <= last {
			return fmt.Errorf("another rebuild has taken epoch %d", last)
		}
		identity.EpochFence, identity.SystemEpochs = fence, routing.MergeEpochs(identity.Cell, identity.SystemEpochs, epochs)
		if fence.IncludesCell {
			identity.ControllerAddresses = fence.ControllerAddresses
		}
		return nil
	}, func(err error) {
		if err == nil {
			b.learnEpochs(epochs)
			b.link.ForgetController()
		}
		b.acknowledgeRebuildStep(c, err)
	})
}

func (b *rebuilder) acknowledgeRebuildStep(c call, err error) {
	if err != nil {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
	} else {
		c.Reply(&wire.Message{})
	}
}

func (b *rebuilder) handleAssignIdentity(c call, request *wire.AssignIdentity) {
	b.identity.update(func(identity *wire.Identity) error {
		isForeign := func(clusterID uint64) bool { return clusterID != 0 && clusterID != request.GetClusterId() }
		switch {
		case identity.NodeId != 0 || identity.Incarnation != request.GetIncarnation() || identity.Cell != routing.GetIssuingCell(request.GetNodeId()):
			return errors.New("the data directory is not the empty one that the plan has described")
		case isForeign(identity.ClusterId) || isForeign(b.config.ClusterID):
			return fmt.Errorf("the store is not meant for cluster %016x", request.ClusterId)
		}
		identity.ClusterId, identity.NodeId, identity.FormatVersion = request.ClusterId, request.NodeId, max(identity.FormatVersion, request.ClusterVersion)
		return nil
	}, func(err error) {
		if err == nil {
			b.identity.adoptIdentity()
			b.identity.publishClusterVersion()
		}
		b.acknowledgeRebuildStep(c, err)
	})
}

// handleCreateSystemRange waits until the replica of the earlier epoch is destroyed.
func (b *rebuilder) handleCreateSystemRange(c call, request *wire.CreateSystemRange) {
	d := request.GetRange().CloneVT()
	if d != nil && routing.IsSystem(d) && len(request.StagedPart) > 0 { // The store may have no ID yet.
		b.acknowledgeRebuildStep(c, b.staged.addPart(request))
		return
	}
	if d == nil || !routing.IsSystem(d) || !routing.IsVoter(routing.FindReplicaOnStore(d, b.self.Id)) || len(d.Replicas) < replica.MinVoterCount {
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "a rebuild needs a system range with at least %d voters, one of them on store %d", replica.MinVoterCount, b.self.Id)
		return
	}
	records, err := b.staged.takeRecords(request)
	if err != nil {
		b.acknowledgeRebuildStep(c, err)
		return
	}
	isVacant := func() bool { return len(b.replicas.findOverlapping(d)) == 0 && !b.replicas.isReserved(d) }
	b.replicas.changed.Wait(c.Deadline, isVacant, func(isVacant bool) {
		d.RangeId = b.rangeIDs.allocate(b.self.Id, 1)
		switch fenced := b.config.Identity.Get().EpochFence.GetEpoch(); {
		case fenced != routing.GetEpoch(d) || fenced == 0:
			c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "the range has epoch %d, and the store's last fence %d", routing.GetEpoch(d), fenced)
		case !isVacant || d.RangeId == 0:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "the store still has a replica of the range, or has yet to reserve a range ID")
		default:
			b.createSystemRange(d, records, func() { c.Reply(&wire.Message{}) })
		}
	})
}

func (b *rebuilder) createSystemRange(d *wire.Descriptor, records []*wire.SystemRecord, done func()) {
	var state *wire.RangeState
	b.replicas.reserve(d)
	b.workers.MustRun("rebuild a system range", func() (err error) {
		if state, err = writeInitialState(b.machine, d, records); err != nil {
			return err
		}
		return b.machine.FlushGeneration() // no log entry would repeat this after a crash
	}, func() {
		b.replicas.endReservation(d)
		b.lifecycle.addReplica(state, nil, recovery.VoteConstraint{IsAdmitted: true})
		done()
	})
}
