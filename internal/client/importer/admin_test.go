package importer

import (
	"context"
	"errors"
	"testing"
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
	admin := (&Loader{Timeout: time.Minute}).WithSplitRetries(&restartingAdmin{failureCount: 1, code: connect.CodeFailedPrecondition})
	err := adminclient.Split(t.Context(), admin, encodeName("bucket/key"), 2)
	require.ErrorContains(t, err, "refused")
	require.Equal(t, connect.CodeUnknown, connect.CodeOf(err))
}
