package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

const (
	// requestBytes is the goroutine, the stream and the buffers of a small request.
	requestBytes = 20 << 10
	// headerEntryBytes is what a header takes beyond its name and value.
	headerEntryBytes = 64
	// retryAfterMilliseconds is the delay that a refusal suggests.
	retryAfterMilliseconds = 20
)

func newRefusal(message string) *connect.Error {
	return convertError(&wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: message, RetryAfterMilliseconds: retryAfterMilliseconds})
}

const (
	memoryRefusalMessage = "the connection has its share of the node's memory in requests and unread replies"
	overloadMessage      = "the node is overloaded, and the account has more than its share of the waiting calls"
)

func newOverloadError() *connect.Error { return newRefusal(overloadMessage) }

// refuseForMemory counts a refusal of the request of r, and returns its error.
func (r *reservation) refuseForMemory() *connect.Error {
	r.countMemoryRefusal()
	return newRefusal(memoryRefusalMessage)
}

func (r *reservation) countMemoryRefusal() {
	if r.lease.ReportShortage(); r.conn != nil {
		r.conn.gate.refusals.reportMemoryRefusal()
	}
}

// limitRequests reserves the memory of each request until its response has left.
func limitRequests(next http.Handler, probePaths []string) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn := request.Context().Value(connectionKey{}).(*connection)
		lease, refusal := conn.recordActivity()
		reserved := &reservation{lease: lease, conn: conn, sharesConnection: request.ProtoMajor == 2, largeRequest: largeRequest{isBatch: getBodyLimits(request.URL.Path) == batchLimits}}
		limited := &limitedWriter{ResponseWriter: writer, conn: conn, reservation: reserved}
		defer func() {
			reserved.ticket.End()
			reserved.resize(0)
			_, _ = conn.recordActivity()
		}()

		if refusal != nil {
			writer.Header().Set("Connection", "close")
		}
		// A probe costs no more than its refusal, which would get a busy node restarted.
		isProbe := slices.Contains(probePaths, request.URL.Path)
		if isProbe {
			reserved.grow(requestBytes)
		}
		if isProbe || refusal == nil && reserved.tryGrow(estimateRequestBytes(request)) {
			request = request.WithContext(context.WithValue(request.Context(), reservationKey{}, reserved))
			request.Body = &limitedBody{request.Body, conn, reserved}
			next.ServeHTTP(limited, request)
			_ = limited.writeReplacement() // Connect writes nothing for an empty binary message.
		} else {
			reserved.grow(requestBytes) // The client may not read the refusal either.
			failure := reserved.refuseForMemory()
			if refusal != nil {
				failure = newRefusal(refusal.Error())
			}
			_ = errorWriter.Write(limited, request, failure) // fails only if the client is gone
		}
		// HTTP/2 would otherwise send the rest after the handler, where each stream can wait uncounted.
		if request.ProtoMajor == 2 && !limited.isFlushed {
			limited.Flush()
		}
	})
}

// estimateRequestBytes returns the memory of request before its body is read.
func estimateRequestBytes(request *http.Request) int {
	byteCount := requestBytes + len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += headerEntryBytes + len(name) + len(value)
			isEncoding := name == "Content-Encoding" || name == "Grpc-Encoding" || name == "Connect-Content-Encoding"
			if isEncoding && value != "identity" {
				byteCount += maxRequestBytes // A few bytes can expand to the limit.
			}
		}
	}
	return byteCount
}

type reservationKey struct{}

// reservation is the memory of one request. A nil *reservation has no limit.
type reservation struct {
	lease     *budget.Lease
	byteCount atomic.Int64
	// conn is nil if the request needs no ticket. ticket is set once it has one.
	conn   *connection
	ticket *ticket
	// sharesConnection is set for a call over HTTP/2 that the DirectHandler does not serve.
	sharesConnection bool
	// spareBytes is the part of byteCount that the gate has reserved, and that the request has not asked for yet.
	spareBytes int
	// isReplyAdmitted is set once those bytes have included the reply's. Its further copies are then never refused.
	isReplyAdmitted bool
	largeRequest
	largeResponse
}

// waitForAdmission passes the call at path through the gate, unless it has a ticket already.
func (r *reservation) waitForAdmission(path string, message []byte, isJSON bool) error {
	if r == nil || r.conn == nil || r.ticket != nil || callShapes[path] == nil {
		return nil
	}
	heldBytes := decodedInputFactor * len(message)
	if r.sharesConnection { // The waiting calls of one account could otherwise take all memory of the connection.
		heldBytes = r.getBytes()
	}
	d := callShapes[path].estimateDemand(message, isJSON, heldBytes)
	d.assignFlow(r.conn, true)
	d.ownsConnection = !r.sharesConnection
	if d.waitingBytes = 0; !r.isOversized { // r has them.
		d.lease = r.lease
	}
	if r.ticket = r.conn.gate.waitForTicket(r.conn, d); r.ticket == nil {
		return newOverloadError()
	}
	return nil
}

// takeSpareBytes moves reservedBytes, a reservation of the ticket of r, to r.
func (r *reservation) takeSpareBytes(reservedBytes *atomic.Int32) {
	byteCount := int(reservedBytes.Swap(0))
	r.byteCount.Add(int64(byteCount))
	r.spareBytes += byteCount
}

func (r *reservation) getTicket() *ticket {
	if r == nil {
		return nil
	}
	return r.ticket
}

// getReservation returns nil for a server that is not from NewServer.
func getReservation(ctx context.Context) *reservation {
	reserved, _ := ctx.Value(reservationKey{}).(*reservation)
	return reserved
}

func (r *reservation) tryGrow(byteCount int) bool {
	if r == nil {
		return true
	}
	if byteCount <= r.spareBytes {
		r.spareBytes -= byteCount
		return true
	}
	byteCount, r.spareBytes = byteCount-r.spareBytes, 0
	if r.isBatch && r.shares == nil && r.conn != nil && r.lease.IsOversized(r.getBytes()+byteCount) { // A compressed body names no account.
		r.setHolder(admission.Work{Account: r.conn.getAccount(), Class: admission.ClassForeground})
	}
	isReserved := r.shares == nil && r.lease.TryReserve(byteCount) || r.shares != nil && r.tryReserveLarge(byteCount)
	if isReserved {
		r.byteCount.Add(int64(byteCount))
	}
	return isReserved
}

// tryGrowUncontended is tryGrow for memory that the request can do without, and that no other is likely to need.
func (r *reservation) tryGrowUncontended(byteCount int) bool {
	if r == nil {
		return true
	}
	_, isReserved := r.lease.TryReserveUncontended(byteCount)
	if isReserved {
		r.byteCount.Add(int64(byteCount))
	}
	return isReserved
}

// reserve is like tryGrow, and returns the error of the call. No retry helps a batch that an idle node would refuse too.
func (r *reservation) reserve(byteCount int) error {
	if r != nil && r.isBatch && r.getBytes()+byteCount > r.lease.GetMaxRequestBytes() {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(
			"the batch is too large for this node: its limit is %d bytes of memory for one request, and a batch needs about %d times its size; split the batch, or raise --memory",
			r.lease.GetMaxRequestBytes(), decodedInputFactor+1))
	}
	if !r.tryGrow(byteCount) {
		return r.refuseForMemory()
	}
	return nil
}

// reserveCopies is reserve for the copies of a reply that has been fetched.
func (r *reservation) reserveCopies(byteCount int) error {
	if r == nil || !r.isReplyAdmitted {
		return r.reserve(byteCount)
	}
	coveredBytes := min(byteCount, r.spareBytes)
	if r.spareBytes -= coveredBytes; coveredBytes < byteCount {
		r.grow(byteCount - coveredBytes)
	}
	return nil
}

func (r *reservation) getBytes() int {
	if r == nil {
		return 0
	}
	return int(r.byteCount.Load())
}

func (r *reservation) grow(byteCount int) {
	if r != nil {
		r.lease.Reserve(byteCount)
		r.limitCountedBytes(max(0, int(r.byteCount.Add(int64(byteCount)))))
	}
}

func (r *reservation) shrink(byteCount int) { r.grow(-byteCount) }

func (r *reservation) resize(byteCount int) {
	r.spareBytes, r.isReplyAdmitted = 0, false
	r.grow(byteCount - int(r.byteCount.Load()))
}

// detach moves all bytes of r to a new reservation.
func (r *reservation) detach() *reservation {
	if ticket := r.getTicket(); ticket != nil {
		r.takeSpareBytes(&ticket.reservedReplyBytes)
	}
	return r.split(r.getBytes())
}

// split moves up to byteCount bytes of r to a new reservation.
func (r *reservation) split(byteCount int) *reservation {
	part := &reservation{}
	if r != nil {
		byteCount = min(byteCount, r.getBytes())
		part.lease = r.lease
		part.byteCount.Store(int64(byteCount))
		r.byteCount.Add(-int64(byteCount))
	}
	return part
}

// limitedBody reserves memory for what it reads.
type limitedBody struct {
	io.ReadCloser
	conn        *connection
	reservation *reservation
}

func (b *limitedBody) Read(buffer []byte) (int, error) {
	wait := b.conn.beginWait()
	count, err := b.ReadCloser.Read(buffer)
	b.conn.endWait(wait)
	if count > 0 {
		if refusal := b.reservation.reserve(decodedInputFactor * count); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}

// limitedWriter records how long the client takes to accept a response.
type limitedWriter struct {
	http.ResponseWriter
	conn        *connection
	reservation *reservation
	isFlushed   bool
}

func (w *limitedWriter) writeData(data []byte) (int, error) {
	w.reservation.ticket.End() // A client that does not read must hold no credit of its account.
	// A response of another handler, or JSON escapes in one object, can be larger than all that was reserved.
	if len(data) > int(w.reservation.byteCount.Load()) {
		w.reservation.resize(len(data))
	}
	defer w.conn.endWait(w.conn.beginWait())
	w.isFlushed = false
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher, which gRPC needs. Connect calls it after it has set a call's status.
func (w *limitedWriter) Flush() {
	shortenGRPCMessage(w.Header())
	defer w.conn.endWait(w.conn.beginWait())
	w.isFlushed = true
	w.ResponseWriter.(http.Flusher).Flush()
}

// Unwrap serves http.ResponseController.
func (w *limitedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
