package target

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// maxConnectionCount bounds the connections of one client. HTTP/1.1 needs one for each request in
// flight, and further requests wait.
const maxConnectionCount = 32

// NewGRPC returns a Zephyr cluster that is reached through unary gRPC calls.
func NewGRPC(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	return newHTTPTarget(ctx, endpoints, certificateDirectory, getHTTP2Protocols(), connect.WithGRPC())
}

// NewJSONOverHTTP2 returns a Zephyr cluster that is reached through JSON over HTTP/2.
func NewJSONOverHTTP2(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	return newHTTPTarget(ctx, endpoints, certificateDirectory, getHTTP2Protocols(), connect.WithProtoJSON())
}

func getHTTP2Protocols() (protocols http.Protocols) {
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// NewJSON returns a Zephyr cluster that is reached through JSON over HTTP/1.1.
func NewJSON(ctx context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return newHTTPTarget(ctx, endpoints, certificateDirectory, protocols, connect.WithProtoJSON())
}

// httpTarget assigns the clients to endpoints in turn, as a TCP load balancer would. The clients
// do not retry.
type httpTarget struct {
	endpoints            []string
	certificateDirectory string
	protocols            http.Protocols
	encoding             connect.ClientOption
	native               *nativeTarget

	clientCount, readerCount, sentBytes atomic.Uint64
}

func newHTTPTarget(
	ctx context.Context, endpoints []string, certificateDirectory string, protocols http.Protocols, encoding connect.ClientOption,
) (Target, error) {
	native, err := newNativeTarget(ctx, endpoints, certificateDirectory)
	if err != nil {
		return nil, err
	}
	return &httpTarget{
		endpoints: endpoints, certificateDirectory: certificateDirectory, protocols: protocols, encoding: encoding, native: native,
	}, nil
}

// UseProxy implements Proxied.
func (t *httpTarget) UseProxy(_, httpAddress string) {
	t.endpoints = []string{httpAddress}
	t.native.credentials.TrustProxy(httpAddress)
}

// NewLoop implements Target.
func (t *httpTarget) NewLoop() (*transport.Loop, error) { return t.native.newWaitingLoop() }

// NewClient implements Target.
func (t *httpTarget) NewClient(_ context.Context, loop *transport.Loop) (Client, error) {
	return t.newClient(loop, t.clientCount.Add(1)), nil
}

// NewCrossCacheReaders implements Cached. A write may pass through any one cache, so it returns
// readers of two. With only one endpoint, they use the native protocol.
func (t *httpTarget) NewCrossCacheReaders(_ context.Context, loop *transport.Loop) ([]Client, error) {
	if len(t.endpoints) == 1 {
		return []Client{t.native.newReader(loop, 0), t.native.newReader(loop, 1)}, nil
	}
	index := t.readerCount.Add(1)
	return []Client{t.newClient(loop, index), t.newClient(loop, index+1)}, nil
}

// GetSentBytes implements ByteCounter.
func (t *httpTarget) GetSentBytes() uint64 { return t.sentBytes.Load() }

func (t *httpTarget) newClient(loop *transport.Loop, endpointIndex uint64) Client {
	endpoint := t.endpoints[endpointIndex%uint64(len(t.endpoints))]
	connections := &http.Transport{
		TLSClientConfig: t.native.credentials.GetDialConfig(endpoint), Protocols: &t.protocols, DialContext: t.dialEndpoint,
		MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount,
	}
	url := adminclient.GetBaseURL(endpoint, t.certificateDirectory)
	service := zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: connections}, url, t.encoding)
	client := httpClient{connections, service}
	return httpAdapter{blockingAdapter{loop: loop, client: client}, client}
}

type httpAdapter struct {
	blockingAdapter
	http httpClient
}

// GetBatch implements BatchGetter.
func (a httpAdapter) GetBatch(requests []*zephyrv1.GetRequest, timeout time.Duration, done func(*[]*wire.GetReply, *wire.Error)) {
	batch := &zephyrv1.BatchRequest{}
	for _, request := range requests {
		batch.Operations = append(batch.Operations, &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Get{Get: request.CloneVT()}})
	}
	startCall(a.loop, a.http.getBatch, batch, timeout, done)
}

func (t *httpTarget) dialEndpoint(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return countingConn{conn, &t.sentBytes}, nil
}

type countingConn struct {
	net.Conn
	sentBytes *atomic.Uint64
}

func (c countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.sentBytes.Add(uint64(count))
	return count, err
}

type httpClient struct {
	transport *http.Transport
	service   zephyrv1connect.MetadataServiceClient
}

func (c httpClient) Get(ctx context.Context, request *zephyrv1.GetRequest) (*wire.GetReply, *wire.Error) {
	response, err := c.service.Get(ctx, connect.NewRequest(request))
	if connect.CodeOf(err) == connect.CodeNotFound {
		return encodeGetReply(nil)
	} else if err != nil {
		return nil, convertConnectError(err)
	}
	return encodeGetReply(response.Msg.Object)
}

func (c httpClient) getBatch(ctx context.Context, request *zephyrv1.BatchRequest) (*[]*wire.GetReply, *wire.Error) {
	response, err := c.service.Batch(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, convertConnectError(err)
	}
	var replies []*wire.GetReply
	for _, result := range response.Msg.Results {
		if failure := result.GetError(); failure != nil && failure.Code != connect.CodeNotFound.String() {
			return nil, newFailure(failure.Code, errors.New(failure.Message))
		}
		reply, failure := encodeGetReply(result.GetGet().GetObject())
		if failure != nil {
			return nil, failure
		}
		replies = append(replies, reply)
	}
	return &replies, nil
}

func (c httpClient) Put(ctx context.Context, request *zephyrv1.PutRequest) (*wire.WriteReply, *wire.Error) {
	response, err := c.service.Put(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, convertConnectError(err)
	}
	return &wire.WriteReply{Version: response.Msg.Object.GetVersion()}, nil
}

func (c httpClient) Delete(ctx context.Context, request *zephyrv1.DeleteRequest) (*wire.WriteReply, *wire.Error) {
	if _, err := c.service.Delete(ctx, connect.NewRequest(request)); err != nil {
		return nil, convertConnectError(err)
	}
	return &wire.WriteReply{}, nil
}

func (c httpClient) List(ctx context.Context, request *zephyrv1.ListRequest) (*wire.ListReply, *wire.Error) {
	response, err := c.service.List(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, convertConnectError(err)
	}
	return encodeListReply(response.Msg)
}

func (c httpClient) Close() { c.transport.CloseIdleConnections() }

func convertConnectError(err error) *wire.Error { return newFailure(connect.CodeOf(err).String(), err) }
