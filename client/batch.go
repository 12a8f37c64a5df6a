package client

import (
	"context"
	"sync"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// BatchOperation is one operation of a batch. Exactly one of its fields must be set.
type BatchOperation struct {
	Get           *GetRequest
	Put           *PutRequest
	Delete        *DeleteRequest
	Update        *UpdateRequest
	DeleteVersion *DeleteVersionRequest
}

// BatchResult has the field of its operation, or else Err. Both are what the operation would return as a call of its own.
type BatchResult struct {
	Get           *Object
	Put           *PutResult
	Delete        *DeleteResult
	Update        *Object
	DeleteVersion *DeleteVersionResult
	Err           error
}

// Batch executes up to 1,000 independent operations, and returns their results in the same order. A key
// has at most one write, or several that remove different versions. There is no atomicity and no order between them. It returns an error only for
// an invalid batch, of which it executes nothing. When ctx ends, it returns the results that it has.
func (c *Client) Batch(ctx context.Context, operations []BatchOperation) ([]BatchResult, error) {
	if err := keys.ValidateBatch(operations, BatchOperation.describe); err != nil {
		return nil, &Error{Code: CodeInvalidArgument, Message: err.Error()}
	}
	// Each operation goes to the cache of its own key. Concurrent calls already share packets.
	results := make([]BatchResult, len(operations))
	var calls sync.WaitGroup
	for index, operation := range operations {
		calls.Go(func() { results[index] = c.executeOperation(ctx, operation) })
	}
	calls.Wait()
	return results, nil
}

func (c *Client) executeOperation(ctx context.Context, operation BatchOperation) (result BatchResult) {
	switch {
	case operation.Get != nil:
		result.Get, result.Err = c.Get(ctx, *operation.Get)
	case operation.Put != nil:
		result.Put, result.Err = c.Put(ctx, *operation.Put)
	case operation.Delete != nil:
		result.Delete, result.Err = c.Delete(ctx, *operation.Delete)
	case operation.DeleteVersion != nil:
		result.DeleteVersion, result.Err = c.DeleteVersion(ctx, *operation.DeleteVersion)
	default:
		result.Update, result.Err = c.Update(ctx, *operation.Update)
	}
	return result
}

func (o BatchOperation) describe() (described keys.BatchOperation) {
	addRequest := func(bucket, key string, isWrite bool) {
		described = keys.BatchOperation{RequestCount: described.RequestCount + 1, Bucket: bucket, Key: key, IsWrite: isWrite}
	}
	if o.Get != nil {
		addRequest(o.Get.Bucket, o.Get.Key, false)
	}
	if o.Put != nil {
		addRequest(o.Put.Bucket, o.Put.Key, true)
	}
	if o.Delete != nil {
		addRequest(o.Delete.Bucket, o.Delete.Key, true)
	}
	if o.Update != nil {
		addRequest(o.Update.Bucket, o.Update.Key, true)
	}
	if o.DeleteVersion != nil {
		addRequest(o.DeleteVersion.Bucket, o.DeleteVersion.Key, true)
		var encoded zephyrv1.DeleteVersionRequest
		o.DeleteVersion.encode(&encoded)
		described.Version = keys.NameVersion(&encoded)
	}
	return described
}
