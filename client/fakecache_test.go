package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// fakeCache serves discovery and the native protocol on loopback.
type fakeCache struct {
	endpoint string
	loop     *transport.Loop
	// discovery is the cache that endpoint describes. It starts as this one.
	discovery atomic.Pointer[fakeCache]
	// routing is what a watcher gets. Without it there is no cell.
	routing  atomic.Pointer[wire.RoutingUpdate]
	listener *transport.Listener
	// respond returns the reply to a request, or nil to leave it unanswered.
	respond func(request *wire.Message) *wire.Message
	close   func()
}

func startFakeCache(credentials *certs.Credentials, respond func(*wire.Message) *wire.Message) *fakeCache {
	loop := requireValue(transport.NewLoop(transport.LoopConfig{}))
	listener := requireValue(transport.Listen("127.0.0.1:0", credentials))
	cache := &fakeCache{loop: loop, listener: listener, respond: respond}
	cache.discovery.Store(cache)
	cache.setClusterID(0xa1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		described := cache.discovery.Load()
		fmt.Fprintf(writer, `{"address": %q, "cluster_id": "%016x"}`, described.listener.Addr(), described.loop.GetIdentity().ClusterID)
	}))
	if credentials != nil {
		server.Listener = tls.NewListener(server.Listener, credentials.ServerConfig())
	}
	server.Start()
	cache.endpoint, cache.close = server.Listener.Addr().String(), func() {
		server.Close()
		cache.closeNativePort()
	}
	listener.Serve([]*transport.Loop{loop}, []event.Handler{rpc.Serve(cache)})
	return cache
}

func (c *fakeCache) setClusterID(clusterID uint64) {
	c.loop.Run(func() { c.loop.SetIdentity(event.Identity{ClusterID: clusterID}) })
}

func (c *fakeCache) closeNativePort() {
	c.listener.Close()
	c.loop.Close()
}

func (c *fakeCache) HandleMessage(conn event.Conn, request *wire.Message) {
	if request.GetWatchRouting() != nil {
		conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: cmp.Or(c.routing.Load(), &wire.RoutingUpdate{IsComplete: true})}})
	} else if reply := c.respond(request); reply != nil {
		rpc.Reply(conn, request, reply)
	}
}

func (c *fakeCache) HandleClose(event.Conn, error) {}

// memoryStore is enough of the service for the examples: one bucket, and no delimiters or paging.
type memoryStore struct {
	values      map[string][]byte
	lastVersion uint64
}

func newMemoryStore() *memoryStore { return &memoryStore{values: map[string][]byte{}} }

func (s *memoryStore) respond(request *wire.Message) *wire.Message {
	switch body := request.Body.(type) {
	case *wire.Message_Get:
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: s.values[body.Get.Key]}}}
	case *wire.Message_Put:
		return s.putObject(body.Put)
	case *wire.Message_Delete:
		defer delete(s.values, body.Delete.Key)
		return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{Previous: s.values[body.Delete.Key]}}}
	}
	page := &zephyrv1.ListResponse{}
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		if object := (&zephyrv1.Object{Key: key}); strings.HasPrefix(key, request.GetList().Prefix) && object.UnmarshalVT(s.values[key]) == nil {
			page.Objects = append(page.Objects, object)
		}
	}
	return newListReply(page)
}

func (s *memoryStore) putObject(put *zephyrv1.PutRequest) *wire.Message {
	previous := s.values[put.Key]
	if put.IfAbsent && previous != nil || put.IfVersion != nil && *put.IfVersion != keys.GetVersion(previous) {
		return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "the condition does not hold")
	}
	s.lastVersion++
	reply := &wire.WriteReply{Version: s.lastVersion, ModifiedUnixNanoseconds: 1_700_000_000_000_000_001, Previous: previous}
	object := &zephyrv1.Object{Size: put.Size, Checksum: put.Checksum, Location: put.Location, UserMetadata: put.UserMetadata}
	s.values[put.Key] = keys.AppendValue(nil, reply.Version, reply.ModifiedUnixNanoseconds, requireValue(object.MarshalVT()))
	return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: reply}}
}

func newListReply(page *zephyrv1.ListResponse) *wire.Message {
	items := requireValue((&zephyrv1.ListResponse{Objects: page.Objects, CommonPrefixes: page.CommonPrefixes}).MarshalVT())
	return &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: items, NextPageToken: page.NextPageToken}}}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startExampleCluster returns the endpoint of an empty service.
func startExampleCluster() (endpoint string, stop func()) {
	cache := startFakeCache(nil, newMemoryStore().respond)
	return cache.endpoint, cache.close
}

// dialExampleCluster returns a client of an empty service.
func dialExampleCluster() (c *client.Client, stop func()) {
	endpoint, stopCluster := startExampleCluster()
	c = requireValue(client.Dial(context.Background(), client.Config{Endpoints: []string{endpoint}}))
	return c, func() {
		_ = c.Close()
		stopCluster()
	}
}
