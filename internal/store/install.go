package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
)

var errReplicaBusy = errors.New("an overlapping replica or snapshot is busy")

// installer decides which snapshots may replace local replicas, and installs them.
type installer struct {
	*resources
	identity  *identityKeeper
	lifecycle *replicaLifecycle
	calls     *rpc.Pool
	peers     *liveness.Tracker
	reporter  *reporter
	receiver  *snapshot.Receiver
	repairer  *repairer
	compactor *compactor
}

// ReportSnapshot implements snapshot.Source.
func (r *localReplica) ReportSnapshot(replicaID uint32, isInstalled bool) {
	r.execute(r.HandleSnapshotSent(replicaID, isInstalled))
}

// GetLoad implements snapshot.Source.
func (r *localReplica) GetLoad() (operationsPerSecond float64, sizeBytes uint64) {
	if r.leader == nil {
		return 0, 0
	}
	return r.leader.load.readsPerSecond + r.leader.load.writesPerSecond, r.leader.load.sizeBytes
}

// checkOffer accepts a snapshot for a busy replica, because the install checks again.
func (i *installer) checkOffer(offered *wire.RangeState) error {
	for _, r := range i.replicas.findOverlapping(offered.Range) {
		r.execute(r.HandleCommittedDescriptor(offered.Range))
	}
	switch err := i.checkInstall(offered); {
	case !i.reporter.acceptsMigrations && i.isMigration(offered.Range):
		return fmt.Errorf("store %d accepts no range from another cell", i.self.Id)
	case i.isRefusedLearner(offered.Range):
		return snapshot.ErrDraining
	case errors.Is(err, errReplicaBusy):
		return nil
	default:
		return err
	}
}

// isMigration reports whether a snapshot with descriptor d starts a move from another cell.
//
// A cell may be removed only if no range can arrive afterwards. Its controller cannot ensure that,
// because a placement that it or a predecessor granted can be carried out at any later time. So the
// stores refuse such moves, and the controller waits until each has reported that it does.
func (i *installer) isMigration(d *wire.Descriptor) bool {
	return d.Cell != i.config.Node.Cell && routing.FindReplicaOnStore(d, i.self.Id).GetRole() == wire.ReplicaRole_REPLICA_ROLE_LEARNER
}

// checkInstall returns why a snapshot must not replace the local replicas that it overlaps, or nil.
func (i *installer) checkInstall(offered *wire.RangeState) (err error) {
	d := offered.Range
	replicaID := raftlog.GetGroupID(d, i.self.Id).ReplicaID
	if replicaID <= i.replicas.tombstones[d.RangeId] {
		return fmt.Errorf("replica %d of range %d does not belong on this store", replicaID, d.RangeId)
	}
	replaced := i.replicas.findOverlapping(d)
	for _, r := range replaced {
		position := routing.Position(offered.AppliedPosition)
		isSameReplica := r.GetRangeID() == d.RangeId && r.GetID() == replicaID
		switch absorber := i.replicas.findAbsorber(r); {
		case r.IsDiverged():
			return fmt.Errorf("the replica of range %d has committed entries that the range has lost", r.GetRangeID())
		case isSameReplica && r == i.repairer.stopped:
			if position < r.GetApplied() { // After a crash, its log would not continue the state.
				return fmt.Errorf("the snapshot is at %s, and the damaged replica has applied %s", position, r.GetApplied())
			}
		case isSameReplica && (position <= r.GetApplied() || r.GetLog().Contains(position) && !r.NeedsSnapshot()):
			// Installing would drop later entries that this replica has acknowledged.
			return snapshot.ErrNotNeeded
		case !isSameReplica && !routing.IsReplicaObsolete(r.GetDescriptor(), i.self.Id, d):
			return fmt.Errorf("the snapshot overlaps the replica of range %d", r.GetRangeID())
		case routing.CountRecoveries(d.Generation) > routing.CountRecoveries(r.GetDescriptor().Generation) &&
			r.GetRangeID() != d.RangeId && bytes.Compare(r.GetDescriptor().EndKey, d.EndKey) > 0:
			// A recovery leaves the other keys of a merge that it has missed. Only the controller knows whether they have a newer range.
			return fmt.Errorf("the replica of range %d may have the last copy of keys beyond the snapshot", r.GetRangeID())
		case absorber != nil && !isSameReplica && !slices.Contains(replaced, absorber):
			return fmt.Errorf("range %d has yet to absorb range %d", absorber.GetRangeID(), r.GetRangeID())
		case !r.IsIdle() || !isSameReplica && i.replicas.isReplaying():
			err = errReplicaBusy
		}
	}
	if i.replicas.isReserved(d) {
		err = errReplicaBusy
	}
	return err
}

func (i *installer) awaitInstall(offered *wire.RangeState, done func(err error)) {
	i.replicas.changed.Wait(i.loop.Now()+busyReplicaTimeout,
		func() bool { return !errors.Is(i.checkInstall(offered), errReplicaBusy) },
		func(bool) { done(i.checkInstall(offered)) })
}

// installSnapshot requires that checkInstall passes.
func (i *installer) installSnapshot(writer *apply.SnapshotWriter, done func()) {
	d := writer.GetState().Range
	constraint, replaced := i.replicas.getConstraintOfNewReplica(d), i.replicas.findOverlapping(d)
	i.replicas.reserve(d)
	var descriptors []*wire.Descriptor
	var previous *localReplica
	for _, r := range replaced {
		r.stop()
		descriptors = append(descriptors, r.GetDescriptor())
		if r.getGroupID() == raftlog.GetGroupID(d, i.self.Id) {
			previous = r
		}
	}
	// If the install has to wait for disk space, the replaced replicas stay stopped and all others continue.
	i.workers.MustRun("install a snapshot", func() error { return writer.Install(descriptors) }, func() {
		i.replicas.endReservation(d)
		for _, r := range replaced {
			tombstone := replica.RangeTombstone
			if r.GetRangeID() == d.RangeId {
				tombstone = 0 // the new replica outranks the old one, or is the same
			}
			i.lifecycle.forgetReplica(r, tombstone)
		}
		if previous != nil {
			i.lifecycle.continueReplica(previous, writer.GetState()).ResetLeaderTimeout()
		} else {
			i.lifecycle.addReplica(writer.GetState(), nil, constraint).ResetLeaderTimeout()
		}
		i.metrics.snapshots.Inc()
		done()
	})
}

func (i *installer) handleSnapshotOffer(c call, offer *wire.OfferSnapshot) {
	if version := clusterversion.GetRangeVersion(offer.GetState().GetRange()); !i.identity.adoptClusterVersion(version) {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "store %d cannot persist cluster version %d", i.self.Id, version)
		return
	}
	i.receiver.HandleOffer(c, offer)
}

// isRefusedLearner reports whether a snapshot with descriptor d would give a draining store a replica.
// A move that was planned before the drain can be carried out at any later time.
func (i *installer) isRefusedLearner(d *wire.Descriptor) bool {
	return i.reporter.isDraining && !routing.IsVoter(routing.FindReplicaOnStore(d, i.self.Id))
}
