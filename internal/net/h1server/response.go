package h1server

import (
	"context"
	"io"
	"iter"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// firstWriteBytes bounds the head and the part of the body that share a write. It is the size of a TLS record.
const firstWriteBytes = 16 << 10

// outputBuffers spares idle connections a buffer.
var outputBuffers = sync.Pool{New: func() any { return new([firstWriteBytes]byte) }}

// responseWriter implements unary.ResponseWriter.
type responseWriter struct {
	socket           io.Writer
	draining, expiry context.Context
	// isClosing is set once a response has announced the end of the connection.
	isClosing bool
	date      unary.DateCache
	// err is the result of the last response.
	err error
}

func (*responseWriter) SupportsTrailers() bool { return false }

func (w *responseWriter) WriteResponse(response *unary.Response) {
	buffer := outputBuffers.Get().(*[firstWriteBytes]byte)
	defer outputBuffers.Put(buffer)
	head := strconv.AppendInt(append(buffer[:0], "HTTP/1.1 "...), int64(response.Status), 10)
	head = append(append(head, ' '), http.StatusText(response.Status)...)
	for _, header := range response.Headers {
		head = appendHeader(head, header.Name, header.Value)
	}
	if w.isClosing = w.draining.Err() != nil || w.expiry.Err() != nil; w.isClosing {
		head = appendHeader(head, "connection", "close")
	}
	head = appendHeader(head, "date", w.date.FormatDate(time.Now()))
	head = strconv.AppendInt(appendHeader(head, "content-length", ""), int64(len(response.Body)+response.PartBytes), 10)
	head = append(head, lineEnd+lineEnd...)

	sharedBytes := min(len(response.Body), cap(head)-len(head))
	if _, w.err = w.socket.Write(append(head, response.Body[:sharedBytes]...)); w.err == nil && sharedBytes < len(response.Body) {
		_, w.err = w.socket.Write(response.Body[sharedBytes:])
	}
	if w.err == nil && response.Parts != nil {
		w.writeParts(response.Parts)
	}
}

func (w *responseWriter) writeParts(parts iter.Seq[[]byte]) {
	for part := range parts {
		if _, w.err = w.socket.Write(part); w.err != nil {
			return
		}
	}
}

// appendHeader first ends the previous line.
func appendHeader(head []byte, name, value string) []byte {
	return append(append(append(append(head, lineEnd...), name...), ": "...), value...)
}
