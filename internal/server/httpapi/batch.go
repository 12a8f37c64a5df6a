package httpapi

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxBatchResponseBytes bounds the responses in a batch. With an error of maxBatchMessageBytes for each
	// operation, the whole stays below the 4 MiB that gRPC clients accept by default.
	maxBatchResponseBytes = 3 << 20
	maxBatchMessageBytes  = 512
	// batchOperationBytes is the state of an operation, here and in the backend, and a result without an object.
	batchOperationBytes = 2 << 10
	// A batch keeps a tenth of its timeout, up to maxBatchMargin, for sending its results.
	maxBatchMargin = 250 * time.Millisecond
)

// Field numbers of BatchResponse and BatchResult.
const (
	batchResultsField = 1

	batchGetField, batchPutField, batchDeleteField, batchUpdateField = 1, 2, 3, 4
	batchDeleteVersionField, batchErrorField                         = 5, 15
)

// batchOperation is one operation as a call of its own.
type batchOperation struct {
	request *wire.Message
	// resultField is the field of BatchResult for its response.
	resultField protowire.Number
	// returnsStoredObject is set if the backend's reply can have an object.
	returnsStoredObject bool
}

// unwrapOperation returns a nil request for an empty operation.
func unwrapOperation(operation *zephyrv1.BatchOperation) batchOperation {
	switch body := operation.GetRequest().(type) {
	case *zephyrv1.BatchOperation_Get:
		return batchOperation{method.Get.Wrap(body.Get), batchGetField, true}
	case *zephyrv1.BatchOperation_Put:
		return batchOperation{method.Put.Wrap(body.Put), batchPutField, body.Put.ReturnPrevious}
	case *zephyrv1.BatchOperation_Delete:
		return batchOperation{method.Delete.Wrap(body.Delete), batchDeleteField, body.Delete.ReturnPrevious}
	case *zephyrv1.BatchOperation_Update:
		return batchOperation{method.Update.Wrap(body.Update), batchUpdateField, true}
	case *zephyrv1.BatchOperation_DeleteVersion:
		return batchOperation{method.DeleteVersion.Wrap(body.DeleteVersion), batchDeleteVersionField, true}
	default:
		return batchOperation{}
	}
}

func describeOperation(operation *zephyrv1.BatchOperation) keys.BatchOperation {
	request := unwrapOperation(operation).request
	if request == nil {
		return keys.BatchOperation{}
	}
	m := method.Find(request)
	target := m.GetTarget(request)
	described := keys.BatchOperation{RequestCount: 1, Bucket: target.Bucket, Key: target.Key, IsWrite: m.Kind == method.KindWrite}
	if deletion := request.GetDeleteVersion(); deletion != nil {
		described.Version = keys.NameVersion(deletion)
	}
	return described
}

// Batch submits each operation as a call of its own. So the backend validates, admits, charges, routes and
// retries each one by itself, and those of one range share its messages and log entries.
func (s service) Batch(ctx context.Context, request *connect.Request[zephyrv1.BatchRequest]) (*connect.Response[zephyrv1.BatchResponse], error) {
	operations := request.Msg.Operations
	if err := keys.ValidateBatch(operations, describeOperation); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if refusal := clusterversion.Require(s.backend.GetClusterVersion(), clusterversion.V5, "the call batch"); refusal != nil {
		return nil, convertError(refusal)
	}
	call := s.getCall(ctx)
	if !call.reservation.tryGrow(len(operations) * batchOperationBytes) {
		return nil, newMemoryError()
	}
	timeout := min(cmp.Or(call.timeout, rpc.DefaultTimeout), maxBackendTimeout)
	timeout -= min(timeout/10, maxBatchMargin)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	b := &batch{reservation: call.reservation, results: make([][]byte, len(operations)), finished: make(chan indexedResult, len(operations))}
	for index, operation := range operations {
		unwrapped := unwrapOperation(operation)
		unwrapped.request.IsBackground = request.Msg.IsBackground
		b.startOperation(s.backend, index, unwrapped, timeout)
	}
	b.awaitResults(ctx)
	var fields []byte
	for _, result := range b.results {
		if result == nil {
			result = encodeBatchError(&wire.Error{Code: wire.Code_CODE_DEADLINE_EXCEEDED, Message: "the operation had no result at the deadline of the batch"})
		}
		fields = appendBytesField(fields, batchResultsField, result)
	}
	b.reservation.grow(replyCopyCount * len(fields)) // Writes may have been applied, so it is too late for a refusal.
	return connect.NewResponse(setEncodedFields(&zephyrv1.BatchResponse{}, fields)), nil
}

// batch is the state of one call of Batch.
type batch struct {
	reservation *reservation
	// results has the encoded BatchResult of each operation that has ended.
	results [][]byte
	// finished has capacity for all operations, because the backend's loops send to it.
	finished     chan indexedResult
	pendingCount int
	// responseBytes counts the responses that the batch keeps.
	responseBytes atomic.Int64
}

type indexedResult struct {
	index  int
	result []byte
	// reservedBytes is what the operation has held for its reply.
	reservedBytes int
}

func (b *batch) startOperation(backend Backend, index int, operation batchOperation, timeout time.Duration) {
	var reservedBytes int
	if operation.returnsStoredObject {
		reservedBytes = keys.MaxObjectBytes
	}
	if reservedBytes > 0 && !b.reservation.tryGrow(reservedBytes) {
		b.results[index] = encodeBatchError(&wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: memoryRefusalMessage})
		return
	}
	b.pendingCount++
	operation.request.TimeoutMilliseconds = uint32(max(1, timeout.Milliseconds()))
	backend.Submit(operation.request, func(reply *wire.Message) {
		b.finished <- indexedResult{index, b.encodeResult(operation, reply), reservedBytes}
	})
}

// awaitResults returns once all operations have ended, or ctx has.
func (b *batch) awaitResults(ctx context.Context) {
	for b.pendingCount > 0 {
		select {
		case ended := <-b.finished:
			b.results[ended.index] = ended.result
			b.reservation.grow(len(ended.result) - ended.reservedBytes)
			b.pendingCount--
		case <-ctx.Done():
			if len(b.finished) > 0 {
				continue
			}
			// The backend works on, so the memory stays reserved until it replies.
			reserved := b.reservation.detach()
			go func() {
				for range b.pendingCount {
					<-b.finished
				}
				reserved.resize(0)
			}()
			return
		}
	}
}

// encodeResult returns the BatchResult for reply. It is safe for concurrent use.
func (b *batch) encodeResult(operation batchOperation, reply *wire.Message) []byte {
	if failure := reply.GetError(); failure != nil {
		return encodeBatchError(failure)
	}
	response, failure := encodeObjectResponse(operation.request, reply)
	if failure != nil {
		return encodeBatchError(failure)
	}
	if len(response) == 0 || b.responseBytes.Add(int64(len(response))) <= maxBatchResponseBytes {
		return appendBytesField(nil, operation.resultField, response)
	}
	b.responseBytes.Add(-int64(len(response)))
	if operation.resultField == batchGetField {
		return encodeBatchError(&wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: "the objects in the response have reached 3 MiB; repeat the get"})
	}
	// RESOURCE_EXHAUSTED would promise that nothing changed.
	return encodeBatchError(&wire.Error{
		Code: wire.Code_CODE_UNAVAILABLE, Message: "the write was applied, but the objects in the response have reached 3 MiB; a retry with its request_id returns its result",
	})
}

func encodeBatchError(failure *wire.Error) []byte {
	err := convertError(failure)
	text := err.Message()
	encoded, _ := (&zephyrv1.BatchError{ // It fails for no message without nested ones.
		Code: err.Code().String(), Message: strings.ToValidUTF8(text[:min(len(text), maxBatchMessageBytes)], ""), Reason: method.GetReasonName(failure.Reason),
	}).MarshalVT()
	return appendBytesField(nil, batchErrorField, encoded)
}

func appendBytesField(buffer []byte, number protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), data)
}
