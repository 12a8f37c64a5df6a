package readpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestScanCostFollowsTheAccountsRealWork(t *testing.T) {
	const account, collidingAccount = 7, 7 + scanCostSlotCount
	var table scanCostTable
	scan := &wire.Scan{MaxItems: 1}
	initialCost := table.estimateCost(account, scan)
	for _, cost := range []int{500, 1, 80} {
		for range 40 {
			table.recordCost(account, cost)
		}
		require.Equal(t, cost, table.estimateCost(account, scan))
		require.Equal(t, initialCost, table.estimateCost(collidingAccount, scan))
	}
}
