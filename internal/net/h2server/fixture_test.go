package h2server

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// startServer returns a plaintext server. configure may be nil.
func startServer(t *testing.T, handler http.HandlerFunc, configure func(*http.Server)) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols, server.Config.ErrorLog = new(http.Protocols), log.New(io.Discard, "", 0)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	if configure != nil {
		configure(server.Config)
	}
	Install(server.Config, echoHandler{})
	server.Start()
	server.Client().Transport.(*http.Transport).Protocols = server.Config.Protocols
	t.Cleanup(func() { require.NoError(t, server.Config.Close()) })
	return server
}

// echoHandler serves only the path /unary.
type echoHandler struct{}

func (echoHandler) TryServe(_ context.Context, request *unary.Request, writer unary.ResponseWriter) bool {
	if request.Path != "/unary" {
		return false
	}
	body, _ := io.ReadAll(request.Body)
	writer.WriteResponse(&unary.Response{
		Status: http.StatusAccepted, Body: body,
		Headers: []unary.Field{{Name: "echoed-host", Value: request.Host}}, Trailers: []unary.Field{{Name: "result", Value: "ok"}},
	})
	return true
}

// rawClient sends single frames. A failed write shows as a missing reply.
type rawClient struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
}

func dialRaw(t *testing.T, server *httptest.Server, settings ...http2.Setting) *rawClient {
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	c := &rawClient{http2.NewFramer(socket, socket), t, socket}
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(headerTableBytes, nil), true
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, err)
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

// sendFields takes names and values in turn.
func (c *rawClient) sendFields(streamID uint32, endsStream bool, fields ...string) {
	var block bytes.Buffer
	for encoder := hpack.NewEncoder(&block); len(fields) > 0; fields = fields[2:] {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true}))
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true})
}

func (c *rawClient) sendRequest(streamID uint32, endsStream bool, fields ...string) {
	c.sendFields(streamID, endsStream, append([]string{":method", "POST", ":scheme", "http", ":path", "/", ":authority", "localhost"}, fields...)...)
}

// readUntil skips frames of other types.
func readUntil[Frame http2.Frame](c *rawClient) Frame {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if expected, ok := frame.(Frame); ok {
			return expected
		}
	}
}

// countDataBytes returns the data that precedes the acknowledgement of a ping.
func (c *rawClient) countDataBytes() (byteCount int) {
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		switch frame := frame.(type) {
		case *http2.DataFrame:
			byteCount += len(frame.Data())
		case *http2.PingFrame:
			return byteCount
		}
	}
}

func (c *rawClient) requireClosed() {
	_, err := io.Copy(io.Discard, c.socket)
	require.NoError(c.t, err)
}

func waitForCancellation(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
