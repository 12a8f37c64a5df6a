package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/exporter"
	"github.com/zephyrline/zephyr/internal/store/liveness"
	"github.com/zephyrline/zephyr/internal/store/recovery"
	"github.com/zephyrline/zephyr/internal/store/snapshot"
	"github.com/zephyrline/zephyr/internal/store/staging"
)

type call = rpc.IncomingCall

// requestDispatcher passes each StoreRequest to its handler, once the replica that it names is ready for it.
type requestDispatcher struct {
	*resources
	calls            *rpc.Pool
	link             *member.Link
	peers            *liveness.Tracker
	recovery         *recovery.Manager
	proposer         *proposer
	readIndexBatcher *readIndexBatcher
	load             *loadMonitor
	controllers      *controllerHost
	receiver         *snapshot.Receiver
	uploads          *staging.Receiver
	exporter         *exporter.Exporter
	restorer         Restorer
	bootstrapper     *bootstrapper
	installer        *installer
	losses           *lossRecorder
	rebuilder        *rebuilder
	recoveryHost     *recoveryHost
	verifier         *verifier
	importer         *importer
	recoverer        *rangeRecoverer
}

// handleStoreRequest dispatches the calls of controllers, other stores and "zephyr init".
func (q *requestDispatcher) handleStoreRequest(c call, request *wire.StoreRequest) {
	if isBulkStep(request) {
		q.proposer.admitBulkStep(request, func() { q.dispatchStoreRequest(c, request) })
	} else {
		q.dispatchStoreRequest(c, request)
	}
}

func (q *requestDispatcher) dispatchStoreRequest(c call, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_Probe:
		q.bootstrapper.handleProbe(c)
	case *wire.StoreRequest_Describe:
		q.handleDescribe(c, operation.Describe)
	case *wire.StoreRequest_Bootstrap:
		q.bootstrapper.handleBootstrap(c, operation.Bootstrap)
	case *wire.StoreRequest_EpochFence:
		q.rebuilder.handleEpochFence(c, operation.EpochFence)
	case *wire.StoreRequest_AssignIdentity:
		q.rebuilder.handleAssignIdentity(c, operation.AssignIdentity)
	case *wire.StoreRequest_CreateSystemRange:
		q.rebuilder.handleCreateSystemRange(c, operation.CreateSystemRange)
	case *wire.StoreRequest_DeclareLost:
		q.losses.handleDeclareLost(c, operation.DeclareLost)
	case *wire.StoreRequest_HoldPosition:
		q.recoveryHost.handleHoldPosition(c, operation.HoldPosition)
	case *wire.StoreRequest_GetRecoveryStatus:
		c.Reply(&wire.Message{Body: &wire.Message_RecoveryStatus{RecoveryStatus: q.recoveryHost.getRecoveryStatus()}})
	case *wire.StoreRequest_OfferSnapshot:
		q.installer.handleSnapshotOffer(c, operation.OfferSnapshot)
	case *wire.StoreRequest_SnapshotChunk:
		q.receiver.HandleChunk(c, operation.SnapshotChunk)
	case *wire.StoreRequest_LoadParts:
		q.restorer.HandleRequest(c, operation.LoadParts)
	case *wire.StoreRequest_ImportWrite:
		q.proposer.handleRequest(c, &wire.WriteRequest{RangeId: request.RangeId, Writes: []*wire.Write{operation.ImportWrite}})
	case *wire.StoreRequest_UploadChunk:
		q.uploads.HandleChunk(c, request.RangeId, operation.UploadChunk)
	default:
		if request.GetRecover().GetEmptyRange() != nil {
			q.recoverer.createEmptyRange(c, request.GetRecover())
		} else if r := q.replicas.get(request.RangeId); r != nil && !r.IsStopped() {
			q.handleReplicaRequest(c, r, request)
		} else {
			q.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, request.RangeId)
		}
	}
}

func (q *requestDispatcher) handleReplicaRequest(c call, r *localReplica, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_InspectReplica:
		q.handleInspectReplica(c, r, operation.InspectReplica.GetMinGeneration())
	case *wire.StoreRequest_GetChecksum:
		q.verifier.handleGetChecksum(c, r, routing.Position(operation.GetChecksum.GetPosition()))
	case *wire.StoreRequest_RemoveReplica:
		r.execute(r.Remove(c, operation.RemoveReplica.GetEvidence()))
	case *wire.StoreRequest_ExportPart:
		q.handleExportPart(c, r, operation.ExportPart)
	case *wire.StoreRequest_PrepareImport:
		c.RunReserved(request.SizeVT()+maxImportReadBytes, func(c call, _ func()) {
			q.awaitCurrentState(c, r, func() { q.importer.handlePrepareImport(c, r, operation.PrepareImport) })
		})
	case *wire.StoreRequest_Import:
		c.RunReserved(request.SizeVT(), func(c call, release func()) {
			q.importer.awaitRestoreVersion(c, r, operation.Import, func() {
				q.awaitLeader(c, r, func(l *leadership) {
					release() // A range has one such entry at a time.
					q.handleLeaderRequest(c, l, request)
				})
			})
		})
	case *wire.StoreRequest_Recover:
		q.recoverer.handleRecover(c, r, operation.Recover)
	default:
		q.forwardTransfer(r, request.GetReconfigure())
		q.awaitLeader(c, r, func(l *leadership) { q.handleLeaderRequest(c, l, request) })
	}
}

// forwardTransfer sends change, which may be nil, to the leader if it only transfers the range to this
// store. The controller calls a follower when it cannot reach the leader.
func (q *requestDispatcher) forwardTransfer(r *localReplica, change *wire.Reconfigure) {
	if r.leader != nil || change.GetLeaderStoreId() != q.self.Id || len(change.GetStores())+len(change.GetWitnesses()) > 0 {
		return
	}
	if leader := routing.FindReplica(r.GetDescriptor(), r.GetLeaderID()); leader != nil {
		transfer := &wire.StoreRequest_Reconfigure{Reconfigure: change.CloneVT()}
		q.calls.GetMember(leader.Store).Send(wrapStoreRequest(&wire.StoreRequest{RangeId: r.GetRangeID(), Operation: transfer}))
	}
}

// awaitCurrentState calls done once a ReadIndex round has shown that r has applied every acknowledged
// write, or else fails c.
func (q *requestDispatcher) awaitCurrentState(c call, r *localReplica, done func()) {
	if r.leader == nil || r.leader.readIndex.isFull() {
		q.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
		return
	}
	q.readIndexBatcher.confirm(r.leader, func(round confirmation) {
		q.replicas.changed.Wait(c.Deadline, func() bool { return r.IsStopped() || r.GetApplied().Index() >= round.CommitIndex }, func(isInTime bool) {
			if !round.isConfirmed() || !isInTime || r.IsStopped() {
				q.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
				return
			}
			done()
		})
	})
}

// awaitLeader calls done once the current leadership of r can propose, or else fails c.
func (q *requestDispatcher) awaitLeader(c call, r *localReplica, done func(l *leadership)) {
	l := r.leader
	isDecided := func() bool { return l == nil || l.HasEnded() || l.CanPropose() }
	q.replicas.changed.Wait(min(c.Deadline, q.loop.Now()+busyReplicaTimeout), isDecided, func(isDecided bool) {
		switch {
		case !isDecided:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is busy with another change", r.GetRangeID())
		case l == nil || l.HasEnded():
			q.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
		default:
			done(l)
		}
	})
}

// handleLeaderRequest requires l.CanPropose.
func (q *requestDispatcher) handleLeaderRequest(c call, l *leadership, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_Reconfigure:
		q.startMove(l, c, operation.Reconfigure)
	case *wire.StoreRequest_Split:
		if operation.Split.GetIsByLoad() {
			q.load.startHalving(l, c)
		} else {
			l.execute(l.Split(c, operation.Split.GetKeys()))
		}
	case *wire.StoreRequest_Freeze:
		l.execute(l.Freeze(c, operation.Freeze))
	case *wire.StoreRequest_CommitMerge:
		l.execute(l.CommitMerge(c, operation.CommitMerge.GetRight()))
	case *wire.StoreRequest_Unfreeze:
		l.execute(l.Unfreeze(c, operation.Unfreeze.GetEvidence()))
	case *wire.StoreRequest_Import:
		q.importer.handleImport(c, l, operation.Import)
	case *wire.StoreRequest_Verify:
		q.verifier.handleVerify(c, l)
	default:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "unknown store operation %T", request.Operation)
	}
}

func wrapStoreRequest(request *wire.StoreRequest) *wire.Message {
	return &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}
}

// handleInspectReplica answers with the applied state of a replica, once that has reached minGeneration.
func (q *requestDispatcher) handleInspectReplica(c call, r *localReplica, minGeneration uint64) {
	q.replicas.changed.Wait(c.Deadline, func() bool { return r.IsStopped() || r.GetDescriptor().Generation >= minGeneration }, func(bool) {
		if r.IsStopped() {
			q.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, r.GetRangeID())
		} else {
			c.Reply(&wire.Message{Body: &wire.Message_RangeState{RangeState: r.GetState()}})
		}
	})
}
