package promises

import (
	"context"
	"math/rand/v2"

	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// batchItem is a put of buildPayload, or a get if writeID is 0.
type batchItem struct {
	bucket, key string
	writeID     uint64
}

// batchEndpoint returns one call for each item, with only its code and message.
type batchEndpoint interface {
	endpoint
	sendBatch(ctx context.Context, items []batchItem) []call
}

func (e nativeEndpoint) sendBatch(ctx context.Context, items []batchItem) (calls []call) {
	operations := make([]client.BatchOperation, len(items))
	for index, item := range items {
		if item.writeID == 0 {
			operations[index].Get = &client.GetRequest{Bucket: item.bucket, Key: item.key}
			continue
		}
		payload := buildPayload(item.bucket, item.key, item.writeID)
		operations[index].Put = &client.PutRequest{
			Bucket: item.bucket, Key: item.key, Size: payload.Size, Checksum: payload.Checksum, Location: payload.Location, UserMetadata: payload.UserMetadata,
		}
	}
	results, err := e.client.Batch(ctx, operations)
	for index := range items {
		if err != nil {
			calls = append(calls, newNativeCall(err))
		} else {
			calls = append(calls, newNativeCall(results[index].Err))
		}
	}
	return calls
}

// sendBatch uses a random protocol.
func (e httpEndpoint) sendBatch(ctx context.Context, items []batchItem) (calls []call) {
	request := &zephyrv1.BatchRequest{}
	for _, item := range items {
		operation := &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Get{Get: &zephyrv1.GetRequest{Bucket: item.bucket, Key: item.key}}}
		if item.writeID != 0 {
			payload := buildPayload(item.bucket, item.key, item.writeID)
			operation.Request = &zephyrv1.BatchOperation_Put{Put: &zephyrv1.PutRequest{
				Bucket: item.bucket, Key: item.key, Size: payload.Size, Checksum: payload.Checksum, Location: payload.Location, UserMetadata: payload.UserMetadata,
			}}
		}
		request.Operations = append(request.Operations, operation)
	}
	response, err := e.pickService(rand.New(rand.NewPCG(rand.Uint64(), 0))).Batch(ctx, connect.NewRequest(request))
	for index := range items {
		var failure *zephyrv1.BatchError
		if err != nil {
			failure = convertToBatchError(err)
		} else {
			failure = response.Msg.Results[index].GetError()
		}
		converted := call{endpoint: e.name, result: result{code: codeOK}}
		if failure != nil {
			converted.code, converted.message = code(failure.Code), failure.Message
		}
		calls = append(calls, converted)
	}
	return calls
}
