package httpapi

import (
	"context"
	"iter"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

const (
	// A body whose copies have no memory is encoded twice: to find its size, and in parts of partBytes while the client reads.
	partBytes = 64 << 10
	// partBufferBytes is the memory for that. A part can end with two objects, and in JSON an escape takes 6 bytes for one.
	partBufferBytes = 2*partBytes + 2*(1+6)*keys.MaxObjectBytes
)

// largeResponse is the part of a reservation that only a call with a large response has.
type largeResponse struct {
	// batchResults, unless it is nil, yields the fields of the call's BatchResponse, which is empty then. A part has whole results.
	batchResults iter.Seq[[]byte]
	// replacement, unless it is nil, has the message that takes the place of the next placeholderBytes that Connect writes.
	replacement      *unary.Response
	placeholderBytes int
}

// encodeMessage sets the body of response to result. That body takes no more memory than reserved has.
func (p *protocol) encodeMessage(response *unary.Response, result message, reserved *reservation) (err error) {
	batchResults := reserved.batchResults
	switch {
	case p.isJSON:
		maxBytes := partBytes
		if batchResults == nil {
			maxBytes = max(maxBytes, reserved.getBytes()-len(result.ProtoReflect().GetUnknown()))
		}
		return p.encodeJSON(response, result, batchResults, maxBytes)
	case batchResults == nil:
		response.Body, err = p.appendProtobuf(response.Body, result)
		return err
	}
	for part := range batchResults {
		response.PartBytes += len(part)
	}
	if response.Parts = batchResults; p.isGRPC {
		response.Body = appendGRPCPrefix(response.Body, response.PartBytes)
	}
	return nil
}

// encodeJSON sets the Body of response, and its Parts if that would exceed maxBytes.
func (p *protocol) encodeJSON(response *unary.Response, result message, batchResults iter.Seq[[]byte], maxBytes int) error {
	w := jsonWriter{buffer: response.Body, maxBytes: maxBytes}
	if w.writeResponse(result, batchResults); w.err != nil {
		return w.err
	}
	if w.flushedBytes == 0 && !p.isGRPC {
		response.Body = w.buffer
		return nil
	}
	if p.isGRPC {
		response.Body = appendGRPCPrefix(nil, w.flushedBytes+len(w.buffer))
	}
	buffer := w.buffer[:0]
	response.PartBytes, response.Parts = w.flushedBytes+len(w.buffer), func(yield func([]byte) bool) {
		w := jsonWriter{buffer: buffer, maxBytes: partBytes, yield: yield}
		if w.writeResponse(result, batchResults); w.yield != nil {
			yield(w.buffer)
		}
	}
	return nil
}

// interceptLargeResponses encodes a response of many objects like DirectHandler. Connect would hold all of its encoding
// without a reservation. It gets an empty message instead, which limitedWriter replaces.
func interceptLargeResponses(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		reserved := getReservation(ctx)
		if err != nil || reserved == nil {
			return response, err
		}
		result := response.Any().(message)
		if reserved.batchResults == nil && len(result.ProtoReflect().GetUnknown()) <= 2*keys.MaxObjectBytes {
			return response, nil
		}
		format, replacement := classifyContentType(request.Header().Get("Content-Type")), &unary.Response{}
		if err := format.encodeMessage(replacement, result, reserved); err != nil {
			return nil, connect.NewError(connect.CodeInternal, err)
		}
		placeholder, encoded := &zephyrv1.BatchResponse{}, &unary.Response{}
		_ = format.encodeMessage(encoded, placeholder, &reservation{}) // An empty message is valid.
		reserved.replacement, reserved.placeholderBytes = replacement, len(encoded.Body)+encoded.PartBytes
		return connect.NewResponse(placeholder), nil
	}
}

// writeReplacement writes the message that interceptLargeResponses has left, if any.
func (w *limitedWriter) writeReplacement() error {
	replacement := w.reservation.replacement
	if replacement == nil {
		return nil
	}
	w.reservation.replacement = nil
	if _, err := w.writeData(replacement.Body); err != nil || replacement.Parts == nil {
		return err
	}
	for part := range replacement.Parts {
		if _, err := w.writeData(part); err != nil {
			return err
		}
	}
	return nil
}

// Write omits the placeholder of a replacement.
func (w *limitedWriter) Write(data []byte) (int, error) {
	if err := w.writeReplacement(); err != nil {
		return 0, err
	}
	omittedBytes := min(len(data), w.reservation.placeholderBytes)
	w.reservation.placeholderBytes -= omittedBytes
	count, err := w.writeData(data[omittedBytes:])
	return omittedBytes + count, err
}
