package importer

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// restartingAdmin knows no cell, and fails its first failureCount splits with code.
type restartingAdmin struct {
	zephyrv1connect.AdminServiceClient
	failureCount int
	code         connect.Code
}

func (*restartingAdmin) GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	return connect.NewResponse(&zephyrv1.GetStatusResponse{}), nil
}

func (a *restartingAdmin) Split(context.Context, *connect.Request[zephyrv1.SplitRequest]) (*connect.Response[zephyrv1.SplitResponse], error) {
	if a.failureCount--; a.failureCount >= 0 {
		return nil, connect.NewError(a.code, errors.New("refused"))
	}
	return connect.NewResponse(&zephyrv1.SplitResponse{}), nil
}

func TestSplitOutlastsARestartOfTheEndpoint(t *testing.T) {
	admin := (&Loader{Timeout: time.Minute}).WithSplitRetries(&restartingAdmin{failureCount: 5, code: connect.CodeUnavailable})
	require.NoError(t, adminclient.Split(t.Context(), admin, encodeName("bucket/key"), 0))
}

func TestEndpointWithoutCellsIsAnError(t *testing.T) {
	_, err := (&Loader{Timeout: time.Minute}).ListCells(t.Context(), &restartingAdmin{})
	require.ErrorContains(t, err, "knows no cell")
}

func TestRefusedSplitIsNoFailedCondition(t *testing.T) {
	admin := (&Loader{Timeout: time.Minute}).WithSplitRetries(&restartingAdmin{failureCount: 2, code: connect.CodeFailedPrecondition})
	err := adminclient.Split(t.Context(), admin, encodeName("bucket/key"), 2)
	require.ErrorContains(t, err, "refused")
	require.Equal(t, connect.CodeUnknown, connect.CodeOf(err))
}

// silentAdmin answers no split.
type silentAdmin struct {
	zephyrv1connect.AdminServiceClient
}

func (silentAdmin) Split(ctx context.Context, _ *connect.Request[zephyrv1.SplitRequest]) (*connect.Response[zephyrv1.SplitResponse], error) {
	<-ctx.Done()
	return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
}

func TestSplitEndsAfterTheTimeout(t *testing.T) {
	const timeout = 2 * time.Minute
	for name, endpoint := range map[string]zephyrv1connect.AdminServiceClient{
		"stopped": &restartingAdmin{failureCount: math.MaxInt, code: connect.CodeUnavailable}, "paused": silentAdmin{},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				start := time.Now()
				err := adminclient.Split(ctx, (&Loader{Timeout: timeout}).WithSplitRetries(endpoint), encodeName("bucket/key"), 0)
				require.True(t, adminclient.IsRetryable(err), "the exit code depends on the code of %v", err)
				require.WithinRange(t, time.Now(), start.Add(timeout), start.Add(timeout+splitAttemptTimeout))
			})
		})
	}
}
