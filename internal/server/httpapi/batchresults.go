package httpapi

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// batchResults is what remains of a batch that has ended, until its response has been sent.
type batchResults struct {
	operations []batchOperation
	outcomes   []batchOutcome
	// responseBytes is that of batch.
	responseBytes int
}

func (r *batchResults) estimateBytes() int {
	return min(r.responseBytes+len(r.operations)*typicalResultBytes, maxBatchResponseBytes)
}

// tryReserveCopies reserves the memory for encoding the response at once, or else that for encoding it in parts. Writes may have
// been applied, and objects have been fetched, so it is too late to refuse anything.
func (r *batchResults) tryReserveCopies(reserved *reservation) bool {
	byteCount := replyCopyCount * r.estimateBytes()
	if byteCount > partBufferBytes && reserved.tryGrowUncontended(byteCount) {
		return true
	}
	reserved.grow(min(byteCount, partBufferBytes))
	return byteCount <= partBufferBytes
}

var (
	errOmittedObject = &wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: "the objects in the response have reached 3 MiB; repeat the get"}
	// RESOURCE_EXHAUSTED would promise that nothing changed.
	errOmittedWriteResult = &wire.Error{
		Code: wire.Code_CODE_UNAVAILABLE, Message: "the write was applied, but the objects in the response have reached 3 MiB; a retry with its request_id returns its result",
	}
)

// iterateParts yields the fields of the BatchResponse in parts.
func (r *batchResults) iterateParts(yield func(fields []byte) bool) {
	fields := make([]byte, 0, partBytes+2*keys.MaxObjectBytes)
	for encoder := (resultEncoder{results: r}); encoder.hasNext(); {
		if fields = encoder.appendNext(fields); len(fields) >= partBytes || !encoder.hasNext() {
			if !yield(fields) {
				return
			}
			fields = fields[:0]
		}
	}
}

// resultEncoder encodes the results of a batch in order.
type resultEncoder struct {
	results *batchResults
	// responseBytes sums the responses of the results before index.
	index, responseBytes int
	// response and getReply are reused.
	response []byte
	getReply *wire.Message
}

func (e *resultEncoder) hasNext() bool { return e.index < len(e.results.outcomes) }

// appendNext appends a field of the BatchResponse.
func (e *resultEncoder) appendNext(fields []byte) []byte {
	operation, outcome := e.results.operations[e.index], e.results.outcomes[e.index]
	if e.index++; e.getReply == nil {
		e.getReply = &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{}}}
	}
	failure := outcome.reply.GetError()
	if failure == nil {
		e.getReply.GetGetReply().Value = outcome.value
		e.response, failure = appendObjectResponse(e.response[:0], operation.request, cmp.Or(outcome.reply, e.getReply))
	}
	switch {
	case failure != nil:
	case e.responseBytes+len(e.response) <= maxBatchResponseBytes:
		e.responseBytes += len(e.response)
		return appendResult(fields, operation.resultField, e.response)
	case operation.resultField == batchGetField:
		failure = errOmittedObject
	default:
		failure = errOmittedWriteResult
	}
	return appendResult(fields, batchErrorField, encodeBatchError(failure))
}

// appendResult appends a BatchResult that has response as the field with number.
func appendResult(fields []byte, number protowire.Number, response []byte) []byte {
	fields = protowire.AppendTag(fields, batchResultsField, protowire.BytesType)
	fields = protowire.AppendVarint(fields, uint64(protowire.SizeTag(number)+protowire.SizeBytes(len(response))))
	return appendBytesField(fields, number, response)
}

func encodeBatchError(failure *wire.Error) []byte {
	err := convertError(failure)
	text := err.Message()
	encoded, _ := (&zephyrv1.BatchError{ // It fails for no message without nested ones.
		Code: err.Code().String(), Message: strings.ToValidUTF8(text[:min(len(text), maxBatchMessageBytes)], ""), Reason: method.GetReasonName(failure.Reason),
	}).MarshalVT()
	return encoded
}

func appendBytesField(buffer []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), data)
}
