package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

func TestRangeWithTwoReasonsToWaitCountsOnce(t *testing.T) {
	first, second := &wire.Member{Id: 1}, &wire.Member{Id: 2}
	status := SummarizeWaits([]Wait{
		{Store: first, RangeID: 7}, {Store: first, RangeID: 8}, {Store: first, RangeID: 7, BlockingReason: "absent"}, {Store: second, RangeID: 7},
	}, time.Second)
	require.Len(t, status.Waits, 2)
	require.EqualValues(t, 2, status.Waits[0].RangeCount)
	require.Equal(t, "absent", status.Waits[0].BlockingReason)
	require.EqualValues(t, 1, status.Waits[1].RangeCount)
}
