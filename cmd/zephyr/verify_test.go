package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// unreportedCluster is a cluster in which no store reports the user keys.
type unreportedCluster struct {
	zephyrv1connect.UnimplementedAdminServiceHandler
}

func (unreportedCluster) ListRanges(
	context.Context, *connect.Request[zephyrv1.ListRangesRequest],
) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	span := &zephyrv1.RangeStatus{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
	return connect.NewResponse(&zephyrv1.ListRangesResponse{UnreportedSpans: []*zephyrv1.RangeStatus{span}}), nil
}

func TestVerifyFailsForKeysThatNoStoreReports(t *testing.T) {
	_, handler := zephyrv1connect.NewAdminServiceHandler(unreportedCluster{})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	exitCode, stdout, _ := captureCommand(t, "verify", "--endpoint", server.Listener.Addr().String())
	require.Equal(t, 1, exitCode)
	require.Contains(t, stdout, "no reachable store reports the keys up to (end)")
}
