package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayLimitReturnsToTheMinimumOfItsCurrentPolicy(t *testing.T) {
	var limit DelayLimit
	var now time.Duration
	limit.Acquire(1)
	for _, minLimit := range []int{10, 100} {
		policy := DelayPolicy{Threshold: time.Millisecond, Target: 2 * time.Millisecond, MinLimit: minLimit}
		for range 3 {
			now += overloadInterval
			limit.RecordCompletion(policy, now-time.Second, now, 1)
		}
		require.Equal(t, minLimit-1, limit.GetFreeCost(policy, now))
	}
}
