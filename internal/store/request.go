package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

type call = rpc.IncomingCall

func (s *Store) newCall(conn event.Conn, request *wire.Message) call {
	return rpc.NewIncomingCall(conn, request, s.loop.Now()).WithGrant(s.loop)
}

// handleStoreRequest dispatches the calls of controllers, other stores and "zephyr init".
func (s *Store) handleStoreRequest(c call, request *wire.StoreRequest) {
	if isBulkStep(request) {
		s.proposer.admitBulkStep(request, func() { s.dispatchStoreRequest(c, request) })
	} else {
		s.dispatchStoreRequest(c, request)
	}
}

func (s *Store) dispatchStoreRequest(c call, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_Probe:
		s.handleProbe(c)
	case *wire.StoreRequest_Describe:
		s.handleDescribe(c, operation.Describe)
	case *wire.StoreRequest_Bootstrap:
		s.handleBootstrap(c, operation.Bootstrap)
	case *wire.StoreRequest_EpochFence:
		s.handleEpochFence(c, operation.EpochFence)
	case *wire.StoreRequest_AssignIdentity:
		s.handleAssignIdentity(c, operation.AssignIdentity)
	case *wire.StoreRequest_CreateSystemRange:
		s.handleCreateSystemRange(c, operation.CreateSystemRange)
	case *wire.StoreRequest_DeclareLost:
		s.handleDeclareLost(c, operation.DeclareLost)
	case *wire.StoreRequest_HoldPosition:
		s.handleHoldPosition(c, operation.HoldPosition)
	case *wire.StoreRequest_GetRecoveryStatus:
		c.Reply(&wire.Message{Body: &wire.Message_RecoveryStatus{RecoveryStatus: s.getRecoveryStatus()}})
	case *wire.StoreRequest_OfferSnapshot:
		s.handleSnapshotOffer(c, operation.OfferSnapshot)
	case *wire.StoreRequest_SnapshotChunk:
		s.receiver.HandleChunk(c, operation.SnapshotChunk)
	case *wire.StoreRequest_LoadParts:
		s.restorer.HandleRequest(c, operation.LoadParts)
	case *wire.StoreRequest_UploadChunk:
		s.uploads.HandleChunk(c, request.RangeId, operation.UploadChunk)
	default:
		if request.GetRecover().GetEmptyRange() != nil {
			s.createEmptyRange(c, request.GetRecover())
		} else if r := s.replicas.get(request.RangeId); r != nil && !r.IsStopped() {
			s.handleReplicaRequest(c, r, request)
		} else {
			s.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, request.RangeId)
		}
	}
}

func (s *Store) handleReplicaRequest(c call, r *localReplica, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_InspectReplica:
		s.handleInspectReplica(c, r, operation.InspectReplica.GetMinGeneration())
	case *wire.StoreRequest_GetChecksum:
		s.handleGetChecksum(c, r, routing.Position(operation.GetChecksum.GetPosition()))
	case *wire.StoreRequest_RemoveReplica:
		r.execute(r.Remove(c, operation.RemoveReplica.GetEvidence()))
	case *wire.StoreRequest_ExportPart:
		s.handleExportPart(c, r, operation.ExportPart)
	case *wire.StoreRequest_PrepareImport:
		c.RunReserved(request.SizeVT()+maxImportReadBytes, func(c call, _ func()) {
			s.awaitCurrentState(c, r, func() { s.handlePrepareImport(c, r, operation.PrepareImport) })
		})
	case *wire.StoreRequest_Import:
		c.RunReserved(request.SizeVT(), func(c call, release func()) {
			s.awaitRestoreVersion(c, r, operation.Import, func() {
				s.awaitLeader(c, r, func(l *leadership) {
					release() // A range has one such entry at a time.
					s.handleLeaderRequest(c, l, request)
				})
			})
		})
	case *wire.StoreRequest_Recover:
		s.handleRecover(c, r, operation.Recover)
	default:
		s.forwardTransfer(r, request.GetReconfigure())
		s.awaitLeader(c, r, func(l *leadership) { s.handleLeaderRequest(c, l, request) })
	}
}

// forwardTransfer sends change, which may be nil, to the leader if it only transfers the range to this
// store. The controller calls a follower when it cannot reach the leader.
func (s *Store) forwardTransfer(r *localReplica, change *wire.Reconfigure) {
	if r.leader != nil || change.GetLeaderStoreId() != s.self.Id || len(change.GetStores())+len(change.GetWitnesses()) > 0 {
		return
	}
	if leader := routing.FindReplica(r.GetDescriptor(), r.GetLeaderID()); leader != nil {
		transfer := &wire.StoreRequest_Reconfigure{Reconfigure: change.CloneVT()}
		s.calls.GetMember(leader.Store).Send(wrapStoreRequest(&wire.StoreRequest{RangeId: r.GetRangeID(), Operation: transfer}))
	}
}

// awaitCurrentState calls done once a ReadIndex round has shown that r has applied every acknowledged
// write, or else fails c.
func (s *Store) awaitCurrentState(c call, r *localReplica, done func()) {
	if r.leader == nil || r.leader.readIndex.isFull() {
		s.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
		return
	}
	s.readIndexBatcher.confirm(r.leader, func(round confirmation) {
		s.replicas.changed.Wait(c.Deadline, func() bool { return r.IsStopped() || r.GetApplied().Index() >= round.CommitIndex }, func(isInTime bool) {
			if !round.isConfirmed() || !isInTime || r.IsStopped() {
				s.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
				return
			}
			done()
		})
	})
}

// awaitLeader calls done once the current leadership of r can propose, or else fails c.
func (s *Store) awaitLeader(c call, r *localReplica, done func(l *leadership)) {
	l := r.leader
	isDecided := func() bool { return l == nil || l.HasEnded() || l.CanPropose() }
	s.replicas.changed.Wait(min(c.Deadline, s.loop.Now()+busyReplicaTimeout), isDecided, func(isDecided bool) {
		switch {
		case !isDecided:
			c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is busy with another change", r.GetRangeID())
		case l == nil || l.HasEnded():
			s.replicas.redirect(c, wire.Code_CODE_NOT_LEADER, r.GetRangeID())
		default:
			done(l)
		}
	})
}

// handleLeaderRequest requires l.CanPropose.
func (s *Store) handleLeaderRequest(c call, l *leadership, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_Reconfigure:
		s.startMove(l, c, operation.Reconfigure)
	case *wire.StoreRequest_Split:
		if operation.Split.GetIsByLoad() {
			s.load.startHalving(l, c)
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
		s.handleImport(c, l, operation.Import)
	case *wire.StoreRequest_Verify:
		s.handleVerify(c, l)
	default:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "unknown store operation %T", request.Operation)
	}
}

func wrapStoreRequest(request *wire.StoreRequest) *wire.Message {
	return &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}
}

// handleInspectReplica answers with the applied state of a replica, once that has reached minGeneration.
func (s *Store) handleInspectReplica(c call, r *localReplica, minGeneration uint64) {
	s.replicas.changed.Wait(c.Deadline, func() bool { return r.IsStopped() || r.GetDescriptor().Generation >= minGeneration }, func(bool) {
		if r.IsStopped() {
			s.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, r.GetRangeID())
		} else {
			c.Reply(&wire.Message{Body: &wire.Message_RangeState{RangeState: r.GetState()}})
		}
	})
}
