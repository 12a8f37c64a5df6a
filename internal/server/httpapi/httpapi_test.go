package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// backendFunc answers at once.
type backendFunc func(request *wire.Message) *wire.Message

func (f backendFunc) SubmitAll(requests []*wire.Message, done func(int, *wire.Message), _ admission.StallFunc) {
	for index, request := range requests {
		done(index, f(request))
	}
}

func (backendFunc) Address() string { return "cache1:7500" }

func (backendFunc) GetClusterID() uint64 { return 0xa1 }

func (backendFunc) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func startServer(t *testing.T, backend backendFunc) *httptest.Server {
	mux := http.NewServeMux()
	Register(mux, backend)
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func answerRequest(request *wire.Message) *wire.Message {
	value := keys.AppendValue(nil, 7, 1, nil)
	switch {
	case request.GetGet().GetKey() == "missing":
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}}
	case request.GetGet().GetKey() == "shed":
		return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: "shed", RetryAfterMilliseconds: 20})
	case request.GetGet() != nil:
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: value}}}
	case request.GetList() != nil:
		items, _ := (&zephyrv1.ListResponse{CommonPrefixes: []string{"a/"}}).MarshalVT()
		return &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: items, NextPageToken: "next"}}}
	default:
		return &wire.Message{Body: &wire.Message_WriteReply{WriteReply: &wire.WriteReply{Version: 8, Previous: value}}}
	}
}

func TestEveryProtocolServesEveryCall(t *testing.T) {
	server := startServer(t, answerRequest)
	for name, option := range map[string]connect.ClientOption{"json": connect.WithProtoJSON(), "grpc": connect.WithGRPC(), "grpc-web": connect.WithGRPCWeb()} {
		t.Run(name, func(t *testing.T) {
			client := zephyrv1connect.NewMetadataServiceClient(server.Client(), server.URL, option)
			get, err := client.Get(t.Context(), connect.NewRequest(&zephyrv1.GetRequest{Key: "a"}))
			require.NoError(t, err)
			require.Equal(t, "a", get.Msg.Object.Key)
			require.EqualValues(t, 7, get.Msg.Object.Version)

			put, err := client.Put(t.Context(), connect.NewRequest(&zephyrv1.PutRequest{Key: "a", Size: 3}))
			require.NoError(t, err)
			require.Equal(t, []uint64{8, 3, 7}, []uint64{put.Msg.Object.Version, put.Msg.Object.Size, put.Msg.Previous.Version})

			deletion, err := client.Delete(t.Context(), connect.NewRequest(&zephyrv1.DeleteRequest{Key: "a"}))
			require.NoError(t, err)
			require.Equal(t, "a", deletion.Msg.Previous.Key)

			list, err := client.List(t.Context(), connect.NewRequest(&zephyrv1.ListRequest{}))
			require.NoError(t, err)
			require.Equal(t, []string{"a/"}, list.Msg.CommonPrefixes)
			require.Equal(t, "next", list.Msg.NextPageToken)

			_, err = client.Get(t.Context(), connect.NewRequest(&zephyrv1.GetRequest{Key: "missing"}))
			require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))

			_, err = client.Get(t.Context(), connect.NewRequest(&zephyrv1.GetRequest{Key: "shed"}))
			var refusal *connect.Error
			require.ErrorAs(t, err, &refusal)
			require.Equal(t, connect.CodeResourceExhausted, refusal.Code())
			require.Equal(t, "20", refusal.Meta().Get(retryDelayHeader))
		})
	}
}

func sendRequest(t *testing.T, server *httptest.Server, method, path, contentType, requestBody string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, strings.NewReader(requestBody))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestBadJSONNeverReachesBackend(t *testing.T) {
	server := startServer(t, func(request *wire.Message) *wire.Message {
		t.Errorf("the backend received %v", request)
		return answerRequest(request)
	})
	for _, contentType := range []string{"application/json", "application/json; charset=UTF-8"} {
		for expected, body := range map[string]string{
			"if_generation": `{"bucket":"b","key":"k","if_generation":3}`,
			"unexpected":    `{"bucket":`,
			"the limit is":  `{"key":"` + strings.Repeat("a", maxRequestBytes) + `"}`,
		} {
			text := sendRequest(t, server, http.MethodPost, zephyrv1connect.MetadataServicePutProcedure, contentType, body)
			require.Contains(t, text, "invalid_argument")
			require.Contains(t, text, expected)
		}
	}
}

func TestDeadlineReachesBackend(t *testing.T) {
	timeouts := make(chan time.Duration, 3)
	server := startServer(t, func(request *wire.Message) *wire.Message {
		timeouts <- rpc.GetTimeout(request)
		return answerRequest(request)
	})
	client := zephyrv1connect.NewMetadataServiceClient(server.Client(), server.URL)
	withDeadline, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	withLongDeadline, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for _, ctx := range []context.Context{t.Context(), withDeadline, withLongDeadline} {
		_, err := client.Get(ctx, connect.NewRequest(&zephyrv1.GetRequest{}))
		require.NoError(t, err)
	}
	require.Equal(t, 5*time.Second, <-timeouts)
	require.InDelta(t, 3*time.Minute, <-timeouts, float64(time.Minute))
	require.Equal(t, 5*time.Minute, <-timeouts)
}

func TestDiscoveryAndReflection(t *testing.T) {
	server := startServer(t, answerRequest)
	require.JSONEq(t, `{"address": "cache1:7500", "cluster_id": "00000000000000a1"}`, sendRequest(t, server, http.MethodGet, "/discovery", "", ""))

	stream := grpcreflect.NewClient(server.Client(), server.URL, connect.WithGRPC()).NewStream(t.Context())
	services, err := stream.ListServices()
	require.NoError(t, err)
	files, err := stream.FileContainingSymbol(services[0])
	require.NoError(t, err)
	require.Equal(t, "zephyr/v1/metadata.proto", files[0].GetName())
	_, err = stream.Close()
	require.NoError(t, err)
}

func TestResponsesAreNotCompressed(t *testing.T) {
	server := startServer(t, answerRequest)
	// The client sends Accept-Encoding: gzip by default.
	response, err := server.Client().Post(server.URL+zephyrv1connect.MetadataServiceListProcedure, "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.False(t, response.Uncompressed, "the client had to decompress the response")
}

// silentBackend never replies.
type silentBackend struct{ backendFunc }

func (silentBackend) SubmitAll([]*wire.Message, func(int, *wire.Message), admission.StallFunc) {}

// An HTTP/1.1 client that gives up closes its sending direction first, and can still read a response.
func TestHalfClosedConnectionGetsARetryableError(t *testing.T) {
	mux := http.NewServeMux()
	Register(mux, silentBackend{})
	server := httptest.NewServer(mux)
	defer server.Close()
	conn, err := net.DialTCP("tcp", nil, server.Listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer conn.Close()

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		server.URL+zephyrv1connect.MetadataServicePutProcedure, strings.NewReader(`{"bucket":"clips","key":"a"}`))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	require.NoError(t, request.Write(conn))
	require.NoError(t, conn.CloseWrite())
	response, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(response), `"code":"unavailable"`)
}
