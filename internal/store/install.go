package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
)

// This file connects the store and its replicas to package snapshot.

var errReplicaBusy = errors.New("an overlapping replica or snapshot is busy")

func (s *Store) newSnapshotSender() *snapshot.Sender {
	return snapshot.NewSender(s.loop, snapshot.SenderConfig{
		Engine: s.engine, Machine: s.machine, Workers: s.workers, ChunkBytes: s.config.SnapshotChunkBytes,
		CPUCount: s.config.CPUCount, IsLive: s.peers.IsLive, SentBytes: s.metrics.snapshotBytes, Logger: s.logger,
	})
}

func (s *Store) newSnapshotReceiver() *snapshot.Receiver {
	return snapshot.NewReceiver(s.loop, snapshot.ReceiverConfig{
		Machine: s.machine, Workers: s.workers, HasSpace: s.disk.hasSpaceForSnapshot, OnNoSpace: s.discardOutdatedKeys,
		CheckOffer: s.checkOffer, AwaitInstall: s.awaitInstall, Install: s.installSnapshot,
		OnWriteFailure: func(err error) {
			if datadir.IsDamage(err) { // The store would wait for a full replication that needs this snapshot.
				s.handleWorkFailure(err)
			}
		},
	})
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
func (s *Store) checkOffer(offered *wire.RangeState) error {
	for _, r := range s.replicas.findOverlapping(offered.Range) {
		r.execute(r.HandleCommittedDescriptor(offered.Range))
	}
	switch err := s.checkInstall(offered); {
	case !s.acceptsMigrations && s.isMigration(offered.Range):
		return fmt.Errorf("store %d accepts no range from another cell", s.self.Id)
	case s.isRefusedLearner(offered.Range):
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
func (s *Store) isMigration(d *wire.Descriptor) bool {
	return d.Cell != s.config.Node.Cell && routing.FindReplicaOnStore(d, s.self.Id).GetRole() == wire.ReplicaRole_REPLICA_ROLE_LEARNER
}

// checkInstall returns why a snapshot must not replace the local replicas that it overlaps, or nil.
func (s *Store) checkInstall(offered *wire.RangeState) (err error) {
	d := offered.Range
	replicaID := raftlog.GetGroupID(d, s.self.Id).ReplicaID
	if replicaID <= s.replicas.tombstones[d.RangeId] {
		return fmt.Errorf("replica %d of range %d does not belong on this store", replicaID, d.RangeId)
	}
	replaced := s.replicas.findOverlapping(d)
	for _, r := range replaced {
		position := routing.Position(offered.AppliedPosition)
		isSameReplica := r.GetRangeID() == d.RangeId && r.GetID() == replicaID
		switch absorber := s.replicas.findAbsorber(r); {
		case r.IsDiverged():
			return fmt.Errorf("the replica of range %d has committed entries that the range has lost", r.GetRangeID())
		case isSameReplica && r == s.repairer.stopped:
			if position < r.GetApplied() { // After a crash, its log would not continue the state.
				return fmt.Errorf("the snapshot is at %s, and the damaged replica has applied %s", position, r.GetApplied())
			}
		case isSameReplica && (position <= r.GetApplied() || r.GetLog().Contains(position) && !r.NeedsSnapshot()):
			// Installing would drop later entries that this replica has acknowledged.
			return snapshot.ErrNotNeeded
		case !isSameReplica && !routing.IsReplicaObsolete(r.GetDescriptor(), s.self.Id, d):
			return fmt.Errorf("the snapshot overlaps the replica of range %d", r.GetRangeID())
		case routing.CountRecoveries(d.Generation) > routing.CountRecoveries(r.GetDescriptor().Generation) &&
			r.GetRangeID() != d.RangeId && bytes.Compare(r.GetDescriptor().EndKey, d.EndKey) > 0:
			// A recovery leaves the other keys of a merge that it has missed. Only the controller knows whether they have a newer range.
			return fmt.Errorf("the replica of range %d may have the last copy of keys beyond the snapshot", r.GetRangeID())
		case absorber != nil && !isSameReplica && !slices.Contains(replaced, absorber):
			return fmt.Errorf("range %d has yet to absorb range %d", absorber.GetRangeID(), r.GetRangeID())
		case !r.IsIdle() || !isSameReplica && s.replicas.isReplaying():
			err = errReplicaBusy
		}
	}
	if s.replicas.isReserved(d) {
		err = errReplicaBusy
	}
	return err
}

func (s *Store) awaitInstall(offered *wire.RangeState, done func(err error)) {
	s.replicas.changed.Wait(s.loop.Now()+busyReplicaTimeout,
		func() bool { return !errors.Is(s.checkInstall(offered), errReplicaBusy) },
		func(bool) { done(s.checkInstall(offered)) })
}

// installSnapshot requires that checkInstall passes.
func (s *Store) installSnapshot(writer *apply.SnapshotWriter, done func()) {
	d := writer.GetState().Range
	constraint, replaced := s.getConstraintOfNewReplica(d), s.replicas.findOverlapping(d)
	s.replicas.reserve(d)
	var descriptors []*wire.Descriptor
	var previous *localReplica
	for _, r := range replaced {
		r.stop()
		descriptors = append(descriptors, r.GetDescriptor())
		if r.getGroupID() == raftlog.GetGroupID(d, s.self.Id) {
			previous = r
		}
	}
	// If the install has to wait for disk space, the replaced replicas stay stopped and all others continue.
	s.workers.MustRun("install a snapshot", func() error { return writer.Install(descriptors) }, func() {
		s.replicas.endReservation(d)
		for _, r := range replaced {
			tombstone := replica.RangeTombstone
			if r.GetRangeID() == d.RangeId {
				tombstone = 0 // the new replica outranks the old one, or is the same
			}
			s.forgetReplica(r, tombstone)
		}
		if previous != nil {
			s.continueReplica(previous, writer.GetState()).ResetLeaderTimeout()
		} else {
			s.addReplica(writer.GetState(), nil, constraint).ResetLeaderTimeout()
		}
		s.metrics.snapshots.Inc()
		done()
	})
}
