package admin

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func (s *service) LocateKey(
	ctx context.Context, request *connect.Request[zephyrv1.LocateKeyRequest],
) (*connect.Response[zephyrv1.LocateKeyResponse], error) {
	key := request.Msg.Key
	if string(key) < keys.UserStart || string(key) >= keys.UserEnd {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("key is %q, expected a user key in storage encoding", key))
	}
	directory, err := s.listCells(ctx, key, electionTimeout)
	if err != nil {
		return nil, err
	}
	lookup := &wire.Control{Cell: directory.CellOfKey, Body: &wire.Control_LookupRange{LookupRange: &wire.LookupRange{Key: key}}}
	response, err := s.callController(ctx, lookup, electionTimeout)
	route := response.GetLookupRange()
	if route.GetRange() == nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("find the range of %s: %w", keys.Format(key), cmp.Or(err, errOtherCell)))
	}
	leader := routing.FindReplicaOnStore(route.Range, route.LeaderStoreId)
	if leader == nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("range %d has no leader", route.Range.RangeId))
	}
	clusterIDs := make(chan uint64, 1)
	s.loop.Post(func() { clusterIDs <- s.loop.GetIdentity().ClusterID })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case clusterID := <-clusterIDs:
		return connect.NewResponse(&zephyrv1.LocateKeyResponse{
			ClusterId: clusterID, RangeId: route.Range.RangeId, LeaderId: leader.Store.Id, LeaderAddress: leader.Store.Address,
		}), nil
	}
}
