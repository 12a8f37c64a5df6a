package store

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

type call = rpc.IncomingCall

func (s *Store) newCall(conn event.Conn, request *wire.Message) call {
	return rpc.NewIncomingCall(conn, request, s.loop.Now())
}

func replyWithRoute(c call, r *replica) {
	c.Reply(&wire.Message{Body: &wire.Message_Route{Route: r.getRoute()}})
}

// redirect refuses the call with what the store knows about rangeID and the ranges of storageKeys.
func (s *Store) redirect(c call, code wire.Code, rangeID uint64, storageKeys ...[]byte) {
	const maxRoutes = 16
	failure := &wire.Error{Code: code, Message: "the store has no replica that matches the request"}
	if code == wire.Code_CODE_NOT_LEADER {
		failure.Message = "the store does not lead the range"
	}
	addRoute := func(r *replica) {
		for _, route := range failure.Routes {
			if route.Range == r.descriptor() {
				return
			}
		}
		if len(failure.Routes) < maxRoutes {
			failure.Routes = append(failure.Routes, r.getRoute())
		}
	}
	if r := s.replicas.get(rangeID); r != nil {
		addRoute(r)
	}
	for _, key := range storageKeys {
		if r := s.replicas.findByKey(key); r != nil {
			addRoute(r)
		}
	}
	c.Reply(rpc.WrapError(failure))
}

// handleStoreRequest dispatches the calls of controllers, other stores and "zephyr init".
func (s *Store) handleStoreRequest(c call, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_Probe:
		s.handleProbe(c)
	case *wire.StoreRequest_Describe:
		s.handleDescribe(c, operation.Describe)
	case *wire.StoreRequest_Bootstrap:
		s.handleBootstrap(c, operation.Bootstrap)
	case *wire.StoreRequest_DeclareLost:
		s.handleDeclareLost(c, operation.DeclareLost.GetStoreId())
	case *wire.StoreRequest_GetRecoveryStatus:
		c.Reply(&wire.Message{Body: &wire.Message_RecoveryStatus{RecoveryStatus: s.getRecoveryStatus()}})
	case *wire.StoreRequest_OfferSnapshot:
		s.receiver.handleOffer(c, operation.OfferSnapshot)
	case *wire.StoreRequest_SnapshotChunk:
		s.receiver.handleChunk(c, operation.SnapshotChunk)
	default:
		if r := s.replicas.get(request.RangeId); r != nil && !r.isStopped {
			r.handleRequest(c, request)
		} else {
			s.redirect(c, wire.Code_CODE_RANGE_MISMATCH, request.RangeId)
		}
	}
}

func (r *replica) handleRequest(c call, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_InspectReplica:
		c.Reply(&wire.Message{Body: &wire.Message_RangeState{RangeState: r.state}})
	case *wire.StoreRequest_GetChecksum:
		r.handleGetChecksum(c, routing.Position(operation.GetChecksum.GetPosition()))
	case *wire.StoreRequest_RemoveReplica:
		r.handleRemove(c, operation.RemoveReplica.GetEvidence())
	case *wire.StoreRequest_Recover:
		r.handleRecover(c, operation.Recover)
	default:
		l := r.leader
		if l == nil {
			r.store.redirect(c, wire.Code_CODE_NOT_LEADER, request.RangeId)
			return
		}
		// A new leader applies its first entry, and a change applies, within a round trip or two.
		r.store.pollUntil(min(c.Deadline, r.store.loop.Now()+time.Second), func() bool {
			switch {
			case l.hasEnded:
				r.store.redirect(c, wire.Code_CODE_NOT_LEADER, request.RangeId)
			case l.canPropose():
				l.handleRequest(c, request)
			default:
				return false
			}
			return true
		}, func() { c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is busy with another change", request.RangeId) })
	}
}

func (l *leadership) handleRequest(c call, request *wire.StoreRequest) {
	switch operation := request.Operation.(type) {
	case *wire.StoreRequest_Reconfigure:
		l.handleReconfigure(c, operation.Reconfigure)
	case *wire.StoreRequest_Split:
		if operation.Split.GetIsByLoad() {
			l.startHalving(c)
		} else {
			l.handleSplit(c, operation.Split.GetKeys())
		}
	case *wire.StoreRequest_Freeze:
		l.handleFreeze(c, operation.Freeze)
	case *wire.StoreRequest_CommitMerge:
		l.handleCommitMerge(c, operation.CommitMerge.GetRight())
	case *wire.StoreRequest_Unfreeze:
		l.handleUnfreeze(c, operation.Unfreeze.GetEvidence())
	case *wire.StoreRequest_Import:
		l.handleImport(c, operation.Import)
	case *wire.StoreRequest_Verify:
		l.handleVerify(c)
	default:
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "unknown store operation %T", request.Operation)
	}
}

func wrapStoreRequest(request *wire.StoreRequest) *wire.Message {
	return &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}
}
