package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// leaderCaller has the routes and connections of imports, which call the same leaders many times.
type leaderCaller struct {
	peers *rpc.Pool // belongs to the loop

	mutex  sync.Mutex
	routes *routing.Table
}

func newLeaderCaller(loop event.Loop) *leaderCaller {
	return &leaderCaller{peers: rpc.NewPool(loop), routes: routing.NewTable()}
}

// updateRoute adds route, which may be nil, and returns the newest one for key, or nil.
func (c *leaderCaller) updateRoute(route *wire.Route, key []byte) *wire.Route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if route.GetRange() != nil {
		c.routes.Update(route)
	}
	return c.routes.Find(key)
}

func (s *service) Import(
	ctx context.Context, request *connect.Request[zephyrv1.ImportRequest],
) (*connect.Response[zephyrv1.ImportResponse], error) {
	objects, generation := request.Msg.Objects, request.Msg.Generation
	if len(objects) == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("objects is empty"))
	}
	route, err := s.findImportRoute(ctx, keys.Encode(objects[0].Bucket, objects[0].Key), generation)
	if err != nil {
		return nil, err
	}
	load, count, err := encodeImport(objects, route.Range.EndKey, time.Now())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if load.Generation = generation; generation == 0 {
		load.Records = nil
	}
	leader := routing.FindReplicaOnStore(route.Range, route.LeaderStoreId)
	if leader == nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("range %d has no leader", route.Range.RangeId))
	}
	message := &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: &wire.StoreRequest{
		RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_Import{Import: load},
	}}}
	reply, err := s.awaitReply(ctx, rpc.DefaultTimeout, func(timeout time.Duration, done func(*wire.Message)) {
		s.leaders.peers.GetMember(leader.Store).Call(message, timeout, done)
	})
	if err != nil {
		return nil, err
	}
	s.leaders.updateRoute(reply.GetRoute(), nil)
	d := reply.GetRoute().GetRange()
	if d.GetGeneration() != generation {
		count = 0
	}
	return connect.NewResponse(&zephyrv1.ImportResponse{ImportedCount: uint32(count), Generation: d.GetGeneration(), EndKey: d.GetEndKey()}), nil
}

// findImportRoute asks the controller unless the known route has the caller's generation. A caller
// sends generation 0 after every error, and so renews the leader too.
func (s *service) findImportRoute(ctx context.Context, key []byte, generation uint64) (*wire.Route, error) {
	if route := s.leaders.updateRoute(nil, key); route != nil && route.Range.Generation == generation {
		return route, nil
	}
	directory, err := s.listCells(ctx, key, electionTimeout)
	if err != nil {
		return nil, err
	}
	lookup := &wire.Control{Cell: directory.CellOfKey, Body: &wire.Control_LookupRange{LookupRange: &wire.LookupRange{Key: key}}}
	response, err := s.callController(ctx, lookup, electionTimeout)
	if route := s.leaders.updateRoute(response.GetLookupRange(), key); err == nil && route != nil {
		return route, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("find the range of %s: %w", keys.Format(key), cmp.Or(err, errOtherCell)))
}

// encodeImport validates all objects, and encodes those below endKey.
func encodeImport(objects []*zephyrv1.ImportedObject, endKey []byte, now time.Time) (load *wire.Import, count int, err error) {
	load = &wire.Import{}
	var key, previousKey, body, value []byte
	for index, object := range objects {
		key, previousKey = keys.Append(previousKey[:0], object.GetBucket(), object.GetKey()), key
		if err = keys.ValidateImported(object); err == nil && bytes.Compare(previousKey, key) >= 0 {
			err = fmt.Errorf("%s does not sort after %s", keys.Format(key), keys.Format(previousKey))
		}
		if err != nil {
			return nil, 0, fmt.Errorf("objects[%d]: %w", index, err)
		}
		if bytes.Compare(key, endKey) >= 0 {
			continue
		}
		modifiedAt := now
		if object.ModifiedAt != nil {
			modifiedAt = object.ModifiedAt.AsTime()
		}
		count++
		body = keys.AppendBody(body[:0], keys.ConvertToPut(object))
		value = keys.AppendValue(value[:0], cmp.Or(uint64(object.VersionOffset), uint64(count)), modifiedAt.UnixNano(), body)
		load.Records, load.LastKey = protowire.AppendBytes(protowire.AppendBytes(load.Records, key), value), append(load.LastKey[:0], key...)
	}
	return load, count, nil
}
