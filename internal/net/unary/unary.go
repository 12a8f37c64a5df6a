// Package unary is a cheaper alternative to http.Handler, for POST requests with one response that is
// written at once. It needs no maps, no URL and no copies of the request, which together cost more
// than answering a cached get. journal/http-interfaces.md has the measurements.
//
// Packages h1server and h2server offer each POST to a Handler, and pass what it declines to net/http.
package unary

import (
	"context"
	"io"
	"iter"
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

// GatedHandler is a Handler that decides when the calls of an HTTP/2 connection start.
type GatedHandler interface {
	Handler
	// OpenGate returns nil if the connection of ctx has no calls that need a Gate.
	OpenGate(ctx context.Context) Gate
}

// Gate admits the calls of one connection before they have a goroutine, and before their headers are validated. A
// flood then costs little more than reading it. The methods do not block, and their calls do not overlap.
type Gate interface {
	// CoversPath reports whether the requests for path must be offered, once their body has arrived.
	CoversPath(path string) bool
	// TryHold sets the memory of the requests whose body has not arrived, and of responses without a handler. A decrease never fails.
	TryHold(byteCount int) bool
	// Offer returns a refusal, or else calls one method of call, now or later. It keeps neither request nor body, which
	// may be a prefix. heldBytes is the memory of call while it waits. A refusal is immutable.
	Offer(request *Request, body []byte, heldBytes int, call Call) (refusal *Response)
}

// Call is a request that waits for a Gate.
type Call interface {
	// Start starts the call's goroutine, and takes no lock.
	Start(ticket Ticket)
	// Refuse does not block, and is never called during Offer.
	Refuse(refusal *Response)
}

// Ticket is the credit of a call that has started. The server ends it before any wait for the client.
type Ticket interface {
	// End may be called more than once. It may call Refuse of any call.
	End()
}

// Field is a valid header or trailer, with a name in lower case.
type Field = hpack.HeaderField

// MaxUnreadBodyBytes bounds the part of a body that has arrived, and that no handler has read.
const MaxUnreadBodyBytes = 256 << 10

// Request is a POST request.
type Request struct {
	// Path includes the query, and is not decoded.
	Host, Path string
	Headers    []Field
	// ContentLength is -1 if it is unknown.
	ContentLength int64
	Body          io.Reader
	// IsBodyOffered is set if Gate.Offer gets the whole body.
	IsBodyOffered bool
	// WaitingBodyBytes may be set by Gate.Offer, which then has the memory for that much of the body while the call waits.
	// Those bytes do not hold the connection's window, and so the bodies of other calls.
	WaitingBodyBytes int
	// Ticket is nil unless a Gate has started the request.
	Ticket Ticket
}

// Response is a whole response. The server adds the date.
type Response struct {
	Status int
	// Headers have at most 2 KiB in total if there is a body.
	Headers []Field
	Body    []byte
	// Parts, unless it is nil, yields the rest of the body, which has PartBytes in all. A part is valid until the next is requested.
	Parts     iter.Seq[[]byte]
	PartBytes int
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
