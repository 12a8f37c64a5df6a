package httpapi

import (
	"cmp"
	"context"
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
	// maxOperationBytes includes an object, and endedOperationBytes is what an operation keeps besides its reply.
	maxOperationBytes, endedOperationBytes = batchOperationBytes + keys.MaxObjectBytes, 512
	// typicalResultBytes is the framing of a result.
	typicalResultBytes = 96
	// The values of a batch share allocations of up to maxValueChunkBytes.
	maxValueChunkBytes = 32 << 10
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

// getMaxBytes returns the memory of o while the backend has it.
func (o batchOperation) getMaxBytes() int {
	if o.returnsStoredObject {
		return maxOperationBytes
	}
	return batchOperationBytes
}

func (o batchOperation) describe() keys.BatchOperation {
	if o.request == nil {
		return keys.BatchOperation{}
	}
	m := method.Find(o.request)
	target := m.GetTarget(o.request)
	described := keys.BatchOperation{RequestCount: 1, Bucket: target.Bucket, Key: target.Key, IsWrite: m.Kind == method.KindWrite}
	if deletion := o.request.GetDeleteVersion(); deletion != nil {
		described.Version = keys.NameVersion(deletion)
	}
	return described
}

// Batch submits each operation as a call of its own. So the backend validates, admits, charges, routes and
// retries each one by itself, and those of one range share its messages and log entries.
func (s service) Batch(ctx context.Context, request *connect.Request[zephyrv1.BatchRequest]) (*connect.Response[zephyrv1.BatchResponse], error) {
	operations := make([]batchOperation, len(request.Msg.Operations))
	for index, operation := range request.Msg.Operations {
		operations[index] = unwrapOperation(operation)
	}
	if err := keys.ValidateBatch(operations, batchOperation.describe); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if refusal := clusterversion.Require(s.backend.GetClusterVersion(), clusterversion.V5, "the call batch"); refusal != nil {
		return nil, convertError(refusal)
	}
	call := s.getCall(ctx)
	if err := call.reservation.reserve(len(operations) * batchOperationBytes); err != nil {
		return nil, err
	}
	timeout := min(cmp.Or(call.timeout, rpc.DefaultTimeout), maxBackendTimeout)
	timeout -= min(timeout/10, maxBatchMargin)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	b := &batch{operations: operations, isBackground: request.Msg.IsBackground, backend: s.backend, reservation: call.reservation}
	results := b.runOperations(ctx, timeout)
	if !results.tryReserveCopies(call.reservation) {
		call.reservation.batchResults = results.iterateParts
		return connect.NewResponse(&zephyrv1.BatchResponse{}), nil
	}
	fields := s.takeFieldBuffer(results.estimateBytes())
	for encoder := (resultEncoder{results: results}); encoder.hasNext(); {
		fields = encoder.appendNext(fields)
	}
	return connect.NewResponse(setEncodedFields(&zephyrv1.BatchResponse{}, fields)), nil
}
