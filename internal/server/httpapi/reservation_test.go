package httpapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

// startFunc returns the address of a new plaintext server, and its budget for clients.
type startFunc func(config budget.Config) (string, *budget.Budget)

// runWithEachHandler runs test once with calls that Connect serves, and once with DirectHandler.
func runWithEachHandler(t *testing.T, test func(t *testing.T, startLimitedServer startFunc)) {
	for name, directBackend := range map[string]Backend{"connect": nil, "direct": backendFunc(answerRequest)} {
		t.Run(name, func(t *testing.T) {
			test(t, func(config budget.Config) (string, *budget.Budget) {
				return startServerWithBackends(t, config, backendFunc(answerRequest), directBackend)
			})
		})
	}
}

func startServerWithBackends(t testing.TB, config budget.Config, connectBackend, directBackend Backend) (string, *budget.Budget) {
	return startServerWithAgeLimit(t, config, AgeLimit{}, connectBackend, directBackend)
}

func startServerWithAgeLimit(t testing.TB, config budget.Config, ageLimit AgeLimit, connectBackend, directBackend Backend) (string, *budget.Budget) {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	mux := http.NewServeMux()
	Register(mux, connectBackend)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	clients := budget.New(config)
	server := NewServer(&http.Server{Handler: mux, Protocols: &protocols}, newDirectHandler(directBackend), clients, "/healthz")
	limited := NewListener(listener, budget.NewForHandshakes(1<<20, 10), ageLimit)
	go func() { _ = server.Serve(limited) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.Eventually(t, func() bool { return clients.GetUsage().UsedBytes == 0 }, time.Minute, time.Millisecond)
	})
	return listener.Addr().String(), clients
}

// postJSON sends body on a new connection, which stays open.
func postJSON(t *testing.T, address, procedure, body string) (status int, content string) {
	response, err := (&http.Client{Transport: &http.Transport{}}).Post("http://"+address+procedure, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(received)
}

func TestRequestBeyondTheBudgetIsRefused(t *testing.T) {
	runWithEachHandler(t, func(t *testing.T, startLimitedServer startFunc) {
		address, _ := startLimitedServer(budget.Config{CapacityBytes: 512 << 10, MaxConnectionCount: 10, StallTimeout: time.Hour})
		for procedure, test := range map[string]struct{ body, expected string }{
			zephyrv1connect.MetadataServiceListProcedure: {"{}", memoryRefusalMessage},
			zephyrv1connect.MetadataServicePutProcedure:  {"{" + strings.Repeat(" ", 64<<10) + "}", memoryRefusalMessage},
		} {
			status, content := postJSON(t, address, procedure, test.body)
			require.Equal(t, http.StatusTooManyRequests, status, content)
			require.Contains(t, content, test.expected)
		}
		status, content := postJSON(t, address, zephyrv1connect.MetadataServiceListProcedure, `{"max_keys":1}`)
		require.Equal(t, http.StatusOK, status, content)
	})
}

func TestPageThatExpandsBeyondTheBudgetIsRefused(t *testing.T) {
	var page listing.Writer
	page.Reset(nil)
	value := keys.AppendValue(nil, 1, 1, keys.AppendBody(nil, &zephyrv1.PutRequest{Location: make([]byte, 1<<10)}))
	for index := range 240 {
		page.AddObject(keys.Encode("bucket", fmt.Sprintf("%03d", index)), value)
	}
	reply := &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{Items: page.Finish()}}}
	backend := backendFunc(func(*wire.Message) *wire.Message { return reply })
	for name, directBackend := range map[string]Backend{"connect": nil, "direct": backend} {
		for capacityBytes, expected := range map[int]int{2 << 20: http.StatusTooManyRequests, 8 << 20: http.StatusOK} {
			address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: capacityBytes, MaxConnectionCount: 1}, backend, directBackend)
			status, _ := postJSON(t, address, zephyrv1connect.MetadataServiceListProcedure, "{}")
			require.Equal(t, expected, status, name)
		}
	}
}

// withholdingBackend passes the replies for the bucket "flood" to the test.
type withholdingBackend struct {
	backendFunc
	withheld chan func()
}

func (b withholdingBackend) SubmitAll(requests []*wire.Message, done func(int, *wire.Message), _ admission.StallFunc) {
	reply := b.backendFunc(requests[0])
	if requests[0].GetList().GetBucket() == "flood" {
		b.withheld <- func() { done(0, reply) }
	} else {
		done(0, reply)
	}
}

func TestPagesOfOneAccountOnManyConnectionsLeaveMemoryToOthers(t *testing.T) {
	reply := &wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{}}}
	backend := withholdingBackend{func(*wire.Message) *wire.Message { return reply }, make(chan func())}
	address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: 16 << 20, MaxConnectionCount: 100}, backend, backend)
	statuses := make(chan int, 100)
	for isRefused := false; !isRefused; {
		go func() {
			status, _ := postJSON(t, address, zephyrv1connect.MetadataServiceListProcedure, `{"bucket":"flood"}`)
			statuses <- status
		}()
		select {
		case sendReply := <-backend.withheld:
			defer func() { sendReply(); <-statuses }()
		case status := <-statuses:
			require.Equal(t, http.StatusTooManyRequests, status)
			isRefused = true
		}
	}
	status, content := postJSON(t, address, zephyrv1connect.MetadataServiceListProcedure, `{"bucket":"quiet"}`)
	require.Equal(t, http.StatusOK, status, content)
}

func TestConnectionBeyondTheLimitIsRefused(t *testing.T) {
	runWithEachHandler(t, func(t *testing.T, startLimitedServer startFunc) {
		address, _ := startLimitedServer(budget.Config{CapacityBytes: 8 << 20, MaxConnectionCount: 1, StallTimeout: time.Hour})
		status, _ := postJSON(t, address, zephyrv1connect.MetadataServiceGetProcedure, "{}")
		require.Equal(t, http.StatusOK, status)
		status, content := postJSON(t, address, zephyrv1connect.MetadataServiceGetProcedure, "{}")
		require.Equal(t, http.StatusTooManyRequests, status)
		require.Contains(t, content, "limit with 1 active connections")
	})
}

func TestConnectionWithIncompleteBodyIsDisplaced(t *testing.T) {
	runWithEachHandler(t, func(t *testing.T, startLimitedServer startFunc) {
		address, clients := startLimitedServer(budget.Config{CapacityBytes: 8 << 20, MaxConnectionCount: 1})
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "POST "+zephyrv1connect.MetadataServiceGetProcedure+
			" HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 100\r\n\r\n{")
		require.NoError(t, err)
		require.Eventually(t, func() bool { return clients.GetUsage().UsedBytes > connectionBytes+freeInputBytes }, time.Minute, time.Millisecond)

		require.Eventually(t, func() bool {
			status, _ := postJSON(t, address, zephyrv1connect.MetadataServiceGetProcedure, "{}")
			return status == http.StatusOK
		}, time.Minute, time.Millisecond)
		require.Equal(t, 1, clients.GetUsage().EvictionCount)
	})
}

func TestBodyIsReservedAsItIsRead(t *testing.T) {
	lease := budget.New(budget.Config{CapacityBytes: 512 << 10}).NewPeerLease()
	source := io.NopCloser(strings.NewReader(strings.Repeat(" ", maxRequestBytes)))
	received, err := io.ReadAll(&limitedBody{source, &connection{}, &reservation{lease: lease}})
	require.ErrorContains(t, err, "share of the node's memory")
	require.Less(t, len(received), maxRequestBytes/4)
}

func TestProbeIsServedBeyondTheConnectionLimit(t *testing.T) {
	address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: 8 << 20}, silentBackend{}, nil)
	response, err := http.Get("http://" + address + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode, "the status of the server's handler, which has no such route")
	require.True(t, response.Close)
}

// newCallContext returns the context of a request whose memory counts against clients.
func newCallContext(t *testing.T) (_ context.Context, clients *budget.Budget) {
	clients = budget.New(budget.Config{CapacityBytes: 64 << 20})
	return context.WithValue(t.Context(), reservationKey{}, &reservation{lease: clients.NewPeerLease()}), clients
}

func TestCanceledCallKeepsItsMemoryUntilTheBackendReplies(t *testing.T) {
	ctx, clients := newCallContext(t)
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	var deliverReply func(*wire.Message)
	backend := scriptedBackend{submit: func(done func(*wire.Message)) { deliverReply = done }}
	_, err := service{backend: backend}.List(ctx, connect.NewRequest(&zephyrv1.ListRequest{}))
	require.ErrorIs(t, err, context.Canceled)
	getReservation(ctx).resize(0)
	require.GreaterOrEqual(t, clients.GetUsage().UsedBytes, 2*keys.MaxPageBytes)
	deliverReply(&wire.Message{})
	require.Eventually(t, func() bool { return clients.GetUsage().UsedBytes == 0 }, time.Minute, time.Millisecond)
}

func TestAcknowledgementReservesAWriteForEachEntry(t *testing.T) {
	const writeBytes = 900
	ctx, clients := newCallContext(t)
	backend := backendFunc(func(request *wire.Message) *wire.Message {
		require.Greater(t, clients.GetUsage().UsedBytes, keys.MaxListKeys*writeBytes)
		return answerRequest(request)
	})
	request := &zephyrv1.AckGarbageRequest{Entries: make([]*zephyrv1.ObjectVersion, keys.MaxListKeys)}
	_, err := service{backend: backend}.AckGarbage(ctx, connect.NewRequest(request))
	require.NoError(t, err)
}

// observedWriter calls beforeWrite, in place of a wait for the client.
type observedWriter struct {
	*httptest.ResponseRecorder
	beforeWrite func()
}

func (w observedWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.ResponseRecorder.Write(data)
}

func TestRenderingEndsAndIsChargedBeforeTheClientReads(t *testing.T) {
	ctx, clients := newCallContext(t)
	body, hasReturned := make([]byte, 100<<10), false
	handler := SerializeRendering(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, err := writer.Write(body)
		hasReturned = err == nil
	}))
	writer := observedWriter{httptest.NewRecorder(), func() {
		require.True(t, hasReturned)
		require.GreaterOrEqual(t, clients.GetUsage().UsedBytes, len(body))
	}}
	handler.ServeHTTP(writer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
	require.Equal(t, len(body), writer.Body.Len())
}
