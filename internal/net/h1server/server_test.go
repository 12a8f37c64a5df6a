package h1server

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// echoHandler declines the path /declined. For /wait, it sends on and then receives from its channel.
type echoHandler chan struct{}

func (h echoHandler) TryServe(_ context.Context, request *unary.Request, writer unary.ResponseWriter) bool {
	var body []byte
	switch request.Path {
	case "/declined":
		return false
	case "/panic":
		panic("test")
	case "/wait":
		h <- struct{}{}
		<-h
	case "/unread":
	default:
		body, _ = io.ReadAll(request.Body)
	}
	writer.WriteResponse(&unary.Response{Status: http.StatusOK, Body: append([]byte("unary:"), body...)})
	return true
}

type fixture struct {
	*Server
	address string
	handler echoHandler
}

// startServer serves plaintext if config.TLSConfig is nil.
func startServer(t *testing.T, config *http.Server) fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if config.TLSConfig != nil {
		listener = tls.NewListener(listener, config.TLSConfig.Clone())
	}
	config.ErrorLog = log.New(io.Discard, "", 0)
	config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.TLS != nil {
			fmt.Fprint(writer, "TLS ")
		}
		fmt.Fprintf(writer, "%s:%s", request.Proto, body)
	})
	handler := make(echoHandler)
	server, served := New(config, handler), make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.ErrorIs(t, <-served, http.ErrServerClosed)
	})
	return fixture{server, listener.Addr().String(), handler}
}

func (f fixture) sendText(t *testing.T, text string) *bufio.Reader {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(socket, text)
	require.NoError(t, err)
	return bufio.NewReader(socket)
}

func formatPost(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s", path, len(body), headers, body)
}

func readBody(t *testing.T, input *bufio.Reader) string {
	response, err := http.ReadResponse(input, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func requireClosed(t *testing.T, input *bufio.Reader) {
	_, err := input.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestPipelinedRequestsStayInOrderAcrossAHandover(t *testing.T) {
	large := strings.Repeat("a", 3*firstWriteBytes)
	input := startServer(t, &http.Server{}).sendText(t, formatPost("/", "", "1")+formatPost("/", "", "")+
		formatPost("/unread", "", formatPost("/", "", "part of a body"))+formatPost("/", "", large)+
		formatPost("/declined", "", "2")+formatPost("/", "", "3"))
	for _, expected := range []string{"unary:1", "unary:", "unary:", "unary:" + large, "HTTP/1.1:2", "HTTP/1.1:3"} {
		require.Equal(t, expected, readBody(t, input))
	}
}

var unusualRequests = map[string]string{
	"GET / HTTP/1.1\r\nHost: a\r\n\r\n":                                      "HTTP/1.1:",
	"POST / HTTP/1.0\r\nHost: a\r\nContent-Length: 1\r\n\r\nx":               "HTTP/1.0:x",
	"POST / HTTP/1.1\nHost: a\nContent-Length: 1\n\nx":                       "HTTP/1.1:x",
	"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\nx":                 "HTTP/1.1:x",
	"POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n":                           "400",
	formatPost("/", "Transfer-Encoding: chunked\r\n", "1\r\nx\r\n0\r\n\r\n"): "HTTP/1.1:x",
	formatPost("/", "Connection: close\r\n", "x"):                            "HTTP/1.1:x",
	formatPost("/", "A: "+strings.Repeat("a", maxHeadBytes)+"\r\n", "x"):     "HTTP/1.1:x",
	formatPost("/", strings.Repeat("A: a\r\n", maxHeaderCount), "x"):         "HTTP/1.1:x",
	formatPost("/", "A: a\r\n continued\r\n", "x"):                           "HTTP/1.1:x",
	formatPost("/", "Content-Length: 2\r\n", "x"):                            "400",
	formatPost("/", "Host: other\r\n", "x"):                                  "400",
	formatPost("/", "Bad Name: a\r\n", "x"):                                  "400",
}

func TestUnusualRequestsGoToNetHTTP(t *testing.T) {
	server := startServer(t, &http.Server{})
	for request, expected := range unusualRequests {
		require.Contains(t, readBody(t, server.sendText(t, request)), expected, request)
	}
}

func FuzzAcceptedHeadsAgreeWithNetHTTP(f *testing.F) {
	f.Add(formatPost("/a?b", "X-Name:  value \r\nconnection: Keep-Alive\r\n", ""))
	for request := range unusualRequests {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var request unary.Request
		head, err := peekHead(bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(text)), maxHeadBytes))
		if err != nil || !parseHead(head, &request) {
			return
		}
		input := bufio.NewReader(strings.NewReader(string(head)))
		expected, err := http.ReadRequest(input)
		require.NoError(t, err)
		require.Zero(t, input.Buffered())
		require.False(t, expected.Close)
		require.Equal(t, []any{expected.Host, expected.RequestURI, expected.ContentLength}, []any{request.Host, request.Path, request.ContentLength})
		expected.Header.Set("Host", expected.Host)
		for _, header := range request.Headers {
			require.Contains(t, expected.Header.Values(header.Name), header.Value)
		}
	})
}

func TestHandoverKeepsTLSStateAndHTTP2(t *testing.T) {
	source := httptest.NewTLSServer(nil) // of a certificate, and of a client that trusts it
	defer source.Close()
	server := startServer(t, &http.Server{TLSConfig: &tls.Config{Certificates: source.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}})
	for expected, path := range map[string]string{"unary:x": "/", "TLS HTTP/1.1:x": "/declined", "TLS HTTP/2.0:x": "/h2"} {
		transport := source.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2 = path == "/h2"
		response, err := (&http.Client{Transport: transport}).Post("https://"+server.address+path, "text/plain", strings.NewReader("x"))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, string(body))
	}
}

func TestTimeoutsAndPanicsEndTheConnection(t *testing.T) {
	const short, long = 100 * time.Millisecond, time.Hour
	for text, config := range map[string]*http.Server{
		"POST / HT":              {ReadHeaderTimeout: short, ReadTimeout: long, IdleTimeout: long},
		formatPost("/", "", "x"): {ReadHeaderTimeout: long, ReadTimeout: long, IdleTimeout: short},
		strings.TrimSuffix(formatPost("/", "", "x"), "x"): {ReadHeaderTimeout: long, ReadTimeout: short, IdleTimeout: long},
		formatPost("/panic", "", ""):                      {},
	} {
		_, err := io.ReadAll(startServer(t, config).sendText(t, text))
		require.NoError(t, err, text)
	}
}

func TestShutdownClosesIdleConnectionsAndWaitsForRequests(t *testing.T) {
	server := startServer(t, &http.Server{})
	idle, active := server.sendText(t, formatPost("/", "", "")), server.sendText(t, formatPost("/wait", "", ""))
	readBody(t, idle)
	<-server.handler

	expired, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, server.Shutdown(expired), context.DeadlineExceeded)
	requireClosed(t, idle)

	server.handler <- struct{}{}
	require.Equal(t, "unary:", readBody(t, active))
	requireClosed(t, active)
	require.NoError(t, server.Shutdown(t.Context()))
}

func TestHeaderTimeoutAppliesToLaterRequests(t *testing.T) {
	server := startServer(t, &http.Server{ReadHeaderTimeout: 100 * time.Millisecond, IdleTimeout: time.Hour})
	_, err := io.ReadAll(server.sendText(t, formatPost("/", "", "x")+"POST / HT"))
	require.NoError(t, err)
}

func TestLineEndsAfterABodyAreIgnored(t *testing.T) {
	input := startServer(t, &http.Server{}).sendText(t,
		formatPost("/", "", "1")+"\r\n"+formatPost("/", "", "2")+"\n"+formatPost("/declined", "", "3"))
	for _, expected := range []string{"unary:1", "unary:2", "HTTP/1.1:3"} {
		require.Equal(t, expected, readBody(t, input))
	}
}
