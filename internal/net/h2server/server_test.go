package h2server

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
)

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	writer.Header()["X-Echo"] = request.Header["X-Echo"]
	writer.WriteHeader(http.StatusAccepted)
	_, _ = writer.Write(body)
	writer.Header().Set(http.TrailerPrefix+"X-Query", request.URL.RawQuery)
}

func TestConcurrentRequestsOfAllSizesAreEchoed(t *testing.T) {
	server := startServer(t, echoRequest, nil)
	server.Client().Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 20 << 10}
	var group errgroup.Group
	group.SetLimit(100)
	for index := range 400 {
		group.Go(func() error {
			body, values := make([]byte, 1<<(index%21)-1), []string{"a", strings.Repeat("~", 1<<(index%16))}
			_, _ = rand.Read(body)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"?q", bytes.NewReader(body))
			request.Header["X-Echo"] = values
			response, err := server.Client().Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			received, err := io.ReadAll(response.Body)
			assert.True(t, bytes.Equal(body, received))
			assert.Equal(t, http.StatusAccepted, response.StatusCode)
			assert.Equal(t, values, response.Header["X-Echo"])
			assert.Equal(t, "q", response.Trailer.Get("X-Query"))
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestUnaryHandlerPrecedesTheServersHandler(t *testing.T) {
	server := startServer(t, http.NotFound, nil)
	for _, size := range []int{0, 100, 3 * receiveWindowBytes} {
		sent := strings.Repeat("a", size)
		response, err := server.Client().Post(server.URL+"/unary", "text/plain", strings.NewReader(sent))
		require.NoError(t, err)
		received, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusAccepted, response.StatusCode)
		require.Equal(t, sent, string(received))
		require.Equal(t, server.Listener.Addr().String(), response.Header.Get("Echoed-Host"))
		require.Equal(t, "ok", response.Trailer.Get("Result"))
	}
}

func TestTLSConnectionsAreServed(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.IsType(t, &responseWriter{}, writer)
		assert.EqualValues(t, tls.VersionTLS13, request.TLS.Version)
		_, _ = io.WriteString(writer, "<html>")
	}))
	server.EnableHTTP2 = true
	Install(server.Config, nil)
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Head(server.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "text/html; charset=utf-8", response.Header.Get("Content-Type"))
	require.NotEmpty(t, response.Header.Get("Date"))
}

func TestResponseObeysBothSendWindows(t *testing.T) {
	server := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		assert.IsType(t, &responseWriter{}, writer)
		_, _ = writer.Write(make([]byte, 1<<20))
	}, nil)
	c := dialRaw(t, server, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	requireDataBytes := func(expected int) {
		actual := 0
		for actual < expected {
			actual += len(readUntil[*http2.DataFrame](c).Data())
		}
		require.Equal(t, expected, actual+c.countDataBytes())
	}
	c.sendRequest(1, true)
	requireDataBytes(10)
	require.NoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 15}))
	requireDataBytes(5)
	require.NoError(t, c.WriteWindowUpdate(1, 1<<20))
	requireDataBytes(initialWindowBytes - 15)
	require.NoError(t, c.WriteWindowUpdate(0, 7))
	requireDataBytes(7)
}

func TestUnreadBodiesReturnTheirWindow(t *testing.T) {
	server := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery == "read" {
			echoRequest(writer, request)
		}
	}, nil)
	for _, query := range []string{"", "", "", "", "read"} {
		response, err := server.Client().Post(server.URL+"?"+query, "", bytes.NewReader(make([]byte, 2*receiveWindowBytes)))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
}

func TestViolationsEndTheConnection(t *testing.T) {
	server := startServer(t, waitForCancellation, nil)
	for name, test := range map[string]struct {
		send     func(c *rawClient)
		expected http2.ErrCode
	}{
		"even stream":     {func(c *rawClient) { c.sendRequest(2, true) }, http2.ErrCodeProtocol},
		"lower stream":    {func(c *rawClient) { c.sendRequest(5, true); c.sendRequest(3, true) }, http2.ErrCodeProtocol},
		"idle stream":     {func(c *rawClient) { _ = c.WriteData(1, true, nil) }, http2.ErrCodeProtocol},
		"window overflow": {func(c *rawClient) { _ = c.WriteWindowUpdate(0, 1<<31-1) }, http2.ErrCodeFlowControl},
		"large frame":     {func(c *rawClient) { _ = c.WriteData(1, true, make([]byte, maxFrameBytes+1)) }, http2.ErrCodeFrameSize},
		"data beyond the window": {func(c *rawClient) {
			c.sendRequest(1, false)
			for range receiveWindowBytes/maxFrameBytes + 1 {
				_ = c.WriteData(1, false, make([]byte, maxFrameBytes))
			}
		}, http2.ErrCodeFlowControl},
	} {
		c := dialRaw(t, server)
		test.send(c)
		require.Equal(t, test.expected, readUntil[*http2.GoAwayFrame](c).ErrCode, name)
	}
}

func TestMalformedRequestsResetTheirStream(t *testing.T) {
	c := dialRaw(t, startServer(t, waitForCancellation, nil))
	for index, send := range []func(id uint32){
		func(id uint32) { c.sendFields(id, true, ":method", "GET", ":scheme", "http") },
		func(id uint32) { c.sendFields(id, true, ":method", "GET", ":scheme", "http", ":path", "http://other/") },
		func(id uint32) { c.sendRequest(id, true, "Upper", "case") },
		func(id uint32) { c.sendRequest(id, true, "transfer-encoding", "chunked") },
		func(id uint32) { c.sendRequest(id, true, "content-length", "1") },
		func(id uint32) {
			c.sendRequest(id, false, "content-length", "1")
			_ = c.WriteData(id, false, []byte("ab"))
		},
		func(id uint32) {
			c.sendRequest(id, false, "content-length", "3")
			_ = c.WriteData(id, true, []byte("ab"))
		},
	} {
		id := uint32(2*index + 1)
		send(id)
		reset := readUntil[*http2.RSTStreamFrame](c)
		require.Equal(t, id, reset.StreamID)
		require.Equal(t, http2.ErrCodeProtocol, reset.ErrCode)
	}
}

func TestLongHeadersAreRefused(t *testing.T) {
	c := dialRaw(t, startServer(t, echoRequest, func(server *http.Server) { server.MaxHeaderBytes = 1000 }))
	c.sendRequest(1, true, "a", strings.Repeat("a", 1000), "b", strings.Repeat("b", 1000))
	require.Equal(t, "431", readUntil[*http2.MetaHeadersFrame](c).PseudoValue("status"))
}

func TestStreamBeyondTheLimitIsRefused(t *testing.T) {
	c := dialRaw(t, startServer(t, waitForCancellation, nil))
	const refusedID = 2*maxStreamCount + 1
	for id := uint32(1); id <= refusedID; id += 2 {
		c.sendRequest(id, true)
	}
	require.EqualValues(t, refusedID, readUntil[*http2.RSTStreamFrame](c).StreamID)
}

func TestResetStreamsCountUntilTheirHandlersReturn(t *testing.T) {
	c := dialRaw(t, startServer(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, nil))
	const refusedID = 4*maxStreamCount + 1
	for id := uint32(1); id <= refusedID; id += 2 {
		c.sendRequest(id, true)
		require.NoError(t, c.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	reset := readUntil[*http2.RSTStreamFrame](c)
	require.EqualValues(t, refusedID, reset.StreamID)
	require.Equal(t, http2.ErrCodeRefusedStream, reset.ErrCode)
}

func TestResetOrCloseEndsEveryWaitOfAHandler(t *testing.T) {
	for _, end := range []func(c *rawClient) error{
		func(c *rawClient) error { return c.WriteRSTStream(1, http2.ErrCodeCancel) },
		func(c *rawClient) error { return c.socket.Close() },
	} {
		failures := make(chan error, 3)
		c := dialRaw(t, startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			_, err := writer.Write(make([]byte, 1<<20))
			failures <- err
			_, err = io.ReadAll(request.Body)
			failures <- err
			failures <- request.Context().Err()
		}, nil))
		c.sendRequest(1, false)
		readUntil[*http2.DataFrame](c)
		require.NoError(t, end(c))
		for range cap(failures) {
			require.Error(t, <-failures)
		}
	}
}

func TestPanicResetsOnlyItsStream(t *testing.T) {
	c := dialRaw(t, startServer(t, func(http.ResponseWriter, *http.Request) { panic("scripted") }, nil))
	c.sendRequest(1, true)
	require.Equal(t, http2.ErrCodeInternal, readUntil[*http2.RSTStreamFrame](c).ErrCode)
	require.Zero(t, c.countDataBytes())
}

func TestClientThatReadsNoAcknowledgementsIsNoLongerRead(t *testing.T) {
	clientSocket, serverSocket := net.Pipe()
	c := newConn(t.Context(), &http.Server{}, serverSocket, nil, nil)
	var group errgroup.Group
	group.Go(func() error { c.serve(""); return nil })
	framer, pingCount := http2.NewFramer(clientSocket, nil), 0
	require.NoError(t, framer.WriteSettings())
	for ; clientSocket.SetDeadline(time.Now().Add(time.Second)) == nil && framer.WritePing(false, [8]byte{}) == nil; pingCount++ {
		require.Less(t, pingCount*17, 5*outputBytes)
	}
	require.NoError(t, clientSocket.Close())
	require.NoError(t, group.Wait())
}

func TestTimeouts(t *testing.T) {
	const timeout = 50 * time.Millisecond
	failures := make(chan error, 1)
	c := dialRaw(t, startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(request.Body)
		failures <- err
	}, func(server *http.Server) {
		server.ReadTimeout, server.ReadHeaderTimeout, server.IdleTimeout = timeout, time.Minute, time.Minute
	}))
	c.sendRequest(1, false)
	require.ErrorIs(t, <-failures, os.ErrDeadlineExceeded)

	c = dialRaw(t, startServer(t, waitForCancellation, func(server *http.Server) { server.WriteTimeout = timeout }))
	c.sendRequest(1, true)
	require.Equal(t, http2.ErrCodeInternal, readUntil[*http2.RSTStreamFrame](c).ErrCode)

	c = dialRaw(t, startServer(t, nil, func(server *http.Server) { server.IdleTimeout = timeout }))
	require.Equal(t, http2.ErrCodeNo, readUntil[*http2.GoAwayFrame](c).ErrCode)
	c.requireClosed()
}

func TestShutdownFinishesAcceptedStreamsAndRefusesLaterOnes(t *testing.T) {
	server := startServer(t, echoRequest, nil)
	c := dialRaw(t, server)
	c.sendRequest(1, false)
	require.Zero(t, c.countDataBytes())
	var group errgroup.Group
	group.Go(func() error { return server.Config.Shutdown(t.Context()) })
	require.EqualValues(t, 1, readUntil[*http2.GoAwayFrame](c).LastStreamID)
	c.sendRequest(3, true)
	require.Equal(t, http2.ErrCodeRefusedStream, readUntil[*http2.RSTStreamFrame](c).ErrCode)
	require.NoError(t, c.WriteData(1, true, []byte("body")))
	require.Equal(t, "body", string(readUntil[*http2.DataFrame](c).Data()))
	c.requireClosed()
	require.NoError(t, group.Wait())
}
