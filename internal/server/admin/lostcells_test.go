package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestLostCellIsNoObstacleToAnUpgrade(t *testing.T) {
	status := (&service{}).getUpgradeStatus(t.Context(), []*zephyrv1.CellStatus{
		{Cell: 1, LostCells: []uint32{2, 4}},
		{Cell: 2, Error: "cell 2 has no controller"},
		{Cell: 3, Error: "cell 3 has no controller"},
		{Cell: 4, OutdatedRangeCount: 1}, // It has returned.
	})
	require.Equal(t, []string{"cell 3 has no controller", "1 ranges have not reached version 4"}, status.Obstacles)
}
