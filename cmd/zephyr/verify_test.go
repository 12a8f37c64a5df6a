package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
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

func runVerify(t *testing.T, cluster zephyrv1connect.AdminServiceHandler) (exitCode int, stdout string) {
	_, handler := zephyrv1connect.NewAdminServiceHandler(cluster)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	exitCode, stdout, _ = captureCommand(t, "verify", "--endpoint", server.Listener.Addr().String())
	return exitCode, stdout
}

func TestVerifyFailsForKeysThatNoStoreReports(t *testing.T) {
	exitCode, stdout := runVerify(t, unreportedCluster{})
	require.Equal(t, 1, exitCode)
	require.Contains(t, stdout, "no reachable store reports the keys up to (end)")
}

// changingCluster has replicas that differ in the key "x". It lists before once, and then after.
// Range 1 is first verified with the end key "m", which excludes that key.
type changingCluster struct {
	zephyrv1connect.UnimplementedAdminServiceHandler
	before, after []*zephyrv1.RangeStatus
	listingCount  atomic.Int32
}

func (c *changingCluster) ListRanges(
	context.Context, *connect.Request[zephyrv1.ListRangesRequest],
) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	if c.listingCount.Add(1) == 1 {
		return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: c.before}), nil
	}
	return connect.NewResponse(&zephyrv1.ListRangesResponse{Ranges: c.after}), nil
}

func (c *changingCluster) Verify(
	_ context.Context, request *connect.Request[zephyrv1.VerifyRequest],
) (*connect.Response[zephyrv1.VerifyResponse], error) {
	switch {
	case c.listingCount.Load() > 1 && request.Msg.RangeId == c.after[len(c.after)-1].Id:
		replicas := []*zephyrv1.ReplicaChecksum{{Checksum: []byte{1}}, {Checksum: []byte{2}}}
		return connect.NewResponse(&zephyrv1.VerifyResponse{Replicas: replicas, EndKey: []byte("z")}), nil
	case request.Msg.RangeId == 1:
		return connect.NewResponse(&zephyrv1.VerifyResponse{IsConsistent: true, EndKey: []byte("m")}), nil
	}
	return nil, connect.NewError(connect.CodeNotFound, errors.New("the range was merged"))
}

func TestVerifyCoversTheKeysOfRangesThatChangeMeanwhile(t *testing.T) {
	merged := []*zephyrv1.RangeStatus{{Id: 1, StartKey: []byte("a"), EndKey: []byte("z")}}
	split := []*zephyrv1.RangeStatus{{Id: 1, StartKey: []byte("a"), EndKey: []byte("m")}, {Id: 2, StartKey: []byte("m"), EndKey: []byte("z")}}
	for name, cluster := range map[string]*changingCluster{"split": {before: merged, after: split}, "merge": {before: split, after: merged}} {
		t.Run(name, func(t *testing.T) {
			exitCode, stdout := runVerify(t, cluster)
			require.Equal(t, 1, exitCode)
			require.Contains(t, stdout, "is inconsistent")
		})
	}
}
