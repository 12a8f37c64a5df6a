package store

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

const (
	maxOutgoingSnapshots = 4
	// A transfer keeps the memtables of its view. While this many have outlived their flush, the next
	// one waits for a running one to end.
	maxRetainedMemTables = 3
	maxQueuedSnapshots   = 256
	// snapshotBytesPerSecond is shared by all transfers from a store.
	snapshotBytesPerSecond = 128 << 20
	// snapshotCallTimeout covers the last chunk, whose reply waits for a flush and an ingest.
	snapshotCallTimeout = time.Minute
	// snapshotRetryDelay follows a failed transfer.
	snapshotRetryDelay = 200 * time.Millisecond
	// splitGracePeriod is how long a voter of a new range is left to apply the split itself.
	splitGracePeriod = 500 * time.Millisecond
)

// snapshotSender streams applied state to replicas that are missing or behind the log's start.
//
// Applied state is committed, so the sender need not be the leader. That lets the only replica
// that has applied a split create the others, which it needs before it can be elected.
type snapshotSender struct {
	store   *Store
	queued  []*outgoingSnapshot
	running []*outgoingSnapshot
	// nextChunkAt is when the rate limit admits another chunk.
	nextChunkAt time.Duration
}

type outgoingSnapshot struct {
	replica  *replica
	target   *wire.Replica
	snapshot *apply.Snapshot
	peer     *rpc.Peer
}

// handleMissing reacts to a notice that the store of member has no replica of the range.
func (r *replica) handleMissing(member *wire.Replica) {
	if member == nil {
		return
	}
	r.wake()
	if member.Role == roleLearner || r.store.loop.Now()-r.createdAt >= splitGracePeriod {
		r.store.sender.request(r, member.Id)
	}
}

func (s *snapshotSender) request(r *replica, replicaID uint32) {
	target := routing.FindReplica(r.descriptor(), replicaID)
	isSame := func(other *outgoingSnapshot) bool { return other.replica == r && other.target.Id == replicaID }
	switch {
	case slices.ContainsFunc(s.queued, isSame) || slices.ContainsFunc(s.running, isSame):
	case target == nil || len(s.queued) >= maxQueuedSnapshots:
		r.reportSnapshot(replicaID, raft.SnapshotFailure)
	default:
		s.queued = append(s.queued, &outgoingSnapshot{replica: r, target: target})
		s.startTransfers()
	}
}

func (r *replica) reportSnapshot(replicaID uint32, status raft.SnapshotStatus) {
	if !r.isStopped {
		r.raft.ReportSnapshot(uint64(replicaID), status)
		r.wake()
		r.store.scheduler.schedule(r)
	}
}

func canStartTransfer(runningCount, retainedMemTableCount int) bool {
	return runningCount == 0 || runningCount < maxOutgoingSnapshots && retainedMemTableCount < maxRetainedMemTables
}

func (s *snapshotSender) startTransfers() {
	for len(s.queued) > 0 && canStartTransfer(len(s.running), s.store.engine.GetStatus().RetainedMemTableCount) {
		transfer := s.queued[0]
		s.queued = slices.Delete(s.queued, 0, 1)
		if transfer.replica.isStopped || !s.store.peers.isLive(transfer.target.Store.Id) {
			transfer.replica.reportSnapshot(transfer.target.Id, raft.SnapshotFailure)
			continue
		}
		s.running = append(s.running, transfer)
		transfer.peer = rpc.NewPeer(s.store.loop, transfer.target.Store.Address)
		rangeID := transfer.replica.getRangeID()
		s.store.runOnWorker(func() (err error) {
			transfer.snapshot, err = s.store.machine.NewSnapshot(rangeID)
			return err
		}, func(err error) {
			if err == nil && transfer.replica.isStopped {
				// A view that overlaps the install of another snapshot may lack all keys.
				err = errors.New("the replica stopped while its view was created")
			}
			if err != nil {
				s.finish(transfer, err)
				return
			}
			offer := &wire.OfferSnapshot{
				ToStoreId: transfer.target.Store.Id, ClusterId: s.store.clusterID, State: transfer.snapshot.State(),
			}
			s.call(transfer, &wire.StoreRequest{Operation: &wire.StoreRequest_OfferSnapshot{OfferSnapshot: offer}}, false)
		})
	}
}

// call sends one request of the transfer, and continues with the next chunk when it is accepted.
func (s *snapshotSender) call(transfer *outgoingSnapshot, request *wire.StoreRequest, isLast bool) {
	transfer.peer.Call(wrapStoreRequest(request), snapshotCallTimeout, func(reply *wire.Message) {
		switch {
		case s.store.isHalted:
		case reply.GetError() != nil:
			s.finish(transfer, errors.New(reply.GetError().Message))
		case isLast || reply.GetRangeState() != nil:
			s.finish(transfer, nil)
		default:
			s.store.loop.After(s.nextChunkAt-s.store.loop.Now(), func() { s.sendChunk(transfer) })
		}
	})
}

func (s *snapshotSender) sendChunk(transfer *outgoingSnapshot) {
	var chunk *wire.SnapshotChunk
	s.store.runOnWorker(func() (err error) {
		chunk, err = transfer.snapshot.NextChunk()
		return err
	}, func(err error) {
		if err == nil && routing.FindReplica(transfer.replica.descriptor(), transfer.target.Id) == nil {
			err = errors.New("the receiver was removed from the range")
		}
		if err != nil {
			s.finish(transfer, err)
			return
		}
		byteCount := len(chunk.Data) + len(chunk.RequestRecords)
		s.store.metrics.snapshotBytes.Add(float64(byteCount))
		s.nextChunkAt = max(s.nextChunkAt, s.store.loop.Now()) + time.Duration(byteCount)*time.Second/snapshotBytesPerSecond
		s.call(transfer, &wire.StoreRequest{Operation: &wire.StoreRequest_SnapshotChunk{SnapshotChunk: chunk}}, chunk.IsLast)
	})
}

func (s *snapshotSender) finish(transfer *outgoingSnapshot, err error) {
	transfer.release()
	status, delay := raft.SnapshotFinish, time.Duration(0)
	if err != nil {
		status, delay = raft.SnapshotFailure, snapshotRetryDelay
		s.store.logger.Debug("a snapshot failed", "range", transfer.replica.getRangeID(), "to", transfer.target.Store.Address, "error", err)
	}
	s.store.loop.After(delay, func() {
		s.running = slices.DeleteFunc(s.running, func(other *outgoingSnapshot) bool { return other == transfer })
		transfer.replica.reportSnapshot(transfer.target.Id, status)
		s.startTransfers()
	})
}

func (t *outgoingSnapshot) release() {
	t.peer.Close()
	if t.snapshot != nil {
		t.snapshot.Close()
		t.snapshot = nil
	}
}

// releaseSnapshots requires that no worker is running.
func (s *snapshotSender) releaseSnapshots() {
	for _, transfer := range s.running {
		transfer.release()
	}
}
