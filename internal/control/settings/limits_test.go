package settings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestFullTableOfLimitsRefusesOnlyNewAccounts(t *testing.T) {
	current := &wire.Settings{}
	for index := range MaxLimitCount {
		current.Limits = append(current.Limits, &zephyrv1.AccountLimit{Account: fmt.Sprintf("%04d", index), ReadsPerSecond: new(uint32(1))})
	}
	_, err := ApplyLimit(current, &zephyrv1.AccountLimit{Account: "new", ReadsPerSecond: new(uint32(1))})
	require.ErrorContains(t, err, "1000 accounts have a limit")

	next, err := ApplyLimit(current, current.Limits[7])
	require.NoError(t, err)
	require.Same(t, current, next)
	next, err = ApplyLimit(current, &zephyrv1.AccountLimit{Account: "0007"})
	require.NoError(t, err)
	require.Len(t, next.Limits, MaxLimitCount-1)
	require.Len(t, current.Limits, MaxLimitCount)
	require.EqualValues(t, 1, next.Revision)
}
