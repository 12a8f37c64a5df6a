package gateway

import (
	"bytes"
	"encoding/xml"
	"io"
	"net"
	"net/http/httputil"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// keepaliveInterval is well below the read timeouts of the SDKs, which start at 30 s.
const keepaliveInterval = 5 * time.Second

// earlyResponseHead also asks nginx to pass the spaces on.
const earlyResponseHead = "HTTP/1.1 200 OK\r\nContent-Type: application/xml\r\nTransfer-Encoding: chunked\r\n" +
	"Connection: close\r\nX-Accel-Buffering: no\r\n\r\n"

// keepClientWaiting answers a long copy or completion as S3 does: with 200 and spaces while it runs, and
// then with the result or the error as the body. A client that timed out would have its write refused
// by rejectAbandoned, and so would each of its retries.
func keepClientWaiting(ctx fiber.Ctx) error {
	isCompletion := ctx.Method() == fiber.MethodPost && ctx.Request().URI().QueryArgs().Has("uploadId")
	// HTTP/1.0 has no chunks, so its client could take a response that a crash has cut for a success.
	if !isCompletion && ctx.Get(copySourceHeader) == "" || !ctx.Request().Header.IsHTTP11() {
		return ctx.Next()
	}
	request := ctx.RequestCtx()
	response := &earlyResponse{conn: request.Conn()}
	request.SetUserValue(catalog.BlobWatchKey{}, response.watchBlob)
	defer func() {
		if response.finish(request.Response.Body()) {
			request.HijackSetNoResponse(true)
			request.Hijack(func(net.Conn) {}) // The server then closes the connection.
		}
	}()
	return ctx.Next()
}

// earlyResponse starts only while a blob is being written, so that a request which merely waits for Zephyr
// keeps its status code. It ignores failed writes, which mean that the client has gone.
type earlyResponse struct {
	conn net.Conn

	mutex sync.Mutex
	// body is nil until the head is sent.
	body                    io.WriteCloser
	isWritingBlob, hasEnded bool
}

func (r *earlyResponse) watchBlob(isWriting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isWritingBlob = isWriting; isWriting {
		time.AfterFunc(keepaliveInterval, r.sendKeepalive)
	}
}

func (r *earlyResponse) sendKeepalive() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.hasEnded, r.body == nil && !r.isWritingBlob:
		return
	case r.body == nil:
		_, _ = io.WriteString(r.conn, earlyResponseHead)
		r.body = httputil.NewChunkedWriter(r.conn)
		_, _ = io.WriteString(r.body, xml.Header)
	default:
		_, _ = io.WriteString(r.body, " ")
	}
	time.AfterFunc(keepaliveInterval, r.sendKeepalive)
}

// finish reports whether the head has been sent. If so, it ends the response with document. Without a
// document, as after a panic, the response stays incomplete.
func (r *earlyResponse) finish(document []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasEnded = true; r.body != nil && len(document) > 0 {
		_, _ = r.body.Write(bytes.TrimPrefix(document, []byte(xml.Header)))
		_ = r.body.Close()
		_, _ = io.WriteString(r.conn, "\r\n")
	}
	return r.body != nil
}
