package target

import (
	"context"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// maxConnectionCount bounds the connections of one client. HTTP/1.1 needs one for each request in
// flight, and further requests wait.
const maxConnectionCount = 32

// NewGRPC returns a Zephyr cluster that is reached through unary gRPC calls.
func NewGRPC(_ context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return newHTTPTarget(endpoints, certificateDirectory, protocols, connect.WithGRPC())
}

// NewJSON returns a Zephyr cluster that is reached through JSON over HTTP/1.1.
func NewJSON(_ context.Context, endpoints []string, certificateDirectory string) (Target, error) {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return newHTTPTarget(endpoints, certificateDirectory, protocols, connect.WithProtoJSON())
}

// newHTTPTarget assigns the clients to endpoints in turn, as a TCP load balancer would. The
// clients do not retry.
func newHTTPTarget(
	endpoints []string, certificateDirectory string, protocols http.Protocols, encoding connect.ClientOption,
) (Target, error) {
	credentials, err := adminclient.LoadCredentials(certificateDirectory, certs.RoleClient)
	if err != nil {
		return nil, err
	}
	var clientCount atomic.Uint64
	return Blocking(func(context.Context) (BlockingClient, error) {
		transport := &http.Transport{
			TLSClientConfig: credentials.ClientConfig(), Protocols: &protocols,
			MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount,
		}
		url := adminclient.GetBaseURL(endpoints[clientCount.Add(1)%uint64(len(endpoints))], certificateDirectory)
		return httpClient{transport, zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: transport}, url, encoding)}, nil
	}), nil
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
