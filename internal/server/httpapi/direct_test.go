package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

// directHeader marks the responses of DirectHandler.
const directHeader = "is-direct"

func newDirectHandler(backend Backend) *DirectHandler {
	return &DirectHandler{
		Backend: backend, Headers: []unary.Field{{Name: directHeader, Value: "true"}},
		IsHostAllowed: func(host string) bool { return host != "other.example" },
	}
}

// startDirectServer returns the URL of a plaintext server. If directBackend is nil, Connect serves all calls.
func startDirectServer(t *testing.T, connectBackend, directBackend Backend) string {
	config := budget.Config{CapacityBytes: 64 << 20, MaxConnectionCount: 1000, StallTimeout: time.Hour}
	address, _ := startServerWithBackends(t, config, connectBackend, directBackend)
	return "http://" + address
}

func newHTTPClient(isHTTP2 bool) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP1(!isHTTP2)
	protocols.SetUnencryptedHTTP2(isHTTP2)
	return &http.Client{Transport: &http.Transport{Protocols: &protocols}}
}

// outcome is what a client can tell of a call.
type outcome struct {
	encodedResult, errorText, retryDelay, retryAfter string
	isDirect                                         bool
}

func describeOutcome[Response any](response *connect.Response[Response], err error) outcome {
	if failure, hasFailed := err.(*connect.Error); hasFailed { //nolint:errorlint // A Connect client does not wrap it.
		header := failure.Meta()
		return outcome{"", failure.Error(), header.Get(retryDelayHeader), header.Get("Retry-After"), header.Get(directHeader) != ""}
	}
	encoded, _ := (&protocol{}).appendProtobuf(nil, any(response.Msg).(message))
	return outcome{encodedResult: string(encoded), isDirect: response.Header().Get(directHeader) != ""}
}

// answerWithCode fails a Get whose key is the name of a code.
func answerWithCode(request *wire.Message) *wire.Message {
	if code, isCode := wire.Code_value[request.GetGet().GetKey()]; isCode {
		return rpc.WrapError(&wire.Error{Code: wire.Code(code), Message: "100% \"é\"\n\\", RetryAfterMilliseconds: uint32(code % 2)})
	}
	return answerRequest(request)
}

func TestDirectHandlerAgreesWithConnect(t *testing.T) {
	backend := backendFunc(answerWithCode)
	connectURL, directURL := startDirectServer(t, backend, nil), startDirectServer(t, backend, backend)
	makeCalls := func(client zephyrv1connect.MetadataServiceClient) []outcome {
		put := &zephyrv1.PutRequest{Key: "\"é", Size: 3, UserMetadata: map[string]string{"a": strings.Repeat("\x01", 8000)}}
		outcomes := []outcome{
			describeOutcome(client.Put(t.Context(), connect.NewRequest(put))),
			describeOutcome(client.Delete(t.Context(), connect.NewRequest(&zephyrv1.DeleteRequest{Key: "a"}))),
			describeOutcome(client.List(t.Context(), connect.NewRequest(&zephyrv1.ListRequest{}))),
		}
		getKeys := []string{"", "a", "missing", "shed"}
		for code := range wire.Code(len(wire.Code_name)) {
			getKeys = append(getKeys, code.String())
		}
		for _, key := range getKeys {
			outcomes = append(outcomes, describeOutcome(client.Get(t.Context(), connect.NewRequest(&zephyrv1.GetRequest{Key: key}))))
		}
		return outcomes
	}
	for name, option := range map[string]connect.ClientOption{
		"json over HTTP/1.1": connect.WithProtoJSON(), "json over HTTP/2": connect.WithProtoJSON(),
		"proto over HTTP/1.1": connect.WithClientOptions(), "grpc over HTTP/2": connect.WithGRPC(),
	} {
		httpClient := newHTTPClient(strings.HasSuffix(name, "HTTP/2"))
		expected := makeCalls(zephyrv1connect.NewMetadataServiceClient(httpClient, connectURL, option))
		for index := range expected {
			require.False(t, expected[index].isDirect)
			expected[index].isDirect = true
		}
		require.Equal(t, expected, makeCalls(zephyrv1connect.NewMetadataServiceClient(httpClient, directURL, option)), name)
	}
}

// sendPut returns the response's body and gRPC error. headers has names and values in turn.
func sendPut(t *testing.T, isHTTP2 bool, url string, body io.Reader, headers ...string) (text string, isDirect bool) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+zephyrv1connect.MetadataServicePutProcedure, body)
	require.NoError(t, err)
	for request.Header.Set("Content-Type", "application/json"); len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := newHTTPClient(isHTTP2).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	text = string(received) + " status " + response.Header.Get("Grpc-Status") + " " + response.Header.Get("Grpc-Message")
	return text, response.Header.Get(directHeader) != ""
}

func TestDirectHandlerDeclinesWhatMiddlewareOrConnectMustSee(t *testing.T) {
	url := startDirectServer(t, backendFunc(answerRequest), backendFunc(answerRequest))
	for _, isHTTP2 := range []bool{false, true} {
		_, isDirect := sendPut(t, isHTTP2, url, strings.NewReader("{}"))
		require.True(t, isDirect)
		_, isDirect = sendPut(t, isHTTP2, url, strings.NewReader("{}"), "Content-Type", "application/grpc")
		require.Equal(t, isHTTP2, isDirect, "gRPC needs trailers")
		for _, headers := range [][]string{
			{"Host", "other.example"}, {"Origin", "https://other.example"}, {"Sec-Fetch-Site", "cross-site"},
			{"Content-Encoding", "gzip"}, {"Content-Type", "text/plain"}, {"Content-Type", "application/grpc-web"},
			{"Connect-Protocol-Version", "2"}, {"Connect-Timeout-Ms", "soon"}, {"Connect-Timeout-Ms", "0"},
			{"Content-Type", "application/grpc", "Grpc-Encoding", "gzip"},
			{"Content-Type", "application/grpc", "Grpc-Timeout", "5"},
			{"Content-Type", "application/grpc", "Grpc-Timeout", "99999999H"},
		} {
			_, isDirect := sendPut(t, isHTTP2, url, strings.NewReader("{}"), headers...)
			require.False(t, isDirect, headers)
		}
	}
}

func TestDirectHandlerDeclinesAConnectionThatIsNotEstablished(t *testing.T) {
	request := &unary.Request{
		Path: zephyrv1connect.MetadataServiceGetProcedure, Headers: []unary.Field{{Name: "content-type", Value: "application/json"}},
	}
	ctx := context.WithValue(t.Context(), connectionKey{}, &connection{})
	require.False(t, newDirectHandler(backendFunc(answerRequest)).TryServe(ctx, request, nil))
}

func TestDirectHandlerRefusesInvalidBodies(t *testing.T) {
	url := startDirectServer(t, silentBackend{}, backendFunc(func(request *wire.Message) *wire.Message {
		t.Errorf("the backend received %v", request)
		return answerRequest(request)
	}))
	for _, c := range []struct{ contentType, body, expected string }{
		{"application/json", `{"if_generation":3}`, "invalid_argument"},
		{"application/json; charset=UTF-8", `{"if_version":null}`, "invalid_argument"},
		{"application/json", "", "invalid_argument"},
		{"application/json", "{}" + strings.Repeat(" ", maxRequestBytes), "invalid_argument"},
		{"application/proto", "\x12\x01\xff", "invalid_argument"},
		{"application/grpc", "", "status 3"},
		{"application/grpc", "\x01\x00\x00\x00\x00", "status 3"},
		{"application/grpc", "\x00\x00\x00\x00\x09\x12\x01a", "status 3"},
		{"application/grpc", strings.Repeat("\x00", 2*grpcPrefixBytes), "status 3"},
	} {
		// The wrapper hides the length, so the request declares none.
		text, isDirect := sendPut(t, true, url, io.MultiReader(strings.NewReader(c.body)), "Content-Type", c.contentType)
		require.True(t, isDirect)
		require.Contains(t, text, c.expected)
	}
}

// A gRPC client applies its retry policy only to a response that consists of one HEADERS frame.
func TestGRPCErrorIsATrailersOnlyResponse(t *testing.T) {
	url := startDirectServer(t, silentBackend{}, backendFunc(answerRequest)) + zephyrv1connect.MetadataServiceGetProcedure
	response, err := newHTTPClient(true).Post(url, "application/grpc", strings.NewReader("\x00\x00\x00\x00\x06\x12\x04shed"))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "8", response.Header.Get("Grpc-Status"))
	require.NotEmpty(t, response.Header.Get(retryDelayHeader))
	require.Zero(t, response.ContentLength, "the HEADERS frame did not end the stream")
}

// The first fields of a binary Put are a valid request without its condition.
func TestHalfClosedConnectionIsServedOnlyWithItsWholeBody(t *testing.T) {
	url := startDirectServer(t, silentBackend{}, backendFunc(answerRequest))
	for body, expected := range map[string]string{"\x0a\x01b\x12\x01k": "200 OK", "\x0a\x01b": `"code":"unavailable"`} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		_, err = io.WriteString(conn, "POST "+zephyrv1connect.MetadataServicePutProcedure+
			" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/proto\r\nContent-Length: 6\r\n\r\n"+body)
		require.NoError(t, err)
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		require.Contains(t, string(response), expected)
	}
}

func TestDirectHandlerPassesTimeoutsToTheBackend(t *testing.T) {
	url := startDirectServer(t, silentBackend{}, backendFunc(func(request *wire.Message) *wire.Message {
		return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_DEADLINE_EXCEEDED, Message: "after " + rpc.GetTimeout(request).String()})
	}))
	text, _ := sendPut(t, false, url, strings.NewReader("{}"), "Connect-Timeout-Ms", "7")
	require.Contains(t, text, "after 7ms")
	text, _ = sendPut(t, false, url, strings.NewReader("{}"))
	require.Contains(t, text, "after 5s")
	text, _ = sendPut(t, true, url, strings.NewReader("\x00\x00\x00\x00\x00"), "Content-Type", "application/grpc", "Grpc-Timeout", "10u")
	require.Contains(t, text, "status 4 after 1ms")
	text, _ = sendPut(t, true, url, strings.NewReader("\x00\x00\x00\x00\x00"), "Content-Type", "application/grpc", "Grpc-Timeout", "700S")
	require.Contains(t, text, "status 4 after 5m0s")
}

type scriptedBackend struct {
	backendFunc
	submit func(done func(*wire.Message))
}

func (f scriptedBackend) SubmitAll(_ []*wire.Message, done func(int, *wire.Message), _ admission.StallFunc) {
	f.submit(func(reply *wire.Message) { done(0, reply) })
}

func TestLateReplyDoesNotAnswerTheNextCall(t *testing.T) {
	var call backendCall
	var deliverLateReply func(*wire.Message)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Nil(t, call.submitAndWait(cancelled, scriptedBackend{submit: func(done func(*wire.Message)) { deliverLateReply = done }}, &wire.Message{}))
	deliverLateReply(&wire.Message{})

	expected := &wire.Message{CallId: 2}
	require.Equal(t, expected, call.submitAndWait(t.Context(), scriptedBackend{submit: func(done func(*wire.Message)) { go done(expected) }}, &wire.Message{}))
}
