package admin

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// pagedCluster has four cells, and records those that the service asks for ranges.
type pagedCluster struct {
	t          *testing.T
	service    zephyrv1connect.AdminServiceHandler
	askedCells map[uint32]bool
	// editDirectory, unless it is nil, changes the responses with next cells.
	editDirectory func(directory *wire.ListCellsResponse)
}

func startPagedCluster(t *testing.T, version clusterversion.Version) *pagedCluster {
	cluster := simulation.NewCluster(1, simulation.Options{CellCount: 4, CacheCount: 1, InitialVersion: version})
	t.Cleanup(cluster.Close)
	c := &pagedCluster{t: t, askedCells: map[uint32]bool{}}
	c.service = startServiceOf(t, cluster, func(cluster *simulation.Cluster) {
		cluster.Filter = func(packet *simloop.Packet) bool {
			if control := packet.Message.GetControl(); packet.From == "admin" && control.GetListRanges() != nil {
				c.askedCells[control.Cell] = true
			}
			if directory := packet.Message.GetControlResponse().GetListCells(); len(directory.GetNextCells()) > 0 && c.editDirectory != nil {
				c.editDirectory(directory)
			}
			return true
		}
	})
	for index, cell := range []uint32{2, 1, 3} {
		_, err := c.service.Split(t.Context(), connect.NewRequest(&zephyrv1.SplitRequest{Bucket: "clips", Key: fmt.Sprint(index), Cell: cell}))
		require.NoError(t, err)
	}
	time.Sleep(3 * time.Second)
	return c
}

// listPages returns the cells of the ranges from startKey on, and the cells that were asked for them.
func (c *pagedCluster) listPages(startKey []byte) (rangeCells, askedCells []uint32) {
	for clear(c.askedCells); len(startKey) > 0; {
		response, err := c.service.ListRanges(c.t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{StartKey: startKey}))
		require.NoError(c.t, err)
		for _, r := range response.Msg.Ranges {
			rangeCells = append(rangeCells, r.Cell)
		}
		startKey = response.Msg.NextKey
	}
	return rangeCells, slices.Sorted(maps.Keys(c.askedCells))
}

func (c *pagedCluster) requirePages(startKey []byte, expectedRangeCells, expectedAskedCells []uint32) {
	c.t.Helper()
	rangeCells, askedCells := c.listPages(startKey)
	require.Equal(c.t, expectedRangeCells, rangeCells)
	require.Equal(c.t, expectedAskedCells, askedCells)
}

// A backup requests such a page for each segment. See journal/bugs/backup-lists-every-cell.md.
func TestPageOfRangesAsksOnlyTheCellsOfItsKeys(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startPagedCluster(t, clusterversion.Latest)
		c.requirePages([]byte(keys.UserStart), []uint32{1, 2, 1, 3}, []uint32{1, 2, 3})
		c.requirePages(keys.Encode("clips", "2a"), []uint32{3}, []uint32{3})

		c.editDirectory = func(directory *wire.ListCellsResponse) { // as if the first two spans had reached the limit
			if len(directory.NextCells) == 3 {
				directory.NextCells, directory.NextCellsEndKey = []uint32{1, 2}, keys.Encode("clips", "1")
			}
		}
		c.requirePages([]byte(keys.UserStart), []uint32{1, 2, 1, 3}, []uint32{1, 2, 3})
	})
}

func TestPageOfRangesAsksAllCellsIfTheDirectoryIsOutdated(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startPagedCluster(t, clusterversion.Latest)
		c.editDirectory = func(directory *wire.ListCellsResponse) { directory.NextCells = []uint32{1} }
		c.requirePages([]byte(keys.UserStart), []uint32{1, 2, 1, 3}, []uint32{1, 2, 3, 4})
	})
}

func TestPageOfRangesAsksAllCellsBeforeVersion6(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		startPagedCluster(t, clusterversion.V5).requirePages(keys.Encode("clips", "2a"), []uint32{3}, []uint32{1, 2, 3, 4})
	})
}
