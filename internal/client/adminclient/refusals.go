package adminclient

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

// firstAttemptTimeout is how long a cell may refuse a range before it is left out. A controller names that cause only at the deadline.
const firstAttemptTimeout = 5 * time.Second

// RefusalSkipper is a client whose Split leaves a range where it is if the requested cell does not take it. A bulk load
// then has less balance, and does not depend on that cell. It is safe for concurrent use.
type RefusalSkipper struct {
	zephyrv1connect.AdminServiceClient
	// refusals has an error for each cell that is no longer asked.
	refusals sync.Map
}

// Split implements zephyrv1connect.AdminServiceClient.
func (s *RefusalSkipper) Split(ctx context.Context, request *connect.Request[zephyrv1.SplitRequest]) (*connect.Response[zephyrv1.SplitResponse], error) {
	split := request.Msg
	var refusal error
	if split.Cell != 0 && s.GetRefusal(split.Cell) == nil {
		firstContext, cancel := context.WithTimeout(ctx, firstAttemptTimeout)
		response, err := s.AdminServiceClient.Split(firstContext, connect.NewRequest(split))
		if cancel(); IsRetryable(err) {
			response, err = s.AdminServiceClient.Split(ctx, connect.NewRequest(split))
		}
		if connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return response, err
		}
		refusal = err
	}
	response, err := s.AdminServiceClient.Split(ctx, connect.NewRequest(&zephyrv1.SplitRequest{Bucket: split.Bucket, Key: split.Key, StartKey: split.StartKey}))
	if err == nil && refusal != nil {
		s.refusals.Store(split.Cell, refusal)
	}
	return response, err
}

// GetRefusal returns why s leaves cell out, or nil.
func (s *RefusalSkipper) GetRefusal(cell uint32) error {
	refusal, _ := s.refusals.Load(cell)
	err, _ := refusal.(error)
	return err
}
