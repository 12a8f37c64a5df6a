package httpapi

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// streamGate implements unary.Gate for one HTTP/2 connection.
type streamGate struct {
	conn     *connection
	refusals *encodedRefusals
	held     reservation
	// heldSince is the result of conn.beginWait while held is not empty.
	heldSince time.Time
}

// refusalContentTypes has each before its prefixes. A client of gRPC expects the codec of its request. The last matches all others.
var refusalContentTypes = [...]string{"application/grpc-web+json", "application/grpc-web", "application/grpc+json", "application/grpc", ""}

// encodedRefusals has the gate's refusal for each of refusalContentTypes.
type encodedRefusals [len(refusalContentTypes)]unary.Response

func (r *encodedRefusals) findRefusal(contentType string) *unary.Response {
	return &r[slices.IndexFunc(refusalContentTypes[:], func(prefix string) bool { return strings.HasPrefix(contentType, prefix) })]
}

// OpenGate implements unary.GatedHandler.
func (h *DirectHandler) OpenGate(ctx context.Context) unary.Gate {
	conn := ctx.Value(connectionKey{}).(*connection)
	if h.Backend == nil || !conn.isClient() {
		return nil
	}
	h.encodeRefusals.Do(func() {
		for index, contentType := range refusalContentTypes {
			h.refusals[index].Headers = slices.Clone(h.Headers)
			(&protocol{contentType: contentType, isGRPC: contentType != ""}).encodeStatus(&h.refusals[index], newOverloadError())
		}
	})
	g := &streamGate{conn: conn, refusals: &h.refusals}
	g.held.lease, _ = conn.recordActivity()
	return g
}

func (*streamGate) CoversPath(path string) bool { return callShapes[path] != nil }

func (g *streamGate) TryHold(byteCount int) bool {
	heldBytes := int(g.held.byteCount.Load())
	if byteCount <= heldBytes {
		g.held.resize(byteCount)
	} else if !g.held.tryGrow(byteCount - heldBytes) {
		return false
	}
	if heldBytes > 0 {
		g.conn.endWait(g.heldSince)
	}
	if byteCount > 0 {
		g.heldSince = g.conn.beginWait()
	}
	return true
}

func (g *streamGate) Offer(request *unary.Request, body []byte, heldBytes int, call unary.Call) *unary.Response {
	var contentType string
	if index := slices.IndexFunc(request.Headers, func(field unary.Field) bool { return field.Name == "content-type" }); index >= 0 {
		contentType = request.Headers[index].Value
	}
	refusal, offeredBytes, declaredBytes := g.refusals.findRefusal(contentType), len(body), request.ContentLength
	if strings.HasPrefix(contentType, "application/grpc") {
		if len(body) >= grpcPrefixBytes {
			declaredBytes = grpcPrefixBytes + int64(binary.BigEndian.Uint32(body[1:]))
		}
		if len(body) < grpcPrefixBytes || body[0] != 0 {
			body = nil // A compressed call passes the gate again.
		} else {
			body = body[grpcPrefixBytes:]
		}
	}
	if !request.IsBodyOffered {
		if request.WaitingBodyBytes = unary.MaxUnreadBodyBytes; declaredBytes >= 0 {
			request.WaitingBodyBytes = int(min(declaredBytes, unary.MaxUnreadBodyBytes))
		}
		heldBytes += max(0, request.WaitingBodyBytes-offeredBytes)
	}
	d := callShapes[request.Path].estimateDemand(body, strings.Contains(contentType, "json"), heldBytes)
	d.lease, d.inputBytes = g.held.lease, d.runningBytes-d.replyBytes-d.operationBytes
	if d.assignFlow(g.conn, request.IsBodyOffered && body != nil); !g.conn.gate.tryOffer(g.conn, d, call, refusal) {
		g.conn.input.recordRefusal()
		return refusal
	}
	_, _ = g.conn.recordActivity()
	return nil
}
