package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/net/method"
)

const (
	// A reply is held as the backend's message, and in the codec's buffer, which is up to twice as large.
	replyCopyCount = 3
	// typicalExpansion is by how much the items of a LIST reply grow when their objects are decompressed.
	typicalExpansion = 3
)

// maxBackendTimeout ends a call with a status before the HTTP server's write timeout of 10 minutes resets its stream.
const maxBackendTimeout = 5 * time.Minute

// service implements zephyrv1connect.MetadataServiceHandler.
type service struct {
	backend Backend
	// call is nil if the timeout and the reservation are in each call's context.
	call *backendCall
}

// backendCall is the state of a wait for the backend. It can be reused for the next.
type backendCall struct {
	reservation *reservation
	// timeout is 0 for the backend's default.
	timeout time.Duration
	// receiver is nil until it is needed.
	receiver *replyReceiver
	requests [1]*wire.Message
	// pageBuffers is set once a direct call has a large page.
	pageBuffers *pageBuffers
}

// replyReceiver passes one reply at a time from the backend to a call.
type replyReceiver struct {
	ticket   *ticket
	replies  chan *wire.Message
	deliver  func(int, *wire.Message)
	tryStall admission.StallFunc
}

func newReplyReceiver() *replyReceiver {
	r := &replyReceiver{replies: make(chan *wire.Message, 1)}
	r.deliver = func(_ int, reply *wire.Message) {
		r.ticket.recordGrant(reply)
		if !r.ticket.reserveLateReply(reply) {
			r.ticket.gate.refusals.reportMemoryRefusal()
			reply = memoryRefusal
		}
		r.ticket.resume()
		r.replies <- reply.CloneVT()
	}
	r.tryStall = func(_ int, destination uint32) bool { return r.ticket.tryStall(destination) }
	return r
}

// pageBuffers hold a large page and its response. They are reused, because whatever is allocated during a
// garbage collection outlasts it, and a stream of new pages would take a small cache past its memory.
type pageBuffers struct{ decoded, body []byte }

// minPooledPageBytes keeps a small page from holding buffers far above its reservation.
const minPooledPageBytes = keys.MaxPageBytes / 2

// maxPooledPageBytes keeps the pool, which no budget counts, from holding responses that JSON escapes have expanded.
const maxPooledPageBytes = 4 * keys.MaxPageBytes

var pageBufferPool = sync.Pool{New: func() any { return new(pageBuffers) }}

// takeFieldBuffer returns an empty buffer for about expectedBytes of a response's fields, which is valid until the call ends.
func (s service) takeFieldBuffer(expectedBytes int) []byte {
	if s.call == nil || expectedBytes < minPooledPageBytes {
		return make([]byte, 0, expectedBytes)
	}
	buffers := pageBufferPool.Get().(*pageBuffers)
	s.call.pageBuffers, buffers.decoded = buffers, slices.Grow(buffers.decoded[:0], expectedBytes)
	return buffers.decoded
}

// decodePage returns the fields of the ListResponse that items encodes.
func (s service) decodePage(items []byte) ([]byte, error) {
	return listing.AppendResponse(s.takeFieldBuffer(min(typicalExpansion*len(items), max(len(items), keys.MaxPageBytes+keys.MaxObjectBytes))), items)
}

// getCall returns s.call, or else a new call with the timeout and the reservation of ctx.
func (s service) getCall(ctx context.Context) *backendCall {
	if s.call != nil {
		return s.call
	}
	call := &backendCall{reservation: getReservation(ctx)}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.timeout = max(1, time.Until(deadline))
	}
	return call
}

// submitAndWait returns nil if ctx ends before the reply.
func (c *backendCall) submitAndWait(ctx context.Context, backend Backend, request *wire.Message) *wire.Message {
	if c.timeout > 0 {
		request.TimeoutMilliseconds = uint32(max(1, min(c.timeout, maxBackendTimeout).Milliseconds()))
	}
	if c.receiver == nil {
		c.receiver = newReplyReceiver()
	}
	c.requests[0], c.receiver.ticket = request, c.reservation.getTicket()
	request.QueueWaitMilliseconds = uint32(c.receiver.ticket.getAge().Milliseconds())
	c.receiver.ticket.pause()
	backend.SubmitAll(c.requests[:], c.receiver.deliver, c.receiver.tryStall)
	c.requests[0] = nil
	select {
	case reply := <-c.receiver.replies:
		return reply
	case <-ctx.Done():
		// The backend works on, so the memory stays reserved until it replies.
		replies, reserved := c.receiver.replies, c.reservation.detach()
		go func() {
			<-replies
			reserved.resize(0)
		}()
		c.receiver = nil // The late reply must not answer the next call.
		return nil
	}
}

func (s service) List(
	ctx context.Context, request *connect.Request[zephyrv1.ListRequest],
) (*connect.Response[zephyrv1.ListResponse], error) {
	reply, err := s.callBackend(ctx, method.List.Wrap(request.Msg))
	if err != nil {
		return nil, err
	}
	items := reply.GetListReply().GetItems()
	decoded, err := s.decodePage(items)
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	if err := s.getCall(ctx).reservation.reserveCopies(replyCopyCount * max(0, len(decoded)-len(items))); err != nil {
		return nil, err
	}
	return connect.NewResponse(setEncodedFields(&zephyrv1.ListResponse{NextPageToken: reply.GetListReply().GetNextPageToken()}, decoded)), nil
}

// callBackend waits for the reply to request, and turns an error reply into a Connect error.
func (s service) callBackend(ctx context.Context, request *wire.Message) (*wire.Message, error) {
	call, m := s.getCall(ctx), method.Find(request)
	reservation, replyBytes := call.reservation, m.EstimateReplyBytes(request)
	if m.Kind == method.KindPage {
		replyBytes *= 2 // The backend holds the page that it has fetched, and a copy for this call.
	}
	ticket := reservation.getTicket()
	if ticket != nil {
		replyBytes = max(0, replyBytes-ticket.replyBytes)
	}
	if err := reservation.reserve(replyBytes); err != nil {
		return nil, err
	}
	reply := call.submitAndWait(ctx, s.backend, request)
	if reply == nil {
		return nil, ctx.Err() // becomes unavailable or deadline_exceeded
	} else if failure := reply.GetError(); failure != nil {
		return nil, convertError(failure)
	}
	// Only a read that has stalled may still be refused. The gate bounds the others.
	if reservation.shrink(replyBytes); ticket != nil {
		reservation.isReplyAdmitted = !ticket.hasReleasedReply
		reservation.takeSpareBytes(&ticket.reservedReplyBytes)
	}
	if heldBytes := replyCopyCount * reply.SizeVT(); m.Kind == method.KindWrite {
		reservation.grow(heldBytes)
	} else if err := reservation.reserveCopies(heldBytes); err != nil {
		return nil, err
	}
	return reply, nil
}
