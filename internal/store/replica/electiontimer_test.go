package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryTimeoutDoublesUpToItsLimit(t *testing.T) {
	for failureCount, expectedTicks := range []int{3, 6, 12, 24, 48, 48} {
		timer := electionTimer{failureCount: failureCount}
		require.Equal(t, expectedTicks, timer.getRetryTicks())
	}
}

func TestCampaignAfterExpiredTransferIsFailover(t *testing.T) {
	timer := electionTimer{cause: causeTransfer, ticksLeft: 2}
	require.False(t, timer.tickTimeout(nil))
	require.Equal(t, transferVoteTicks, timer.getRetryTicks())
	require.True(t, timer.tickTimeout(nil))
	require.Equal(t, retryTicks, timer.getRetryTicks())
}
