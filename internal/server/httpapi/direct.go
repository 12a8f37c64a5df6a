package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

// DirectHandler serves the ordinary calls on objects and their versions without net/http and Connect,
// which would be half of their cost. It implements unary.GatedHandler, for a server from NewServer.
//
// No middleware sees these calls. So it declines all that a middleware could refuse: those without a
// client certificate, from a browser, or for another host or cluster. It also leaves compression, gRPC-Web and
// invalid headers to Connect.
type DirectHandler struct {
	// Backend is nil on a node that does not serve the API.
	Backend       Backend
	IsHostAllowed func(host string) bool
	// Headers are part of every response.
	Headers []unary.Field

	encodeRefusals sync.Once
	refusals       encodedRefusals
}

// directMethod decodes a request, and calls the service with it.
type directMethod func(ctx context.Context, s service, format *protocol, body []byte) (message, error)

var directMethods = map[string]directMethod{
	zephyrv1connect.MetadataServiceGetProcedure:    newDirectMethod(service.Get),
	zephyrv1connect.MetadataServicePutProcedure:    newDirectMethod(service.Put),
	zephyrv1connect.MetadataServiceDeleteProcedure: newDirectMethod(service.Delete),
	zephyrv1connect.MetadataServiceUpdateProcedure: newDirectMethod(service.Update),

	zephyrv1connect.MetadataServiceGetVersionProcedure:    newDirectMethod(service.GetVersion),
	zephyrv1connect.MetadataServiceDeleteVersionProcedure: newDirectMethod(service.DeleteVersion),
	zephyrv1connect.MetadataServiceListVersionsProcedure:  newDirectMethod(service.ListVersions),
	zephyrv1connect.MetadataServiceListProcedure:          newDirectMethod(service.List),
	zephyrv1connect.MetadataServiceBatchProcedure:         newDirectMethod(service.Batch),

	zephyrv1connect.MetadataServiceWriteAttachmentsProcedure: newDirectMethod(service.WriteAttachments),
	zephyrv1connect.MetadataServiceListAttachmentsProcedure:  newDirectMethod(service.ListAttachments),
}

func newDirectMethod[Request, Response any](
	method func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) directMethod {
	return func(ctx context.Context, s service, format *protocol, body []byte) (message, error) {
		request := new(Request)
		if err := format.decodeRequest(body, any(request).(message)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("unmarshal message: %w", err))
		}
		response, err := method(s, ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return any(response.Msg).(message), nil
	}
}

// directCall is the reusable memory of one call.
type directCall struct {
	reservation reservation
	backendCall backendCall
	body        limitedBody
	boundedBody io.LimitedReader
	input       bytes.Buffer
	response    unary.Response
}

// A small call may reuse the buffers of any other, so requestBytes must cover them.
const maxPooledBufferBytes = requestBytes / 4

var directCalls = sync.Pool{New: func() any { return new(directCall) }}

// TryServe implements unary.Handler.
func (h *DirectHandler) TryServe(ctx context.Context, request *unary.Request, writer unary.ResponseWriter) bool {
	method, conn := directMethods[request.Path], ctx.Value(connectionKey{}).(*connection)
	if method == nil || h.Backend == nil || !conn.isClient() || !h.IsHostAllowed(request.Host) ||
		request.ContentLength > int64(getBodyLimits(request.Path).maxBytes) {
		return false
	}
	format, timeout := parseCallHeaders(request.Headers)
	if format == nil || format.isGRPC && !writer.SupportsTrailers() || namesOtherCluster(h.Backend, request.Headers) {
		return false
	}

	c := directCalls.Get().(*directCall)
	c.reservation.lease, _ = conn.recordActivity()
	c.reservation.conn = conn
	if c.reservation.ticket, _ = request.Ticket.(*ticket); c.reservation.ticket != nil {
		c.reservation.takeSpareBytes(&c.reservation.ticket.reservedInputBytes)
	}
	defer c.finish(conn)
	c.response.Headers = append(c.response.Headers, h.Headers...)
	var result message
	encoded, err := c.readMessage(conn, request, format)
	if err == nil {
		if timeout > 0 {
			timeout = max(1, timeout-c.reservation.ticket.getAge())
		}
		c.backendCall.reservation, c.backendCall.timeout = &c.reservation, timeout
		result, err = method(ctx, service{h.Backend, &c.backendCall}, format, encoded)
	}
	var pageBytes int
	if buffers := c.backendCall.pageBuffers; buffers != nil {
		c.response.Body, pageBytes = buffers.body[:0], cap(buffers.decoded)
	}
	if err == nil {
		err = format.encodeMessage(&c.response, result, &c.reservation)
	}
	format.encodeStatus(&c.response, err)
	if request.Ticket == nil { // Otherwise the server ends it, before any wait for the client.
		c.reservation.ticket.End()
	}
	if c.response.Parts == nil { // While the client reads, the other copies of the request and of the reply are garbage.
		c.reservation.resize(estimateHeadBytes(request) + c.input.Cap() + pageBytes + cap(c.response.Body))
	} else { // The parts need the decoded request.
		c.reservation.shrink((decodedInputFactor - 1) * c.input.Len())
		c.input = bytes.Buffer{}
	}
	if t := c.reservation.ticket; t != nil {
		heldBytes := int(c.reservation.byteCount.Load())
		conn.addUnreadBytes(t.getFlowKey(), heldBytes)
		defer conn.addUnreadBytes(t.getFlowKey(), -heldBytes)
	}
	defer conn.endWait(conn.beginWait())
	writer.WriteResponse(&c.response)
	return true
}

// estimateHeadBytes returns the memory of request before its body is read.
func estimateHeadBytes(request *unary.Request) int {
	byteCount := requestBytes
	for _, header := range request.Headers {
		byteCount += headerEntryBytes + len(header.Name) + len(header.Value)
	}
	return byteCount
}

// readMessage reserves the memory of request, and returns its encoded message, which aliases c.input.
func (c *directCall) readMessage(conn *connection, request *unary.Request, format *protocol) (encoded []byte, err error) {
	limits := getBodyLimits(request.Path)
	c.reservation.largeRequest = largeRequest{isBatch: limits == batchLimits}
	if err := c.reservation.reserve(estimateHeadBytes(request)); err != nil {
		return nil, err
	}
	c.body = limitedBody{io.NopCloser(request.Body), conn, &c.reservation}
	c.boundedBody.R = &c.body
	if err := limits.readBoundedBody(&c.input, &c.boundedBody, &c.reservation, request.Path); err != nil {
		return nil, err
	}
	if encoded = c.input.Bytes(); format.isGRPC {
		var isCompressed bool
		if encoded, isCompressed, err = unwrapGRPCMessage(encoded); err != nil {
			return nil, err
		} else if isCompressed {
			return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the gRPC message is compressed, but the call has no grpc-encoding"))
		}
	}
	if err := c.reservation.waitForAdmission(request.Path, encoded, format.isJSON); err != nil {
		return nil, err
	}
	return encoded, limits.reserveElements(&c.reservation, encoded, format.isJSON)
}

func (c *directCall) finish(conn *connection) {
	c.reservation.ticket.End()
	c.reservation.ticket, c.reservation.batchResults = nil, nil
	c.reservation.resize(0)
	_, _ = conn.recordActivity()
	if buffers := c.backendCall.pageBuffers; buffers != nil {
		buffers.body, c.response.Body, c.backendCall.pageBuffers = c.response.Body, nil, nil
		if max(cap(buffers.body), cap(buffers.decoded)) <= maxPooledPageBytes {
			pageBufferPool.Put(buffers)
		}
	}
	if c.input.Cap()+cap(c.response.Body) <= maxPooledBufferBytes {
		c.input.Reset()
		c.body = limitedBody{}
		c.response = unary.Response{Headers: c.response.Headers[:0], Body: c.response.Body[:0], Trailers: c.response.Trailers[:0]}
		directCalls.Put(c)
	}
}
