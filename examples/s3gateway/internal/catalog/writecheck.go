package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// WriteCheckKey is the context key of an optional func() error. Its error prevents each further write of a request or a pass.
type WriteCheckKey struct{}

// errWriteNotSent accompanies the error of a write check.
var errWriteNotSent = errors.New("the write was not sent")

// withoutWriteCheck is for the writes that finish or undo an earlier write of the same request.
func withoutWriteCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, WriteCheckKey{}, nil)
}

// beginWrite runs the write check of ctx, and sets each of firstSentTimes that is zero. That time precedes the
// check, so that no leader accepts the write more than 30 s after a check that has passed.
func beginWrite(ctx context.Context, firstSentTimes ...*time.Time) error {
	check, hasCheck := ctx.Value(WriteCheckKey{}).(func() error)
	if !hasCheck {
		return nil
	}
	for _, firstSentAt := range firstSentTimes {
		if firstSentAt.IsZero() {
			*firstSentAt = time.Now()
		}
	}
	if err := check(); err != nil {
		return fmt.Errorf("%w: %w", errWriteNotSent, err)
	}
	return nil
}

// checkedMetadata calls beginWrite before each write. All calls of a Catalog pass through it.
type checkedMetadata struct{ Metadata }

func (m checkedMetadata) Put(ctx context.Context, request client.PutRequest) (*client.PutResult, error) {
	if err := beginWrite(ctx, &request.FirstSentAt); err != nil {
		return nil, err
	}
	return m.Metadata.Put(ctx, request)
}

func (m checkedMetadata) Update(ctx context.Context, request client.UpdateRequest) (*client.Object, error) {
	if err := beginWrite(ctx, &request.FirstSentAt); err != nil {
		return nil, err
	}
	return m.Metadata.Update(ctx, request)
}

func (m checkedMetadata) Delete(ctx context.Context, request client.DeleteRequest) (*client.DeleteResult, error) {
	if err := beginWrite(ctx, &request.FirstSentAt); err != nil {
		return nil, err
	}
	return m.Metadata.Delete(ctx, request)
}

func (m checkedMetadata) WriteAttachments(ctx context.Context, request client.WriteAttachmentsRequest) (*client.WriteAttachmentsResult, error) {
	if err := beginWrite(ctx, &request.FirstSentAt); err != nil {
		return nil, err
	}
	return m.Metadata.WriteAttachments(ctx, request)
}

// Batch takes only deletes.
func (m checkedMetadata) Batch(ctx context.Context, operations []client.BatchOperation) ([]client.BatchResult, error) {
	firstSentTimes := make([]*time.Time, len(operations))
	for index, operation := range operations {
		if operation.Delete != nil {
			firstSentTimes[index] = &operation.Delete.FirstSentAt
		} else {
			firstSentTimes[index] = &operation.DeleteVersion.FirstSentAt
		}
	}
	if err := beginWrite(ctx, firstSentTimes...); err != nil {
		return nil, err
	}
	return m.Metadata.Batch(ctx, operations)
}
