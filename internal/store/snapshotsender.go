package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

const (
	maxOutgoingSnapshots = 4
	// A transfer keeps the memtables of its view. While this many have outlived their flush, the next
	// one waits for a running one to end.
	maxRetainedMemTables = 3
	maxQueuedSnapshots   = 256
	// snapshotWindow is the number of chunks that may be unanswered. Reading, sending and writing overlap,
	// so a transfer runs at the speed of the slowest.
	snapshotWindow = 4
	// maxLogTailBytes is the size of a chunk's log tail beyond which it gets no further entry.
	maxLogTailBytes = 256 << 10
	// catchUpPeriod is how long a delivered snapshot still holds the log after its position.
	catchUpPeriod = 10 * time.Second
	// snapshotCallTimeout covers the last chunk, whose reply waits for a flush and an ingest.
	snapshotCallTimeout = time.Minute
	// snapshotRetryDelay follows a failed transfer.
	snapshotRetryDelay = 200 * time.Millisecond
)

// snapshotSender streams applied state to replicas that are missing or behind the log's start.
//
// Applied state is committed, so the sender need not be the leader. That lets the only replica
// that has applied a split create the others, which it needs before it can be elected.
type snapshotSender struct {
	store   *Store
	queued  []*outgoingSnapshot
	running []*outgoingSnapshot
	// delivered has the transfers that have succeeded within catchUpPeriod.
	delivered []*outgoingSnapshot
}

type outgoingSnapshot struct {
	replica  *localReplica
	target   *wire.Replica
	snapshot *apply.Snapshot
	peer     *rpc.Peer
	// lastIndex is that of the snapshot or of its log tail so far, or 0 before the view exists.
	lastIndex uint64
	// unansweredCount counts the calls in flight.
	unansweredCount int
	// isReading means that a worker has the snapshot. A failure meanwhile waits in failure.
	isReading                       bool
	failure                         error
	hasSentAll, isFinished, isTaken bool
}

func (s *snapshotSender) request(r *localReplica, replicaID uint32) {
	target := routing.FindReplica(r.GetDescriptor(), replicaID)
	isSame := func(other *outgoingSnapshot) bool { return other.replica == r && other.target.Id == replicaID }
	switch {
	case slices.ContainsFunc(s.queued, isSame) || slices.ContainsFunc(s.running, isSame):
	case s.takeDelivered(isSame, r.GetLog().GetBase().Index()):
		r.reportSnapshot(replicaID, true)
	case target == nil || len(s.queued) >= maxQueuedSnapshots:
		r.reportSnapshot(replicaID, false)
	default:
		s.queued = append(s.queued, &outgoingSnapshot{replica: r, target: target})
		s.startTransfers()
	}
}

// takeDelivered reports whether a recent transfer has brought its receiver to baseIndex or beyond.
// Raft asks again if the log has been truncated during the transfer. It counts only once, in case
// the receiver has lost its replica since.
func (s *snapshotSender) takeDelivered(isSame func(*outgoingSnapshot) bool, baseIndex uint64) bool {
	for _, transfer := range s.delivered {
		if isSame(transfer) && !transfer.isTaken && transfer.lastIndex >= baseIndex {
			transfer.isTaken = true
			return true
		}
	}
	return false
}

// getTruncationLimit returns the highest index that r's log can forget without wasting a transfer.
func (s *snapshotSender) getTruncationLimit(r *localReplica) uint64 {
	limit := r.GetApplied().Index()
	for _, transfer := range slices.Concat(s.running, s.delivered) {
		if transfer.replica == r && transfer.lastIndex >= r.GetLog().GetBase().Index() {
			limit = min(limit, transfer.lastIndex)
		}
	}
	return limit
}

func (r *localReplica) reportSnapshot(replicaID uint32, isInstalled bool) {
	r.execute(r.HandleSnapshotSent(replicaID, isInstalled))
}

func canStartTransfer(runningCount, retainedMemTableCount int) bool {
	return runningCount == 0 || runningCount < maxOutgoingSnapshots && retainedMemTableCount < maxRetainedMemTables
}

func (s *snapshotSender) startTransfers() {
	for len(s.queued) > 0 && canStartTransfer(len(s.running), s.store.engine.GetStatus().RetainedMemTableCount) {
		transfer := s.queued[0]
		s.queued = slices.Delete(s.queued, 0, 1)
		if transfer.replica.IsStopped() || !s.store.peers.IsLive(transfer.target.Store.Id) {
			transfer.replica.reportSnapshot(transfer.target.Id, false)
			continue
		}
		s.running = append(s.running, transfer)
		transfer.peer = rpc.NewPeer(s.store.loop, transfer.target.Store.Address)
		rangeID := transfer.replica.GetRangeID()
		s.store.workers.Run(func() (err error) {
			transfer.snapshot, err = s.store.machine.NewSnapshot(rangeID)
			return err
		}, func(err error) {
			if err == nil && transfer.replica.IsStopped() {
				// A view that overlaps the install of another snapshot may lack all keys.
				err = errors.New("the replica stopped while its view was created")
			}
			if err != nil {
				s.finish(transfer, err)
				return
			}
			transfer.lastIndex = routing.Position(transfer.snapshot.State().AppliedPosition).Index()
			offer := &wire.OfferSnapshot{
				ToStoreId: transfer.target.Store.Id, ClusterId: s.store.clusterID, State: transfer.snapshot.State(),
			}
			s.call(transfer, &wire.StoreRequest{Operation: &wire.StoreRequest_OfferSnapshot{OfferSnapshot: offer}}, false)
		})
	}
}

// call sends one request of the transfer, and continues when it is accepted.
func (s *snapshotSender) call(transfer *outgoingSnapshot, request *wire.StoreRequest, isLast bool) {
	transfer.unansweredCount++
	transfer.peer.Call(wrapStoreRequest(request), snapshotCallTimeout, func(reply *wire.Message) {
		transfer.unansweredCount--
		switch {
		case s.store.workers.IsHalted():
		case reply.GetError() != nil:
			s.finish(transfer, errors.New(reply.GetError().Message))
		case isLast || reply.GetRangeState() != nil:
			s.finish(transfer, nil)
		default:
			s.sendChunk(transfer)
		}
	})
}

// sendChunk reads and sends the next chunk, if the window has room for it.
func (s *snapshotSender) sendChunk(transfer *outgoingSnapshot) {
	if transfer.isReading || transfer.hasSentAll || transfer.isFinished || transfer.unansweredCount >= snapshotWindow {
		return
	}
	var chunk *wire.SnapshotChunk
	transfer.isReading = true
	s.store.workers.Run(func() (err error) {
		chunk, err = transfer.snapshot.NextChunk(s.store.config.SnapshotChunkBytes)
		return err
	}, func(err error) {
		if err == nil && routing.FindReplica(transfer.replica.GetDescriptor(), transfer.target.Id) == nil {
			err = errors.New("the receiver was removed from the range")
		}
		transfer.isReading = false
		if err := cmp.Or(transfer.failure, err); err != nil {
			s.finish(transfer, err)
			return
		}
		chunk.LogTail, transfer.hasSentAll = transfer.takeLogTail(), chunk.IsLast
		s.store.metrics.snapshotBytes.Add(float64(len(chunk.Data) + len(chunk.RequestRecords) + len(chunk.LogTail)))
		s.call(transfer, &wire.StoreRequest{Operation: &wire.StoreRequest_SnapshotChunk{SnapshotChunk: chunk}}, chunk.IsLast)
		s.sendChunk(transfer)
	})
}

// takeLogTail encodes the next applied entries. The tail ends for good at an admin entry, which only a
// running replica can apply, or where the log has been truncated.
func (t *outgoingSnapshot) takeLogTail() (tail []byte) {
	r := t.replica
	for t.lastIndex >= r.GetLog().GetBase().Index() && t.lastIndex < r.GetApplied().Index() && len(tail) < maxLogTailBytes {
		entry := r.GetLog().GetEntriesAfter(t.lastIndex)[0]
		if replica.IsAdminEntry(entry) {
			break
		}
		tail = apply.AppendTailEntry(tail, entry.Position, entry.Data[min(1, len(entry.Data)):])
		t.lastIndex++
	}
	return tail
}

func (s *snapshotSender) finish(transfer *outgoingSnapshot, err error) {
	if transfer.isFinished {
		return
	}
	if transfer.isReading {
		transfer.failure = err
		return
	}
	transfer.isFinished = true
	transfer.release()
	isInstalled, delay := true, time.Duration(0)
	if err != nil {
		isInstalled, delay = false, snapshotRetryDelay
		s.store.logger.Debug("a snapshot failed", "range", transfer.replica.GetRangeID(), "to", transfer.target.Store.Address, "error", err)
	}
	s.store.loop.After(delay, func() {
		s.running = slices.DeleteFunc(s.running, func(other *outgoingSnapshot) bool { return other == transfer })
		if err == nil {
			s.delivered = append(s.delivered, transfer)
			s.store.loop.After(catchUpPeriod, func() { s.delivered = slices.Delete(s.delivered, 0, 1) })
		}
		transfer.replica.reportSnapshot(transfer.target.Id, isInstalled)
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
