package admin

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// startService returns the service of a simulated cluster with two cells. The cluster runs on its
// own goroutine until the test ends. prepare runs before the service's cache starts.
//
// t must be in a synctest bubble. The cluster takes a step only while the test is blocked, so the
// virtual time between two calls does not depend on the scheduling of goroutines.
func startService(t *testing.T, prepare func(*simulation.Cluster), afterRegistration ...func(*simulation.Cluster)) zephyrv1connect.AdminServiceHandler {
	cluster := simulation.NewCluster(1, simulation.Options{CellCount: 2, WitnessCount: 4, CacheCount: 1})
	t.Cleanup(cluster.Close)
	return startServiceOf(t, cluster, prepare, afterRegistration...)
}

// startServiceOf is startService for a cluster that has yet to be bootstrapped.
func startServiceOf(
	t *testing.T, cluster *simulation.Cluster, prepare func(*simulation.Cluster), afterRegistration ...func(*simulation.Cluster),
) zephyrv1connect.AdminServiceHandler {
	require.NoError(t, cluster.Bootstrap())
	process := cluster.StartProcess("admin")
	self, joinAddresses := &wire.Node{Role: simulation.RoleCache, Cell: 1, Name: "cache-2a", Address: process.Address()}, []string{"store-1a"}
	cluster.RunFor(time.Second)
	prepare(cluster)
	link := member.NewLink(process, member.LinkConfig{
		Node: self, JoinAddresses: joinAddresses, Logger: slog.New(slog.DiscardHandler),
		FillHeartbeat: func(heartbeat *wire.Heartbeat, _ bool) { heartbeat.Cache = &wire.CacheReport{} },
	})
	cluster.RunFor(time.Second)
	for _, modify := range afterRegistration {
		modify(cluster)
	}
	isStopped := make(chan struct{})
	t.Cleanup(func() { <-isStopped })
	go func() {
		defer close(isStopped)
		for t.Context().Err() == nil {
			cluster.RunUntil(func() bool { synctest.Wait(); return false }, time.Millisecond)
			time.Sleep(time.Millisecond)
		}
	}()
	return NewService(process, link, self, joinAddresses)
}

func TestServiceSplitsListsAndVerifiesAcrossCells(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := startService(t, func(*simulation.Cluster) {})
		splitKeys := []string{"", "a", "b", "c", "d", "e", "f"}
		for _, key := range append(splitKeys, "a") {
			response, err := service.Split(t.Context(), connect.NewRequest(&zephyrv1.SplitRequest{Bucket: "clips", Key: key}))
			require.NoError(t, err)
			require.NotZero(t, response.Msg.RangeId)
		}
		var ranges []*zephyrv1.RangeStatus
		require.Eventually(t, func() bool {
			response, err := service.ListRanges(t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{IncludeSystem: true}))
			require.NoError(t, err)
			ranges = response.Msg.Ranges
			secondCellCount := 0
			for _, r := range ranges {
				if r.Cell == 2 && !r.IsSystem {
					secondCellCount++
				}
			}
			return secondCellCount == 4 && len(ranges) == 3+1+len(splitKeys)
		}, time.Minute, time.Millisecond)
		for index, r := range ranges {
			require.Equal(t, index < 3, r.IsSystem)
			if index > 3 {
				require.Equal(t, "clips\x00"+splitKeys[index-4], string(r.StartKey))
			}
		}
		for _, r := range ranges[:3] {
			response, err := service.Verify(t.Context(), connect.NewRequest(&zephyrv1.VerifyRequest{RangeId: r.Id}))
			require.NoError(t, err)
			require.True(t, response.Msg.IsConsistent)
		}
	})
}

func TestServiceNamesTheCauseOfBadInput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := startService(t, func(*simulation.Cluster) {})
		requireError := func(err error, code connect.Code, message string) {
			t.Helper()
			require.Equal(t, code, connect.CodeOf(err), err)
			require.ErrorContains(t, err, message)
		}
		drain := func(node string) error {
			_, err := service.Drain(t.Context(), connect.NewRequest(&zephyrv1.DrainRequest{Node: node}))
			return err
		}
		require.NoError(t, drain("witness-2a"))
		requireError(drain("store-2a"), connect.CodeFailedPrecondition, "needs 3 nodes of role store")
		requireError(drain("unknown"), connect.CodeNotFound, `"unknown"`)
		requireError(drain("cache-2a"), connect.CodeInvalidArgument, "several nodes")

		_, err := service.Split(t.Context(), connect.NewRequest(&zephyrv1.SplitRequest{Bucket: "a/b"}))
		requireError(err, connect.CodeInvalidArgument, "bucket")
		_, err = service.Verify(t.Context(), connect.NewRequest(&zephyrv1.VerifyRequest{RangeId: 99}))
		requireError(err, connect.CodeNotFound, "no range 99")
		_, err = service.Recover(t.Context(), connect.NewRequest(&zephyrv1.RecoverRequest{Cell: 5, RangeId: 1}))
		requireError(err, connect.CodeNotFound, "no cell 5")
		_, err = service.Recover(t.Context(), connect.NewRequest(&zephyrv1.RecoverRequest{RangeId: 1}))
		requireError(err, connect.CodeInvalidArgument, "system range")
	})
}

func TestStatusReportsACellThatIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			for _, store := range cluster.GetNodes(2, simulation.RoleStore) {
				store.Kill()
			}
		})
		response, err := service.GetStatus(t.Context(), connect.NewRequest(&zephyrv1.GetStatusRequest{}))
		require.NoError(t, err)
		require.Len(t, response.Msg.Cells, 2)
		require.EqualValues(t, 1, response.Msg.Cells[0].RangeCount)
		require.Contains(t, response.Msg.Cells[1].Error, "controller of cell 2")

		_, err = service.ListRanges(t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{}))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	})
}

func TestRequestWaitsForACellThatOnlyTheRootKnows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simulation.NewCluster(1, simulation.Options{CellCount: 2})
		t.Cleanup(cluster.Close)
		var resumesAt time.Duration
		cluster.Filter = func(packet *simloop.Packet) bool { // Cell 2 joins between two reports of cell 1.
			report := packet.Message.GetControl().GetCellReport()
			return report == nil || (report.Cell.Id == 2) == (cluster.Now() > 5*time.Second) || resumesAt > 0 && cluster.Now() > resumesAt
		}
		service := startServiceOf(t, cluster, func(*simulation.Cluster) {}, func(*simulation.Cluster) { resumesAt = cluster.Now() + time.Second })
		_, err := service.Split(t.Context(), connect.NewRequest(&zephyrv1.SplitRequest{Bucket: "clips", Cell: 2}))
		require.NoError(t, err)
	})
}
