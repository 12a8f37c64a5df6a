package admin

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A backup requests such a page for each segment. See journal/bugs/backup-lists-every-cell.md.
func TestKnownBugPageOfRangesAsksEveryCell(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := simulation.NewCluster(1, simulation.Options{CellCount: 4, CacheCount: 1})
		t.Cleanup(cluster.Close)
		askedCells := map[uint32]bool{}
		service := startServiceOf(t, cluster, func(cluster *simulation.Cluster) {
			cluster.Filter = func(packet *simloop.Packet) bool {
				if control := packet.Message.GetControl(); packet.From == "admin" && control.GetListRanges() != nil {
					askedCells[control.Cell] = true
				}
				return true
			}
		})
		countAskedCells := func(request *zephyrv1.ListRangesRequest) int {
			clear(askedCells)
			response, err := service.ListRanges(t.Context(), connect.NewRequest(request))
			require.NoError(t, err)
			require.Len(t, response.Msg.Ranges, 1)
			return len(askedCells)
		}
		require.Equal(t, 1, countAskedCells(&zephyrv1.ListRangesRequest{Bucket: "clips", Key: "a"}), "control: a lookup finds the same range")
		require.NotEqual(t, 1, countAskedCells(&zephyrv1.ListRangesRequest{StartKey: keys.Encode("clips", "a")}))
	})
}
