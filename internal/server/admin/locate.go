package admin

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

func (s *service) LocateKey(
	ctx context.Context, request *connect.Request[zephyrv1.LocateKeyRequest],
) (*connect.Response[zephyrv1.LocateKeyResponse], error) {
	key := request.Msg.Key
	if len(key) == 0 {
		identity, err := s.checkRelease(ctx, clusterversion.Decode(request.Msg.ReleaseVersion))
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(&zephyrv1.LocateKeyResponse{ClusterId: identity.ClusterID}), nil
	}
	if string(key) < keys.UserStart || string(key) >= keys.UserEnd {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("key is %q, expected a user key in storage encoding", key))
	}
	rangeID, leader, err := s.findLeader(ctx, key, 0)
	if err != nil {
		return nil, err
	}
	// The stores would close the connections of an older importer, which it retries until its timeout.
	identity, err := s.checkRelease(ctx, clusterversion.Decode(request.Msg.ReleaseVersion))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&zephyrv1.LocateKeyResponse{
		ClusterId: identity.ClusterID, RangeId: rangeID, LeaderId: leader.Id, LeaderAddress: leader.Address,
	}), nil
}

// checkRelease returns the cache's identity, unless the cluster has a later version than a caller of release supports.
// Each call that gives a command access to stored records needs it.
func (s *service) checkRelease(ctx context.Context, release clusterversion.Version) (event.Identity, error) {
	identities := make(chan event.Identity, 1)
	s.loop.Post(func() { identities <- s.loop.GetIdentity() })
	select {
	case <-ctx.Done():
		return event.Identity{}, ctx.Err()
	case identity := <-identities:
		if release < identity.ClusterVersion {
			return identity, newOldReleaseError(release, identity.ClusterVersion)
		}
		return identity, nil
	}
}

func newOldReleaseError(release, clusterVersion clusterversion.Version) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(
		"the command is from a release of version %d, and would lose the records and fields of cluster version %d; use the cluster's release of zephyr",
		release, clusterVersion))
}

func (s *service) findLeader(ctx context.Context, key []byte, likelyCell uint32) (rangeID uint64, store *wire.Member, err error) {
	route, err := s.findRoute(ctx, key, likelyCell)
	if err != nil {
		return 0, nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("find the range of %s: %s", keys.Format(key), getMessage(err)))
	}
	leader := routing.FindReplicaOnStore(route.Range, route.LeaderStoreId)
	if leader == nil {
		return 0, nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("range %d has no leader", route.Range.RangeId))
	}
	return route.Range.RangeId, leader.Store, nil
}

// findRoute asks the controller of likelyCell for the range of key, and otherwise that of the cell
// which the directory names. likelyCell may be 0.
func (s *service) findRoute(ctx context.Context, key []byte, likelyCell uint32) (*wire.Route, error) {
	askCell := func(cell uint32) (*wire.Route, error) {
		lookup := &wire.Control{Cell: cell, Body: &wire.Control_LookupRange{LookupRange: &wire.LookupRange{Key: key}}}
		response, err := s.callController(ctx, lookup, electionTimeout)
		if err == nil && response.GetLookupRange().GetRange().GetCell() != cell {
			err = errOtherCell
		}
		return response.GetLookupRange(), err
	}
	if likelyCell != 0 {
		if route, err := askCell(likelyCell); err == nil {
			return route, nil
		}
	}
	directory, err := s.listCells(ctx, &wire.ListCells{Key: key}, electionTimeout)
	if err != nil {
		return nil, err
	}
	return askCell(directory.CellOfKey)
}
