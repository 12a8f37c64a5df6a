package admin

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRemoveRefusesACellThatAnotherCellReaches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			for _, store := range cluster.GetNodes(2, simulation.RoleStore) {
				cluster.SetPartition("admin", store.Address, true)
			}
		})
		_, err := service.Remove(t.Context(), connect.NewRequest(&zephyrv1.RemoveRequest{Cell: 2}))
		require.ErrorContains(t, err, "is alive, and cell 1 reaches it")
		require.NotContains(t, getStatuses(t, service)[0].String(), "declared cell 2 lost")
	})
}

func TestRemovalOfACellIsIncompleteUntilEachSilentCellIsRemoved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := simulation.NewCluster(1, simulation.Options{CellCount: 3, CacheCount: 1})
		t.Cleanup(cluster.Close)
		service := startServiceOf(t, cluster, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-2a", "store-2b", "store-2c", "store-3a", "store-3b", "store-3c")
		})
		for index, cell := range []uint32{2, 3, 2} {
			response, err := service.Remove(t.Context(), connect.NewRequest(&zephyrv1.RemoveRequest{Cell: cell}))
			require.NoError(t, err)
			require.Equal(t, index > 0, response.Msg.RetirementError == "", response.Msg.RetirementError)
		}
	})
}

func TestRemovalOfACellReachesAControllerThatKnowsNoDryRun(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-2a", "store-2b", "store-2c")
			cluster.Filter = func(packet *simloop.Packet) bool {
				if declaration := packet.Message.GetControl().GetDeclareCellLost(); declaration.GetIsDryRun() {
					declaration.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
				}
				return true
			}
		})
		_, err := service.Remove(t.Context(), connect.NewRequest(&zephyrv1.RemoveRequest{Cell: 2}))
		require.NoError(t, err)
		require.Contains(t, getStatuses(t, service)[0].String(), "declared cell 2 lost")
	})
}
