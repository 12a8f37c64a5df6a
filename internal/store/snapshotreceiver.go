package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

const (
	maxIncomingSnapshots = 8
	// snapshotIdleTimeout ends a transfer whose sender has gone silent.
	snapshotIdleTimeout = 10 * time.Second
)

var (
	errSnapshotNotNeeded = errors.New("the replica already has the snapshot's position")
	errReplicaBusy       = errors.New("an overlapping replica or snapshot is busy")
)

// snapshotReceiver writes incoming snapshots to files and installs them. A transfer reserves
// nothing: its conditions are checked again at the moment of the install.
type snapshotReceiver struct {
	store     *Store
	transfers []*incomingSnapshot
	// acceptsImports is from the last heartbeat response, and false before the first. See isImport.
	acceptsImports bool
}

type incomingSnapshot struct {
	conn   event.Conn
	state  *wire.RangeState
	writer *apply.SnapshotWriter
	// isBusy means that a request is being served. isInstalling reserves the snapshot's keys.
	isBusy, isInstalling, isAborted bool
	requestCount                    int
	// waiting has the chunks that have arrived during the current request.
	waiting []receivedChunk
}

type receivedChunk struct {
	call  call
	chunk *wire.SnapshotChunk
}

// checkInstall returns the local replicas that a snapshot would replace, or why it must not.
func (s *snapshotReceiver) checkInstall(offered *wire.RangeState) (replaced []*localReplica, err error) {
	store, d := s.store, offered.Range
	replicaID := getGroupID(d, store.self.Id).ReplicaID
	if replicaID <= store.replicas.tombstones[d.RangeId] {
		return nil, fmt.Errorf("replica %d of range %d does not belong on this store", replicaID, d.RangeId)
	}
	replaced = store.replicas.findOverlapping(d)
	for _, r := range replaced {
		position := routing.Position(offered.AppliedPosition)
		isSameReplica := r.GetRangeID() == d.RangeId && r.GetID() == replicaID
		switch absorber := store.replicas.findAbsorber(r); {
		case isSameReplica && r == store.repairer.stopped:
			if position < r.GetApplied() { // After a crash, its log would not continue the state.
				return nil, fmt.Errorf("the snapshot is at %s, and the damaged replica has applied %s", position, r.GetApplied())
			}
		case isSameReplica && (position <= r.GetApplied() || r.GetLog().Contains(position)):
			// Installing would drop later entries that this replica has acknowledged.
			return nil, errSnapshotNotNeeded
		case !isSameReplica && !routing.IsReplicaObsolete(r.GetDescriptor(), store.self.Id, d):
			return nil, fmt.Errorf("the snapshot overlaps the replica of range %d", r.GetRangeID())
		case absorber != nil && !isSameReplica && !slices.Contains(replaced, absorber):
			return nil, fmt.Errorf("range %d has yet to absorb range %d", absorber.GetRangeID(), r.GetRangeID())
		case !r.IsIdle():
			err = errReplicaBusy
		}
	}
	if clearing := store.repairer.clearing; s.isInstalling(d) || clearing != nil && routing.IsOverlapping(clearing, d) {
		err = errReplicaBusy
	}
	return replaced, err
}

// isInstalling reports whether a snapshot has reserved any key of d.
func (s *snapshotReceiver) isInstalling(d *wire.Descriptor) bool {
	return slices.ContainsFunc(s.transfers, func(t *incomingSnapshot) bool { return t.isInstalling && routing.IsOverlapping(t.state.Range, d) })
}

// isReceiving reports whether a snapshot of the range is in transit.
func (s *snapshotReceiver) isReceiving(rangeID uint64) bool {
	return slices.ContainsFunc(s.transfers, func(t *incomingSnapshot) bool { return t.state.Range.RangeId == rangeID })
}

func (s *snapshotReceiver) handleOffer(c call, offer *wire.OfferSnapshot) {
	store := s.store
	switch {
	case offer.GetState().GetRange() == nil || offer.ToStoreId != store.self.Id || offer.ClusterId != store.clusterID:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "the snapshot is not addressed to store %d", store.self.Id)
		return
	case !s.acceptsImports && s.isImport(offer.State.Range):
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "store %d accepts no range from another cell", store.self.Id)
		return
	case len(s.transfers) >= maxIncomingSnapshots || store.disk.isFull || s.find(c.Conn) != nil:
		c.Shed("the store has no capacity for another snapshot")
		return
	}
	if _, err := s.checkInstall(offer.State); err != nil && !errors.Is(err, errReplicaBusy) {
		refuseSnapshot(c, offer.State, err)
		return
	}
	transfer := &incomingSnapshot{conn: c.Conn, state: offer.State.CloneVT()}
	s.transfers = append(s.transfers, transfer)
	s.serve(c, transfer, func() (err error) {
		transfer.writer, err = store.machine.NewSnapshotWriter(transfer.state)
		return err
	}, func() { c.Reply(&wire.Message{}) })
}

// refuseSnapshot answers with the offered state if the transfer is unnecessary, which ends it as
// a success.
func refuseSnapshot(c call, offered *wire.RangeState, err error) {
	if errors.Is(err, errSnapshotNotNeeded) {
		c.Reply(&wire.Message{Body: &wire.Message_RangeState{RangeState: offered}})
	} else {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
	}
}

func (s *snapshotReceiver) handleChunk(c call, chunk *wire.SnapshotChunk) {
	transfer := s.find(c.Conn)
	if transfer == nil || len(transfer.waiting) >= snapshotWindow || chunk == nil {
		c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "no snapshot on this connection expects a chunk")
		return
	}
	if transfer.waiting = append(transfer.waiting, receivedChunk{c, chunk}); !transfer.isBusy {
		s.writeNextChunk(transfer)
	}
}

func (s *snapshotReceiver) writeNextChunk(transfer *incomingSnapshot) {
	c, chunk := transfer.waiting[0].call, transfer.waiting[0].chunk
	transfer.waiting = slices.Delete(transfer.waiting, 0, 1)
	s.serve(c, transfer, func() error { return transfer.writer.Add(chunk) }, func() {
		if chunk.IsLast {
			s.installWhenIdle(c, transfer)
			return
		}
		if c.Reply(&wire.Message{}); len(transfer.waiting) > 0 {
			s.writeNextChunk(transfer)
		}
	})
}

// serve runs the work of one request of transfer, and then done if it succeeded.
func (s *snapshotReceiver) serve(c call, transfer *incomingSnapshot, work func() error, done func()) {
	transfer.isBusy = true
	transfer.requestCount++
	s.store.workers.Run(work, func(err error) {
		transfer.isBusy = false
		if isDamage(err) { // The store would wait for a full replication that needs this snapshot.
			s.store.retire(fmt.Sprintf("the data is damaged: %v", err))
			return
		}
		if err != nil || transfer.isAborted {
			c.Fail(wire.Code_CODE_UNAVAILABLE, "write the snapshot: %v", err)
			s.discard(transfer)
			return
		}
		done()
	})
	if transfer.requestCount == 1 {
		seenCount := 0
		event.Every(s.store.loop, snapshotIdleTimeout, func() bool {
			if seenCount == transfer.requestCount && !s.store.workers.IsHalted() {
				s.abortTransfer(transfer.conn)
			}
			seenCount = transfer.requestCount
			return !s.store.workers.IsHalted() && slices.Contains(s.transfers, transfer)
		})
	}
}

func (s *snapshotReceiver) installWhenIdle(c call, transfer *incomingSnapshot) {
	transfer.isBusy = true
	s.store.replicas.changed.Wait(s.store.loop.Now()+busyReplicaTimeout, func() bool {
		_, err := s.checkInstall(transfer.state)
		return !errors.Is(err, errReplicaBusy)
	}, func(bool) {
		if replaced, err := s.checkInstall(transfer.state); err != nil {
			refuseSnapshot(c, transfer.state, err)
			s.discard(transfer)
		} else {
			s.install(c, transfer, replaced)
		}
	})
}

func (s *snapshotReceiver) install(c call, transfer *incomingSnapshot, replaced []*localReplica) {
	store, d := s.store, transfer.state.Range
	transfer.isInstalling = true
	var descriptors []*wire.Descriptor
	var previous *localReplica
	fence := store.getFenceOfNewReplica(d)
	for _, r := range replaced {
		r.stop()
		descriptors = append(descriptors, r.GetDescriptor())
		if r.getGroupID() == getGroupID(d, store.self.Id) {
			previous = r
		}
	}
	// If the install has to wait for disk space, the replaced replicas stay stopped and all others carry on.
	store.workers.MustRun("install a snapshot", func() error { return transfer.writer.Install(descriptors) }, func() {
		transfer.state, transfer.writer = transfer.writer.State(), nil
		s.discard(transfer)
		for _, r := range replaced {
			tombstone := replica.RangeTombstone
			if r.GetRangeID() == d.RangeId {
				tombstone = 0 // the new replica outranks the old one, or is the same
			}
			store.forgetReplica(r, tombstone)
		}
		if previous != nil {
			store.continueReplica(previous, transfer.state).ResetLeaderTimeout()
		} else {
			store.addReplica(transfer.state, nil, fence).ResetLeaderTimeout()
		}
		store.metrics.snapshots.Inc()
		c.Reply(&wire.Message{})
	})
}

func (s *snapshotReceiver) find(conn event.Conn) *incomingSnapshot {
	for _, transfer := range s.transfers {
		if transfer.conn == conn {
			return transfer
		}
	}
	return nil
}

func (s *snapshotReceiver) abortTransfer(conn event.Conn) {
	if transfer := s.find(conn); transfer != nil {
		if transfer.isAborted = true; !transfer.isBusy {
			s.discard(transfer)
		}
	}
}

func (s *snapshotReceiver) discard(transfer *incomingSnapshot) {
	s.transfers = slices.DeleteFunc(s.transfers, func(other *incomingSnapshot) bool { return other == transfer })
	for _, waiting := range transfer.waiting {
		waiting.call.Fail(wire.Code_CODE_UNAVAILABLE, "the transfer of the snapshot has ended")
	}
	if transfer.writer != nil {
		s.store.workers.Run(func() error { transfer.writer.Abort(); return nil }, func(error) {})
	}
}

// releaseWriters requires that no worker is running.
func (s *snapshotReceiver) releaseWriters() {
	for _, transfer := range s.transfers {
		if transfer.writer != nil && !transfer.isInstalling {
			transfer.writer.Abort()
		}
	}
}
