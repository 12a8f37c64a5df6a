package adminclient

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

type statusAdmin struct {
	zephyrv1connect.AdminServiceClient
	cells []*zephyrv1.CellStatus
}

func (a statusAdmin) GetStatus(context.Context, *connect.Request[zephyrv1.GetStatusRequest]) (*connect.Response[zephyrv1.GetStatusResponse], error) {
	return connect.NewResponse(&zephyrv1.GetStatusResponse{Cells: a.cells}), nil
}

func TestCellWithoutARunningStoreIsListedOnlyIfThereIsNoOther(t *testing.T) {
	statuses := []*zephyrv1.CellStatus{
		{Cell: 1},
		{Cell: 2, Error: "no controller", Nodes: []*zephyrv1.NodeStatus{{Role: "store", IsUp: true}}},
		{Cell: 3, Error: "no controller", Nodes: []*zephyrv1.NodeStatus{{Role: "store"}, {Role: "cache", IsUp: true}}},
		{Cell: 4, IsDraining: true},
	}
	for firstIndex, expected := range map[int][]uint32{0: {1, 2}, 2: {3}} {
		cells, err := ListCells(t.Context(), statusAdmin{cells: statuses[firstIndex:]})
		require.NoError(t, err)
		require.Equal(t, expected, cells)
	}
}
