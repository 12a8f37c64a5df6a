package snapshot

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

const (
	// maxOutgoingSnapshots applies to hot and to cold ranges separately.
	maxOutgoingSnapshots = 4
	// A transfer keeps the memtables of its view. While this many have outlived their flush, the next
	// one waits for a running one to end.
	maxRetainedMemTables = 3
	maxQueuedSnapshots   = 256
	// maxQueuedQuorumSnapshots replaces maxQueuedSnapshots for a transfer that a range needs for its quorum.
	maxQueuedQuorumSnapshots = 2 * maxQueuedSnapshots
	// windowChunks is the number of chunks that may be unanswered. Reading, sending and writing overlap,
	// so a transfer runs at the speed of the slowest.
	windowChunks = 4
	// maxLogTailBytes is the size of a chunk's log tail beyond which it gets no further entry.
	maxLogTailBytes = 256 << 10
	// logTailDelay is the age of a transfer from which it has a log tail. Its receiver must flush a tail, so a
	// shorter transfer leaves the entries to Raft.
	logTailDelay = time.Second
	// catchUpPeriod is how long a delivered snapshot still holds the log after its position.
	catchUpPeriod = 10 * time.Second
	// callTimeout covers the last chunk, whose reply waits for a flush and an ingest.
	callTimeout = time.Minute
	// retryDelay follows a failed transfer.
	retryDelay = 200 * time.Millisecond
)

// Source is the replica whose state is sent.
type Source interface {
	GetDescriptor() *wire.Descriptor
	GetApplied() routing.Position
	GetLog() *raft.Log
	IsStopped() bool
	// GetLoad returns what the range's leader measures, or zeros on a follower.
	GetLoad() (operationsPerSecond float64, sizeBytes uint64)
	// ReportSnapshot receives the result of [Sender.Send].
	ReportSnapshot(replicaID uint32, isInstalled bool)
	// ReportRefusal precedes a result that a repetition would not change.
	ReportRefusal(replicaID uint32)
}

// SenderConfig connects a [Sender] to its store.
type SenderConfig struct {
	Engine     storage.Engine
	Machine    *apply.StateMachine
	Workers    *worker.Runner
	ChunkBytes int
	CPUCount   int
	IsLive     func(storeID uint32) bool
	SentBytes  prometheus.Counter
	Logger     *slog.Logger
}

// Sender streams applied state to replicas that are missing or behind the log's start.
//
// Applied state is committed, so the source need not be the leader. That lets the only replica
// that has applied a split create the others, which it needs before it can be elected.
type Sender struct {
	loop            event.Loop
	config          SenderConfig
	throttle        *throttle
	queued, running []*outgoingTransfer
	// delivered has the transfers that have succeeded within catchUpPeriod.
	delivered []*outgoingTransfer
	// pending has the transfers that are queued, running, or waiting for retryDelay. The last hold no slot, because a
	// store refuses the children of a split until it has the parent, which may be queued behind them.
	pending map[transferKey]bool
	// quorumTransfer is the running transfer in the additional slot for ranges without a quorum, or nil. The other
	// slots may be held for callTimeout by a hung disk, or for longer by large ranges.
	quorumTransfer *outgoingTransfer
}

type transferKey struct {
	source    Source
	replicaID uint32
}

type sendPhase uint8

const (
	// sendWaiting means that the next chunk waits for space in the window.
	sendWaiting sendPhase = iota
	// sendReading means that a worker has the view, or will once the throttle permits.
	sendReading
	// sendComplete means that the last chunk is sent.
	sendComplete
	// sendFinished means that the view and the connection are released.
	sendFinished
	// sendReused means that the delivered transfer has also answered a second call of Send.
	sendReused
)

type outgoingTransfer struct {
	source    Source
	target    *wire.Replica
	phase     sendPhase
	view      *apply.Snapshot
	peer      *rpc.Peer
	startedAt time.Duration
	// lastIndex is that of the view or of its log tail so far, or 0 before the view exists.
	lastIndex uint64
	// unansweredCount counts the calls in flight.
	unansweredCount int
	// failure is an error that has occurred during sendReading.
	failure error
}

// NewSender returns a sender without transfers.
func NewSender(loop event.Loop, config SenderConfig) *Sender {
	return &Sender{loop: loop, config: config, throttle: newThrottle(loop, config.CPUCount), pending: map[transferKey]bool{}}
}

// Send copies the state of source to its range's member with replicaID, unless that is in progress.
func (s *Sender) Send(source Source, replicaID uint32) {
	target := routing.FindReplica(source.GetDescriptor(), replicaID)
	isSame := func(other *outgoingTransfer) bool { return other.source == source && other.target.Id == replicaID }
	// Raft asks again if the log has been truncated during a transfer, whose tail may have covered that.
	// A transfer is reused only once, in case the receiver has lost its replica since.
	reusableIndex := slices.IndexFunc(s.delivered, func(other *outgoingTransfer) bool {
		return isSame(other) && other.phase != sendReused && other.lastIndex >= source.GetLog().GetBase().Index()
	})
	switch {
	case s.pending[transferKey{source, replicaID}]:
	case reusableIndex >= 0:
		s.delivered[reusableIndex].phase = sendReused
		source.ReportSnapshot(replicaID, true)
	case target == nil || len(s.queued) >= maxQueuedQuorumSnapshots || len(s.queued) >= maxQueuedSnapshots && !s.isNeededForQuorum(source, target):
		source.ReportSnapshot(replicaID, false)
	default:
		s.queued = append(s.queued, &outgoingTransfer{source: source, target: target})
		s.pending[transferKey{source, replicaID}] = true
		s.startTransfers()
	}
}

// HandleLivenessChange follows a change of SenderConfig.IsLive, after which a range may need a queued transfer for its quorum.
func (s *Sender) HandleLivenessChange() { s.startTransfers() }

// GetTruncationLimit returns the highest index that the log of source can forget without wasting a transfer.
func (s *Sender) GetTruncationLimit(source Source) uint64 {
	limit := source.GetApplied().Index()
	for _, transfer := range slices.Concat(s.running, s.delivered) {
		if transfer.source == source && transfer.lastIndex >= source.GetLog().GetBase().Index() {
			limit = min(limit, transfer.lastIndex)
		}
	}
	return limit
}

// Close releases the running transfers. It requires that the workers are halted and idle.
func (s *Sender) Close() {
	for _, transfer := range s.running {
		transfer.release()
	}
}

func canStartTransfer(runningCount, retainedMemTableCount int) bool {
	return runningCount == 0 || runningCount < maxOutgoingSnapshots && retainedMemTableCount < maxRetainedMemTables
}

func (s *Sender) startTransfers() {
	for _, isHot := range []bool{true, false} {
		for index := s.findStartableTransfer(isHot); index >= 0; index = s.findStartableTransfer(isHot) {
			s.startQueuedTransfer(index)
		}
	}
	s.startQuorumTransfer()
}

// findStartableTransfer returns the index of the first queued transfer of a hot or a cold range if its slots allow it, or -1.
func (s *Sender) findStartableTransfer(isHot bool) int {
	matches := func(t *outgoingTransfer) bool { return t.getPriority().isHot() == isHot }
	runningCount := 0
	for _, transfer := range s.running {
		if matches(transfer) {
			runningCount++
		}
	}
	if len(s.queued) == 0 || !canStartTransfer(runningCount, s.config.Engine.GetStatus().RetainedMemTableCount) {
		return -1
	}
	return slices.IndexFunc(s.queued, matches)
}

// startQuorumTransfer gives the additional slot to the first queued transfer that isNeededForQuorum. If the slot
// has a transfer that is not needed any more, it aborts that one, whose end repeats the call.
func (s *Sender) startQuorumTransfer() {
	isNeeded := func(t *outgoingTransfer) bool { return s.isNeededForQuorum(t.source, t.target) }
	switch index := slices.IndexFunc(s.queued, isNeeded); {
	case index < 0:
	case s.quorumTransfer == nil:
		s.quorumTransfer = s.queued[index]
		s.startQueuedTransfer(index)
	case !isNeeded(s.quorumTransfer):
		s.finishTransfer(s.quorumTransfer, errors.New("a range without a quorum needs the transfer's slot"))
	}
}

// isNeededForQuorum reports whether target is a live voter, and the other live voters of source that need no snapshot are no quorum.
func (s *Sender) isNeededForQuorum(source Source, target *wire.Replica) bool {
	return s.canSend(source, target) && routing.IsVoter(target) && !routing.HasQuorum(source.GetDescriptor(), func(member *wire.Replica) bool {
		return member.Id != target.Id && s.config.IsLive(member.Store.Id) && !s.pending[transferKey{source, member.Id}]
	})
}

func (s *Sender) canSend(source Source, target *wire.Replica) bool {
	return !source.IsStopped() && s.config.IsLive(target.Store.Id)
}

func (s *Sender) startQueuedTransfer(index int) {
	transfer := s.queued[index]
	s.queued = slices.Delete(s.queued, index, index+1)
	if !s.canSend(transfer.source, transfer.target) {
		s.reportResult(transfer, false)
	} else {
		s.running = append(s.running, transfer)
		s.sendOffer(transfer)
	}
}

func (s *Sender) releaseSlot(transfer *outgoingTransfer) {
	s.running = slices.DeleteFunc(s.running, func(other *outgoingTransfer) bool { return other == transfer })
	if s.quorumTransfer == transfer {
		s.quorumTransfer = nil
	}
}

func (s *Sender) reportResult(transfer *outgoingTransfer, isInstalled bool) {
	delete(s.pending, transfer.getKey())
	transfer.source.ReportSnapshot(transfer.target.Id, isInstalled)
}

func (s *Sender) sendOffer(transfer *outgoingTransfer) {
	transfer.peer = rpc.NewPeer(s.loop, transfer.target.Store.Address)
	rangeID := transfer.source.GetDescriptor().RangeId
	transfer.phase, transfer.startedAt = sendReading, s.loop.Now()
	s.config.Workers.Run(func() (err error) {
		transfer.view, err = s.config.Machine.NewSnapshot(rangeID)
		return err
	}, func(err error) {
		transfer.phase, err = sendWaiting, cmp.Or(transfer.failure, err)
		if err == nil && transfer.source.IsStopped() {
			// A view that overlaps the install of another snapshot may lack all keys.
			err = errors.New("the replica stopped while its view was created")
		}
		if err != nil {
			s.finishTransfer(transfer, err)
			return
		}
		state := transfer.view.GetState()
		transfer.lastIndex = routing.Position(state.AppliedPosition).Index()
		offer := &wire.OfferSnapshot{ToStoreId: transfer.target.Store.Id, ClusterId: s.loop.GetIdentity().ClusterID, State: state}
		s.sendRequest(transfer, &wire.StoreRequest{Operation: &wire.StoreRequest_OfferSnapshot{OfferSnapshot: offer}})
	})
}

// sendRequest continues the transfer when request is accepted.
func (s *Sender) sendRequest(transfer *outgoingTransfer, request *wire.StoreRequest) {
	isLast := request.GetSnapshotChunk().GetIsLast()
	transfer.unansweredCount++
	transfer.peer.Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, callTimeout, func(reply *wire.Message) {
		transfer.unansweredCount--
		switch {
		case s.config.Workers.IsHalted():
		case reply.GetError() != nil:
			if reply.GetError().Code == wire.Code_CODE_PERMISSION_DENIED {
				transfer.source.ReportRefusal(transfer.target.Id)
			}
			s.finishTransfer(transfer, errors.New(reply.GetError().Message))
		case isLast || reply.GetRangeState() != nil:
			s.finishTransfer(transfer, nil)
		default:
			s.sendChunk(transfer)
		}
	})
}

// sendChunk reads and sends the next chunk, if the window has space for it.
func (s *Sender) sendChunk(transfer *outgoingTransfer) {
	if transfer.phase != sendWaiting || transfer.unansweredCount >= windowChunks {
		return
	}
	var chunk *wire.SnapshotChunk
	transfer.phase = sendReading
	priority := transfer.getPriority()
	s.runThrottled(priority, func() (err error) {
		chunk, err = transfer.view.NextChunk(priority.getChunkFactor() * s.config.ChunkBytes)
		return err
	}, func(err error) {
		if err == nil && routing.FindReplica(transfer.source.GetDescriptor(), transfer.target.Id) == nil {
			err = errors.New("the receiver was removed from the range")
		}
		transfer.phase = sendWaiting
		if err := cmp.Or(transfer.failure, err); err != nil {
			s.finishTransfer(transfer, err)
			return
		}
		if s.loop.Now()-transfer.startedAt >= logTailDelay {
			chunk.LogTail = transfer.takeLogTail()
		}
		if chunk.IsLast {
			transfer.phase = sendComplete
		}
		s.config.SentBytes.Add(float64(len(chunk.Data) + len(chunk.RequestRecords) + len(chunk.LogTail)))
		s.sendRequest(transfer, &wire.StoreRequest{Operation: &wire.StoreRequest_SnapshotChunk{SnapshotChunk: chunk}})
		s.sendChunk(transfer)
	})
}

func (s *Sender) runThrottled(priority priority, work func() error, done func(err error)) {
	s.throttle.run(priority, func(finish func()) {
		s.config.Workers.Run(work, func(err error) {
			finish()
			done(err)
		})
	})
}

// takeLogTail encodes the next applied entries. The tail ends permanently at an admin entry, which only
// a running replica can apply, or where the log has been truncated.
func (t *outgoingTransfer) takeLogTail() (tail []byte) {
	log := t.source.GetLog()
	for t.lastIndex >= log.GetBase().Index() && t.lastIndex < t.source.GetApplied().Index() && len(tail) < maxLogTailBytes {
		entry := log.GetEntriesAfter(t.lastIndex)[0]
		if replica.IsAdminEntry(entry) && !replica.IsEmptyAdminEntry(entry) {
			break
		}
		tail = apply.AppendTailEntry(tail, entry.Position, replica.GetEncodedCommand(entry))
		t.lastIndex++
	}
	return tail
}

func (s *Sender) finishTransfer(transfer *outgoingTransfer, err error) {
	if transfer.phase >= sendFinished {
		return
	}
	if transfer.phase == sendReading {
		transfer.failure = err
		return
	}
	transfer.phase = sendFinished
	transfer.release()
	s.releaseSlot(transfer)
	if err != nil {
		s.config.Logger.Debug("a snapshot failed", "range", transfer.source.GetDescriptor().RangeId, "to", transfer.target.Store.Address, "error", err)
		s.loop.After(retryDelay, func() { s.reportResult(transfer, false) })
		s.startTransfers()
		return
	}
	s.delivered = append(s.delivered, transfer)
	s.loop.After(catchUpPeriod, func() { s.delivered = slices.Delete(s.delivered, 0, 1) })
	s.reportResult(transfer, true)
	s.startTransfers()
}

func (t *outgoingTransfer) getKey() transferKey { return transferKey{t.source, t.target.Id} }

func (t *outgoingTransfer) release() {
	t.peer.Close()
	if t.view != nil {
		t.view.Close()
		t.view = nil
	}
}
