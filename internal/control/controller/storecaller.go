package controller

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	maxLeaderAttempts = 8
	leaderRetryDelay  = 25 * time.Millisecond
)

// storeCaller sends requests to stores, and adds the routes in their replies to the table.
type storeCaller struct {
	cell  *cellController
	peers *rpc.Pool
}

func (s *storeCaller) call(store *wire.Member, request *wire.StoreRequest, timeout time.Duration, done func(reply *wire.Message)) {
	s.peers.GetMember(store).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, timeout, func(reply *wire.Message) {
		s.cell.ranges.updateRoute(reply.GetRoute())
		for _, route := range reply.GetError().GetRoutes() {
			s.cell.ranges.updateRoute(route)
		}
		done(reply)
	})
}

// callLeader sends request to the leader of its range, and follows a change of leader.
func (s *storeCaller) callLeader(request *wire.StoreRequest, timeout time.Duration, done func(reply *wire.Message)) {
	loop := s.cell.loop
	deadline := loop.Now() + timeout
	var send func(attempt int)
	send = func(attempt int) {
		store := s.pickStore(request.RangeId, attempt)
		if store == nil {
			loop.Post(func() {
				done(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "range %d has no replica on a working store", request.RangeId))
			})
			return
		}
		s.call(store, request, deadline-loop.Now(), func(reply *wire.Message) {
			if reply.GetError().GetCode() == wire.Code_CODE_NOT_LEADER && attempt+1 < maxLeaderAttempts {
				loop.After(leaderRetryDelay*time.Duration(attempt), func() { send(attempt + 1) })
			} else {
				done(reply)
			}
		})
	}
	send(0)
}

// pickStore returns the leader's store if it is connected. Otherwise it rotates over the other
// replicas, which know the next leader. It returns nil if there is none.
func (s *storeCaller) pickStore(rangeID uint64, attempt int) *wire.Member {
	route := s.cell.ranges.routes.FindByID(rangeID)
	if route == nil {
		return nil
	}
	isConnected := func(replica *wire.Replica) bool {
		n := s.cell.members.find(replica.GetStore().GetId())
		return n != nil && n.conn != nil && s.cell.uptime-n.lastSeenAt < s.cell.config.SuspectTimeout
	}
	// A store of another cell leads a range that was recovered from its replica, until the repair.
	leader := routing.FindReplicaOnStore(route.Range, route.LeaderStoreId)
	if isConnected(leader) || leader != nil && routing.GetIssuingCell(leader.Store.Id) != s.cell.term.Cell {
		return leader.Store
	}
	replicas := route.Range.Replicas
	for offset := range replicas {
		if replica := replicas[(attempt+offset)%len(replicas)]; isConnected(replica) {
			return replica.Store
		}
	}
	return nil
}
