package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

// runWithEachClient runs test for each protocol, with and without compression, through both handlers.
func runWithEachClient(t *testing.T, backend backendFunc, test func(*testing.T, zephyrv1connect.MetadataServiceClient)) {
	for handlerName, directBackend := range map[string]Backend{"connect": nil, "direct": backend} {
		url := startDirectServer(t, backend, directBackend)
		for protocolName, protocol := range map[string]connect.ClientOption{
			"json": connect.WithProtoJSON(), "proto": connect.WithClientOptions(), "grpc": connect.WithGRPC(), "grpc-web": connect.WithGRPCWeb(),
			"grpc-json": connect.WithClientOptions(connect.WithGRPC(), connect.WithProtoJSON()),
		} {
			for encodingName, encoding := range map[string]connect.ClientOption{"identity": connect.WithClientOptions(), "gzip": connect.WithSendGzip()} {
				t.Run(handlerName+"/"+protocolName+"/"+encodingName, func(t *testing.T) {
					test(t, zephyrv1connect.NewMetadataServiceClient(newHTTPClient(true), url, protocol, encoding))
				})
			}
		}
	}
}

func TestOversizedRequestIsNotRetryable(t *testing.T) {
	runWithEachClient(t, answerRequest, func(t *testing.T, client zephyrv1connect.MetadataServiceClient) {
		_, err := client.Put(t.Context(), connect.NewRequest(&zephyrv1.PutRequest{Key: strings.Repeat("a", maxRequestBytes)}))
		require.ErrorContains(t, err, "invalid_argument: the request is too large")
	})
}

func TestElementsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	runWithEachClient(t, answerRequest, func(t *testing.T, client zephyrv1connect.MetadataServiceClient) {
		entries := slices.Repeat([]*zephyrv1.ObjectVersion{{}}, 2*maxElementCount)
		_, err := client.AckGarbage(t.Context(), connect.NewRequest(&zephyrv1.AckGarbageRequest{Entries: entries}))
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, "list elements")

		entries = slices.Repeat([]*zephyrv1.ObjectVersion{{Bucket: "b", Key: `\",,,,,,,,,,\`, Version: 1}}, keys.MaxListKeys)
		_, err = client.AckGarbage(t.Context(), connect.NewRequest(&zephyrv1.AckGarbageRequest{Entries: entries}))
		require.NoError(t, err)
	})
}

// Decoded, the user metadata of a page can take twenty times its reserved memory.
func TestGarbagePageIsTranscodedWithoutDecoding(t *testing.T) {
	expected := &zephyrv1.ListGarbageResponse{Entries: slices.Repeat([]*zephyrv1.GarbageEntry{{
		Bucket: "clips", ReplacedAt: timestamppb.New(time.Unix(1e9, 5)),
		Object: &zephyrv1.Object{Key: "a", Version: 7, Location: []byte{1}, UserMetadata: map[string]string{"name": "\n"}},
	}}, 2)}
	items, err := expected.MarshalVT()
	require.NoError(t, err)
	expected.NextPageToken = "next"
	backend := backendFunc(func(*wire.Message) *wire.Message {
		return &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: items, NextPageToken: "next"}}}
	})
	runWithEachClient(t, backend, func(t *testing.T, client zephyrv1connect.MetadataServiceClient) {
		response, err := client.ListGarbage(t.Context(), connect.NewRequest(&zephyrv1.ListGarbageRequest{}))
		require.NoError(t, err)
		require.True(t, expected.EqualVT(response.Msg), "%v", response.Msg)
	})
	response, err := service{backend: backend}.ListGarbage(t.Context(), connect.NewRequest(&zephyrv1.ListGarbageRequest{}))
	require.NoError(t, err)
	require.Empty(t, response.Msg.Entries)
}

func TestEveryGRPCErrorIsOneShortHeadersFrame(t *testing.T) {
	const emptyMessage = "\x00\x00\x00\x00\x00"
	backend := backendFunc(func(*wire.Message) *wire.Message { return &wire.Message{} })
	connectURL, directURL := startDirectServer(t, backend, nil), startDirectServer(t, backend, backend)
	fullAddress, _ := startServerWithBackends(t, budget.Config{CapacityBytes: 8 << 20}, backend, backend)
	longGet := "\x00\x00\x00\x04\x03\x12\x80\x08" + strings.Repeat("\x01", keys.MaxKeyBytes)
	for name, test := range map[string]struct{ url, body, timeout, expectedStatus string }{
		"long key, direct":  {directURL, longGet, "", "5"},
		"long key, Connect": {connectURL, longGet, "", "5"},
		"long header":       {directURL, emptyMessage, strings.Repeat("%", 5000), "3"},
		"malformed body":    {connectURL, "", "", "3"},
		"connection limit":  {"http://" + fullAddress, emptyMessage, "", "8"},
	} {
		t.Run(name, func(t *testing.T) {
			url := test.url + zephyrv1connect.MetadataServiceGetProcedure
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(test.body))
			require.NoError(t, err)
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Timeout": {test.timeout}}
			response, err := newHTTPClient(true).Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, test.expectedStatus, response.Header.Get("Grpc-Status"))
			require.Zero(t, response.ContentLength, "the HEADERS frame did not end the stream")
			require.Less(t, len(response.Header.Get("Grpc-Message")), 2<<10)
		})
	}
}

func TestConcurrentLargePagesDoNotShareBuffers(t *testing.T) {
	newPage := func(prefix string) *zephyrv1.ListResponse {
		return &zephyrv1.ListResponse{CommonPrefixes: slices.Repeat([]string{strings.Repeat(prefix, 200)}, keys.MaxListKeys)}
	}
	backend := backendFunc(func(request *wire.Message) *wire.Message {
		items, _ := newPage(request.GetList().Prefix).MarshalVT()
		return &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: items}}}
	})
	client := zephyrv1connect.NewMetadataServiceClient(newHTTPClient(true), startDirectServer(t, backend, backend), connect.WithGRPC())
	var callers sync.WaitGroup
	for _, prefix := range []string{"a", "b", "c", "d"} {
		callers.Go(func() {
			for range 10 {
				response, err := client.List(t.Context(), connect.NewRequest(&zephyrv1.ListRequest{Prefix: prefix}))
				assert.True(t, err == nil && newPage(prefix).EqualVT(response.Msg), "error: %v", err)
			}
		})
	}
	callers.Wait()
}
