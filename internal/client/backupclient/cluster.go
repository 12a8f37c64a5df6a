package backupclient

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/storage"
)

// minAttemptCount attempts fit in the timeout, so that a part outlasts a leader that has gone silent.
const minAttemptCount = 4

// Cluster is the Source of an online backup.
type Cluster struct {
	Admin zephyrv1connect.AdminServiceClient
	// Timeout is how long one part may take, retries included.
	Timeout time.Duration
	// SkipsOutages gives up at once on the ranges that have no quorum or no controller at the start.
	SkipsOutages bool
}

// ListRanges implements Source.
func (c Cluster) ListRanges(ctx context.Context) ([]*zephyrv1.RangeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	response, err := c.Admin.ListRanges(ctx, connect.NewRequest(&zephyrv1.ListRangesRequest{AllowPartial: true}))
	if err != nil {
		return nil, fmt.Errorf("list the ranges: %w", err)
	}
	return response.Msg.Ranges, nil
}

// ExportPart implements Source.
func (c Cluster) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	if c.SkipsOutages && (listed == nil || listed.IsLoadUnknown || listed.State == "unavailable") {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	request.Cell = listed.GetCell()
	var response *connect.Response[zephyrv1.ExportPartResponse]
	err := adminclient.CallWithRetries(ctx, c.Timeout, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout/minAttemptCount)
		defer cancel()
		response, err = c.Admin.ExportPart(ctx, connect.NewRequest(request))
		return err
	})
	if adminclient.IsRetryable(err) {
		err = fmt.Errorf("%w: %w", backup.UnavailableError{EndBound: request.EndBound}, err)
	}
	if err != nil {
		return nil, fmt.Errorf("back up %s: %w", backup.FormatBounds(storage.Span{Start: request.StartBound, End: request.EndBound}), err)
	}
	return response.Msg, nil
}
