package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// splitAttemptTimeout exceeds the 30 s within which a working endpoint answers a split, after the first 5 s of adminclient.RefusalSkipper.
const splitAttemptTimeout = 40 * time.Second

// ListCells returns the cells that take new ranges, of which there is at least one. It makes one attempt.
func (l *Loader) ListCells(ctx context.Context, admin zephyrv1connect.AdminServiceClient) ([]uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, l.Timeout)
	defer cancel()
	cells, err := adminclient.ListCells(ctx, admin)
	if err == nil && len(cells) == 0 {
		err = errors.New("the endpoint knows no cell that takes new ranges")
	}
	if err != nil {
		return nil, fmt.Errorf("list the cells: %w", err)
	}
	return cells, nil
}

// WithSplitRetries returns admin with a Split that outlasts an outage of up to l.Timeout, and that leaves a range where it is
// if its cell refuses it.
func (l *Loader) WithSplitRetries(admin zephyrv1connect.AdminServiceClient) zephyrv1connect.AdminServiceClient {
	return retryingAdmin{&adminclient.RefusalSkipper{AdminServiceClient: admin}, l.Timeout}
}

type retryingAdmin struct {
	zephyrv1connect.AdminServiceClient
	timeout time.Duration
}

func (a retryingAdmin) Split(ctx context.Context, request *connect.Request[zephyrv1.SplitRequest]) (response *connect.Response[zephyrv1.SplitResponse], err error) {
	// An attempt may move a range, so a.timeout does not cancel it.
	err = adminclient.CallWithRetries(ctx, a.timeout, func(context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, splitAttemptTimeout)
		defer cancel()
		response, err = a.AdminServiceClient.Split(ctx, request)
		return err
	})
	if adminclient.IsRetryable(err) {
		return nil, fmt.Errorf("%w for %v: %w", adminclient.ErrRetryTimeout, a.timeout, err)
	}
	if err != nil {
		// The command has changed the cluster, so it must not exit with the code of a refused request.
		return nil, errors.New(err.Error())
	}
	return response, err
}
