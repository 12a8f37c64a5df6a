// Package unary is a cheaper alternative to http.Handler, for POST requests with one response that is
// written at once. It needs no maps, no URL and no copies of the request, which together cost more
// than answering a cached get. journal/http-interfaces.md has the measurements.
//
// Packages h1server and h2server offer each POST to a Handler, and pass what it declines to net/http.
package unary

import (
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/net/http2/hpack"
)

// Handler serves some requests.
type Handler interface {
	// TryServe either calls writer.WriteResponse once and returns true, or returns false without having
	// read the body. It keeps no argument. ctx has the values of the server's ConnContext.
	TryServe(ctx context.Context, request *Request, writer ResponseWriter) bool
}

// Field is a valid header or trailer, with a name in lower case.
type Field = hpack.HeaderField

// Request is a POST request.
type Request struct {
	// Path includes the query, and is not decoded.
	Host, Path string
	Headers    []Field
	// ContentLength is -1 if it is unknown.
	ContentLength int64
	Body          io.Reader
}

// Response is a whole response. The server adds the date.
type Response struct {
	Status int
	// Headers have at most 2 KiB in total if there is a Body.
	Headers []Field
	Body    []byte
	// Trailers need a ResponseWriter that supports them.
	Trailers []Field
}

// ResponseWriter sends the response to one request.
type ResponseWriter interface {
	SupportsTrailers() bool
	// WriteResponse waits while the client does not read, and keeps no part of response.
	WriteResponse(response *Response)
}

// DateCache holds the Date header of one second.
type DateCache struct {
	unixSeconds int64
	text        string
}

// FormatDate returns the value of the Date header for now.
func (d *DateCache) FormatDate(now time.Time) string {
	if now.Unix() != d.unixSeconds {
		d.unixSeconds, d.text = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	return d.text
}
